# Without its first record, a boot reads the whole ring once for each gate, so an outage of 48 s trips the site (TC13)

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promises.** CTL10.

**How it shows.** With 8 gates, in real time on a server core, the first heartbeat comes **17 s after the start, instead of under 1 s** (9 s of CPU alone), and the watchdog takes the gates. The script zeroes the ring's first slot; by the code each ring that has wrapped behaves so.

**Cause.** `EventLog::find_replay_cursor` (`core/controller/event_log/event_log.cpp:297`) stops early only at the site's first record. It reads one slot for each `pread`, and runs for each gate (`control/gate_wear.cpp:88`), the permit and the orders.

**Fix.** A scan reads whole sectors of 16 slots into a buffer on the stack, and single slots only where a sector fails. A site's gates share one search for the start of the replay.

| the tester's script, three runs of each at once on a loaded machine | before | after |
| --- | --: | --: |
| CPU time of the controller's first 24 s, s | 3.37, 3.37, 3.53 | 0.21, 0.23, 0.26 |
| first heartbeat after the start, s | 4, 4, 4 | 0, 0, 1 |

This machine tripped no watchdog before either. The script's ring is mostly empty slots, which need no checksum, so a full ring costs more. Each gate still makes a pass of its own.

**Rejected.** A cache in the host's disk driver would not help the firmware, and a buffer in the log would cost 512 bytes that the controller does not have.

**Test.** `Log.AReplayOfAWrappedRingReadsWholeSectors` counts the reads.
