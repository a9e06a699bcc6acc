# `replay` charges control with the spill behind a gate that a crew has shut and locked out (TT4)

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** RPL2 (within 0.5% of the spill under orders; overrides do not count as control).

**How it shows.** No fault. A crew shuts G_R2 by an override and locks it out, before a shower. `replay` says that control saved 33 to 37 m3, and added
920 m3 at CSO_R2. With the override alone, the rehearsal spills the same (2,738 against 2,739 m3), and the saving is 205 m3. No qualification names the lockout.

**Cause.** `passive` opens every locked gate, on the assumption that control had put it there (`analysis/replay/replay_model.cpp:85`).
By the code, a gate that is shut by hand under the local latch does the same.

**Fix.** A locked or stuck gate also holds in `passive` if an override had put it there, or if it moved while locked out, which only a crew can do.

**Rejected.** Keeping every gate that control was not driving: one that sticks while it opens after a handover would be open without control.

**What remains.** A crew that moves the gate before its first measurement under the lockout looks like control.

**Test.** `test_the_saving_follows_what_happened[locked_override]`. The true saving is 0; the replay said 3,470 m3 before, and says 0 now. The tester's script exits 0.
