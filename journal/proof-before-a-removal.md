# The removal of a historian needs a proof

The [first fix](removed-historian.md) asked the kept historian whether it knew of anything that it lacked. A tester found three losses that it cannot know of:
[a partition](removal-after-a-partition.md), [an old store](offline-removal-of-the-newer-store.md) and [levels](removal-loses-levels.md). Reading the code gave three more:

- The removed historian went on taking records after the check, until the gateways were updated.
- The kept historians dropped their link to it first. After an incomplete `apply`, the repeat asked historians that no longer had it as a peer, so the check passed.
- A level that reaches one historian late is copied only 30 minutes later, by the second cursor.

| option | verdict |
| --- | --- |
| More conditions on the kept historian's view, such as its last contact or its gaps | Each is an inference, and none shows a missing level. |
| The age of the last complete copy | It bounds the loss, but misses late levels, and the store still grows afterwards. |
| `apply` compares digests of both stores over the network | A second copy protocol. Thinning makes equal histories differ, and it repairs nothing. |
| Always require that the removed historian runs | Simple, but `--offline` and a stopped historian would then always need `--abandon-history`, which would become a habit. |
| Freeze the store, then copy it once more; compare the stores if it is stopped (chosen) | see below |

**A running historian.** The sites drop their links first, so its store stops growing. `apply` then restarts it. A peer's new boot already resets every cursor and comparison of the copier, so
"copied once in that boot" becomes a proof, with no new message. Each status names the peer boots that the historian has copied. Only then do the kept historians drop their links, so a missing link means that the proof was given.
Before any change, `apply` also waits until the removed historian is in step with its replicas, because the gateways stop serving them.

**A silent historian.** Its record keys, levels, alarm actions and other copied rows are looked up in each kept store, with the check that `backup` uses before it replaces a file. This runs before the change, and again once the sites have dropped their links,
since it may only be paused. An SQLite file counts only if the historian's address is one of this machine's: all machines usually have the same path, and a store would be compared with itself.

**Cost.**

- A historian whose store is lost or out of reach is no longer removed silently, even if the other really has everything. Start it with an empty disk, or pass `--abandon-history`.
- While a dead site keeps `apply` incomplete, the removed historian stays a peer and has to keep running.
- One restart of the removed historian, and 10 more bytes in `ProgramStatus`.
- The comparison looks up each level, so it is slow on years of history. That has not been timed. Starting the historian avoids it.

The proof at first missed [late levels, and those of a fast clock](late-and-future-levels.md).

**Tests.** `tests/peers/test_historian_removal.py`.

**Two regressions, found by a tester of this fix.** A copy from before a partition passed the first check, so `apply` took the only working historian from the sites, and no lockout could be given. A copy now counts only while its peer answers (`PeerCopyTest.ACopyOfAPeerThatHasFallenSilentAllowsNoRemoval`).
On PostgreSQL the comparison of two stores failed, because its query left one parameter without a type. So no stopped historian could be removed. `LevelThinning.AStoreIsComparedWithOneThatIsToBeRemoved` now runs it on both kinds of store.
