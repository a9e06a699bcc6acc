# A shelving under a fast clock vanishes at the correction, and hides a later spill (TL5)

**Status.** Open.

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** ALM4, PAG1, PAG3.

**How it shows.** One historian. Its machine is 1,200 s ahead while an operator shelves R2's spill for 400 s, and is then corrected. The shelving leaves the list, so nobody can see or unshelve it. A new spill begins after
the 400 s and is exported. 1,184 s after the shelving, the running spill becomes `shelved` and leaves `/metrics`, which resolves its page. In the load with two historians, a confirmed shelving through
the `watch` whose clock was ahead had no effect at the other one (199 of 509 checks). Once, an unshelved alarm was shelved again after a refill from the peer,
probably because `peer_rows.cpp:230` orders actions by their dates.

**Cause.** `operations/dashboard/alarms.cpp:135-136` suspends a shelving that is dated in the future instead of ending or re-dating it, and the dates are those of one machine (`operator_requests.cpp:107,113`).

**Script.** `tests/known_bugs/scripts/shelving_returns_after_clock_step.py`
