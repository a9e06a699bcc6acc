# A shelving under a fast clock vanishes at the correction, and hides a later spill (TL5)

**Status.** Fixed.

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** ALM4, PAG1, PAG3.

**How it shows.** One historian. Its machine is 1,200 s ahead while an operator shelves R2's spill for 400 s, and is then corrected. The shelving leaves the list, so nobody can see or unshelve it. A new spill begins after
the 400 s and is exported. 1,184 s after the shelving, the running spill becomes `shelved` and leaves `/metrics`, which resolves its page. In the load with two historians, a confirmed shelving through
the `watch` whose clock was ahead had no effect at the other one (199 of 509 checks). Once, an unshelved alarm was shelved again after a refill from the peer,
probably because `peer_rows.cpp:230` orders actions by their dates.

**Cause.** `operations/dashboard/alarms.cpp:135-136` suspends a shelving that is dated in the future instead of ending or re-dating it, and the dates are those of one machine (`operator_requests.cpp:107,113`).

**Fix.** A historian appends an unshelving, by the author `historian`, for each shelving that is dated over 30 s in its future. The shelving ends at the correction, as it already seemed to, and never returns.
It checks every 10 s, and only the rows that it saw at the previous check, because a commit's time can precede an action that arrived during it. A peer orders the copied unshelving before the shelving, so the fast historian keeps its own.

| option, judged by reasoning | why not |
| --- | --- |
| End it in `watch` | A reader has no memory of a date that was once in the future. |
| Move it by the step of the clock | The step is unknown after a reboot, and for a row from a peer. |
| Let each historian date a submission itself | The slower historian then copies the faster one's row, which is in its future again. |

**Cost.** The operator has to shelve again after a correction. While two historians' clocks differ by over 30 s, a shelving holds at only one of them, so its alarm keeps paging.

**Test.** `Stores.AShelvingThatIsDatedInTheFutureEndsAndNeverTakesEffect`, on both stores. The tester's script exited 1 before and 0 after.
Each new test was seen to fail with the fix undone.
