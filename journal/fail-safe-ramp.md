# A ramp of the fail-safe opening (not adopted)

## The problem

When the controllers lose power after a storm, each PLC's watchdog returns its gate, which opens fully. The stored water of the whole city leaves at once, and overflows
in dry weather: 2,070 m3 in `mixed/60/91022/heavy`, a case of `test_known_harm`. The idea was that a PLC which has lost its heartbeat opens a gate slowly.
A *return* and the float stay immediate, and flooding must not rise if the controllers die just before a cloudburst.

## What was built

A prototype in `Actuators`: after the watchdog, a gate's opening is limited to its position then, plus the time since over the ramp's duration. The float, a command and a lockout end the ramp.
Three additions use the PLC's own level: an **abort** at a rise above the level of the trip, an abort at a **rate** of rise (with 3 cm for noise), and a **band** that opens the gate in proportion to the rise.

All controllers lose power, with rain permits on, on the native plant, in generated cities of 60 sites.

- **Dry:** 12 cities in a `heavy` storm: 91022, `flat/60/63001`, and every second of 19 families from seed 77000. Without a fault none overflows in dry weather.
- **Sudden:** the 8 cities `standard/90000`, `tides/90014`, `many-gates/90007`, `steep/60010`, `retrofit-town/91044`, `storage-town/91040`, `lowland-town/830042` and `old-town/940016`.
  8 mm/h for 90 minutes, and then 70 mm/h for 20. The power fails 15 minutes before that, for 1 h.
- **Delayed:** the same cities. 12 mm/h for 3 h, 4 h without rain, and then that cloudburst. The power fails 30 minutes before it, for 2 h.

| variant; sums in m3 | dry overflow: 5 min outage, 9 h after the peak | 1 h, then | 12 h, from 7 h after | flooding: sudden | flooding: delayed |
| --- | --: | --: | --: | --: | --: |
| `passive` | | 1 | | 5,877 | 6,005 |
| **no ramp, as today** | 935 | 3,680 | 3,234 | 5,891 | 6,227 |
| 1 h | | 3,544 | 3,727 | 6,522 | |
| 4 h | 476 | 2,761 | 4,272 | 6,975 | 7,616 |
| 24 h | 90 | 2,280 | 3,209 | 6,941 | 7,884 |
| 24 h, abort at 0.1 m | | 3,134 | 3,481 | 6,079 | |
| 24 h, abort at 0.3 m | | 2,939 | | | |
| 24 h, abort at 5 cm in 5 minutes | 502 | 3,218 | 3,493 | 5,977 | 6,385 |
| 24 h, abort at 15 cm in 5 minutes | 487 | 3,049 | 3,067 | 6,042 | 6,388 |
| 24 h, band of 0.3 m | | 3,089 | | | |
| 24 h, band of 1 m above 5 cm | | 2,985 | 3,280 | 6,616 | |
| gates frozen | | 1,821 | | | |
| gates frozen, and stopped pumps held up to their floats | | 2,108 | | | |

A blank was not run. Each is one deterministic run for each city.

## Why it is not adopted

**Every variant that met a cloudburst added flooding**, in 3 to 7 of the 8 cities, and up to 651 m3 in one. The best for flooding adds 86 and 158 m3 on the streets, and saves 433 and 462 m3 of river spill in the
shorter outages, and none in the long one. Water that is still stored when a cloudburst starts is the cause, so no abort can be early enough.

Letting the controller arm the ramp only in dry weather would leave "sudden" as it is today. It was not built, because "delayed" is that case, and floods more.

## Wrong guesses

- **That the gates cause 91022.** With every gate frozen, 1,481 of its 2,070 m3 remain. Holding its stopped pumps too leaves 181, so wet wells that return to their own start depths cause it.
  But held pumps caused 1,928 m3 in a city that had none.
- **That a draining site's level falls, so a rise means rain.** The aborts gave up most of the gain in dry weather. The likely reason, not traced: a gate that waits for its turn is nearly shut, and sewage raises its level.
- **That slower is always better in dry weather.** In a long outage the water must leave anyway, and a ramp of 1 or 4 h moves its overflow later, into the hours that count as dry. Total river spill did fall, by 0.2 to 2.8%.

## Wells before pipes (CT4, not adopted)

In the law, a storing wet well aimed at a lower filling degree than the pipes, so that less would be stored behind pumps when the power fails for 1 h, 9 h after the peak. Dry-weather overflow in m3, as the mean of three radio seeds:

| a well's aim | `mixed/60/91022`, at the defaults | `flat/60/63001`, unrestricted |
| --- | --: | --: |
| as today | 2,017 | 296 |
| half as full, once the storm has ended | 2,060 | 297 |
| empty, then | 2,099 | 296 |
| empty, also in rain under 10 mm/h | 2,058 | 293 |
| as today, but the trunk's sites aim at empty | 2,085 | |

No order gains anything. The likely reason, not traced: the plant's capacity fixes the volume that is still stored at the outage, and the hardware releases all of it wherever it is.
