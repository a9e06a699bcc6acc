# A resumed historian said `running` without its peer's lockouts (BF1, open)

**Found by** the check of a deployment under faults (`viewer.lockout_listed`): 3 responses in one of two small runs.

**How it showed.** For under a second after a paused historian with a peer resumed, `/api/state` said `running` with empty `missing_sites`.
It omitted the lockouts that the peer had acknowledged during the pause. No lockout was wrongly shown as in force.

**Cause.** `CatchUp::write_heartbeat` knows only what the boot lacked and what the peers have announced. The first commit after a pause writes a fresh heartbeat with `is_catching_up = 0`, which ends `stalled`.
A gateway's drop notice starts the catching up only later. Orders use `GatewayContact::has_contact`, but the heartbeat does not.

**Attempt, reverted.** With peers, a gap of over 30 s between two ticks or commits counted as a pause. The historian then polled the gateways, and wrote `is_catching_up = 1` until its view was current, for at most 15 s.
That removed the failure in the test below. But a slow historian has the same gaps, and it commits before the poll's answer arrives. At a speed of 50, 30 s is 0.6 real seconds.

| time skipped before each commit, with a gateway that answers | heartbeats of 100 that said `catching_up` with the attempt |
| --- | --- |
| 0 s | 0 |
| 20 s | 0 |
| 35 s | 100 |

Without the attempt all three counts are 0. The flag also ranks the stores for readers, goes to the peers, and is read by `export` and by the removal of a historian. The suites were not run to completion with the attempt.

| option, not built | objection |
| --- | --- |
| Write the flag whenever the view is not current | A historian without orders does not poll, so it would need permanent polls. Each backhaul outage would be `catching_up`. |
| Keep the old heartbeat until the view is current | The slow historian would be `stalled`. Restores and the expiry of orders also read that time. |
| Detect the pause in real time, and commit again when the poll is answered | The most promising. It needs a second clock in the historian, and a test under load. |

**Test.** `OutdatedView.KnownBugAResumedHistorianReportsAnOutdatedStoreAsCurrent`, an expected failure. It checks the stored fields from which `/api/state` derives the phase and `missing_sites`.
Its first version did not show the bug, because a historian that has just booted is `catching_up` for 12 ticks while it awaits its peer.

**At full size it lasts longer.** [The last check](final-check-at-full-size.md) was served such a page 6.1 real seconds after the resume, and failed by it.
