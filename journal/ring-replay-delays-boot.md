# Without its first record, a boot reads the whole ring once for each gate, so an outage of 48 s trips the site (TC13)

**Status.** Open.

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promises.** CTL10.

**How it shows.** With 8 gates, in real time on a server core, the first heartbeat comes **17 s after the start, instead of under 1 s** (9 s of CPU alone), and the watchdog takes the gates. The script zeroes the ring's first slot; by the code each ring that has wrapped behaves so.

**Cause.** `EventLog::find_replay_cursor` (`core/controller/event_log/event_log.cpp:297`) stops early only at the site's first record. It reads one slot for each `pread`, and runs for each gate (`control/gate_wear.cpp:88`), the permit and the orders.

**Script.** `tests/known_bugs/scripts/ring_replay_delays_boot.py`. It depends on the machine's speed.
