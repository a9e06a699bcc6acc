# `apply` removed the only historian with the history (LS3, MT12)

**Found by** two testers. While the first historian refilled a new disk, `apply` removed the second with "Done.", and under 600,000 of 1,500,000 records remained.
In the other case the second historian was destroyed, and its replicas on the gateways held the only copy of 20 final records, which became a gap.

**Cause.** The removal checked nothing.

**Fix.** Each historian's status names the peers that it [still needs](complete-by-timeout.md), and those that are silent. Before it changes any file, `apply` waits up to `--wait-s` until no other historian needs the one that goes.
It also refuses one that answers `apply` but not its peer. With `--offline` it reads the phase from the stores that it can open.

Reading a removed historian's replicas from another historian was considered. It needs a second set of sessions on each gateway. A replacement with an empty disk already reads them and passes them on, so the refusal names that step.
`--abandon-history` exists because a refusal needs a way out when no replacement can be started.

That check inferred, and missed three cases. [A proof](proof-before-a-removal.md) has replaced it.

**Test.** `test_apply_keeps_a_historian_from_which_the_other_has_yet_to_refill` fails without the fix.

**Cost.** Two more bytes in `ProgramStatus`. Removing a dead historian is refused if the other has restarted since, and a site has not caught up.
