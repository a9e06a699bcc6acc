# A reboot forgot a gate's wear

**Found by** the independent test of the fallback. After a crash of 5 s in a heavy storm, a gate reversed 13 or more times in an hour, against a limit of 12.

**Cause.** `GateWear` lived only in memory, so each boot had a whole hour's reversals and running time.

**Fix.** Before its first decision, a controller replays the gate's commands from its log, which holds each one before it is sent. No format changes.
An opening by the hardware shows in the position of the next outcome, or in the first sample. A site that has lost its disk still starts from no wear.

**Cost.** One more pass over the log at a boot. `old-town` 2012 with a crash at each of 8 times: 5 runs over the limit before, none after, and 0.9% more spill.

**Tests.** `GateWearReplayTest.*` and `test_a_reboot_keeps_a_gate_within_its_wear_limits`.
