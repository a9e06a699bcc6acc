# `restore` replaced the backup's clock leads (XT3)

**Found by** a tester. A site's clock was right during a spill, and drifted by 600 s afterwards. After the loss of the store and a restore, the spill was 600 s earlier, and had left its period's return.

**Cause.** The empty store measured the present lead for the running boot, and in a merge the later store's row prevailed.

**Fix.** A merge follows the rule of a running historian: a later measurement prevails only if it is 0, or differs by under 30 s. Always keeping the earlier row would bring back the false leads that a historian has cleared.

**Test.** `Backup.P3ARestoreKeepsTheFirstLeadOfABootUnlessALaterOneClearsIt`, seen to fail without the fix.

**Left open.** Each historian measures a wrong clock for itself, so two stores can date that site's records one sample period apart.
