# A wrong gauge breaks P4

**Found by** auditing releases under falsified sensors, on generated cities with repeated faults at 60% of the sites.

| fault | runs that broke P4 | after the fix |
| --- | --: | --: |
| stuck | 0 of 200 | |
| zero | 1 of 200 | |
| upward spikes of 0.6 to 3 m | 15 of 300 | 2 of 300 |
| spikes of up to 3 m, whose sign and size change | 17 of 400 | 10 of 400 |
| drift of up to 1 m an hour | 46 of 200 | |
| offsets of up to 5 cm, at every gauge | 4 of 30 | |

## Spikes

**Cause.** Two spikes in a row are a confirmed step, and the guard opens at that false flood level. The true readings then counted as
unconfirmed jumps, so the gate stayed open for up to 70 s. Only single spikes counted against the gauge, and a true reading between spikes counted for it.

**Fix.** A jump of over 0.5 m that one step takes back within a minute is a spike, and that step needs no confirmation.

**Tests.** `TheEndOfARunOfSpikesNeedsNoConfirmation`, `RunsOfLargeSpikesCountAsSpikes`.

**Rejected.** Letting one spike of the other sign reset the count gave 2 of 400. But a true surge under a gauge that spikes downward
looks the same, and the site would then hold back above its flood level.

## What no fix can reach

- The first two spikes in a row are the readings of a true surge, at which P1 must open.
- Behind a shut gate, a gauge that drifts by `r` over a pool of area `A` gives exactly the readings of a true inflow that is larger by `r A`. No neighbour
  measures that inflow. When the reading reaches `max_depth_m`, P1 requires a full opening in one case and P4 forbids it in the other. The float is 0.3 m higher, so it is off in both.
- An offset of the gauge below a drowned gate gives the readings of another true tailwater, and so of another flow, with an inflow to match.

Each needs a second, independent gauge. Offsets of up to 5 cm are [within the law's slack](slack-for-gauge-errors.md).

## The answer for a larger error

The audit keeps every check, gives leases and true flows a verdict each, and names the site with the size of its error.

| option | why not |
| --- | --- |
| `ReleaseRow::has_sensor_fault` | It is a label. A drift of 1 cm and a harmless offset set it too, so it would hide failures of the law. An owner without actuators has no such row. |
| A peak error for each minute, in `DepthRow` | An offer in the first minute of a fault comes before that row, and the peak is more state in each checkpoint. |
| **A row for each sample with an error of over 5 cm** | Chosen. It costs 192 bytes a minute for each wrong site, and has no state. |

`test_the_audit_names_a_drifting_gauge_and_the_leases_hold` replaces the expected failure `test_p4_holds_under_a_drifting_gauge`.
