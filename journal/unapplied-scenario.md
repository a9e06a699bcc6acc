# `watch` showed a scenario that was never applied

**Found by.** The independent test of clients.

**How it showed.** After an edit of `other_outfalls` that `apply` refused, `/metrics` gave 6 m3 of river spill as flooding.
`watch` also stayed in `waiting` for as long as a dead site blocked a rollout that made it a gateway.

**Cause.** `watch` and `export` read the scenario's present files. `watch` took the sites' assets from their files, which a rollout changes
after the historian's, and read everything only once.

**Fix.** `commission` and `apply` save the map in `network.bin`. Assets and their classes come from `historian.toml`, and only names are
compared with the store. A running `watch` reloads when these files change its city. A directory of an earlier release uses the scenario
until its next `apply`, with the classes that the historian books.

**Tests.** In `test_applied_changes.py`: `test_an_edit_that_was_not_applied`, `test_the_dashboard_works_while_a_dead_site` and
`test_a_damaged_network_file`.
