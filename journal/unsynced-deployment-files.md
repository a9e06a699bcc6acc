# `apply`, `revoke` and `rotate-keys` left files unsynced

**Found by** the first test of directory syncs, `tests/deployment/test_syncs.py`, which [a review of the checks](checks-made-strict.md) added.

**How it showed.** The test runs a command under strace, and applies the rule of fsync(2) to its system calls. Each of the three commands exited 0 with files that a power loss could still undo.
No power was cut, so the effects are from reading the code.

| not durable | effect of a power loss in the next seconds |
| --- | --- |
| The rename of a program's confirmed file from its pending name | The directory has the old file again, with the old keys or limits, beside a pending one. After `apply --offline`, an operator would copy the old file to its machine. |
| The directory of a new site | `deployment.toml` could list a site without a file. |
| `storage.json` after `apply` | It could be empty, and the pages could then not say which sites store water. |

**Fix.** Each is synced. That costs one more sync for each changed program, and one for each new directory; the time was not measured. Simulated runs still write `storage.json` without a sync.

**Tests.** `test_an_applied_change_is_durable`, `test_the_directory_of_a_new_site_is_durable` and both cases of `test_a_change_of_keys_is_durable`. All four were seen to fail without the fix. `commission`, `backup` and `restore` passed unchanged.
The tests do not cover the removal of files.
