# The law's known issues that had no test

Each was run again. The expected failures are in `tests/evaluation/test_known_limits.py`.

| id | what was run | result |
| --- | --- | --- |
| CT25 | A tank whose gauge drifts down by 0.2 m an hour. | Open: it holds back at 3.81 m against a limit of 3.5, until its level switch trips. One gauge [cannot tell](wrong-gauges-break-p4.md). `test_a_drifting_gauge_lets_no_level_exceed_its_limit` |
| CT26 | The same tank, with its controller down for 2 minutes. | Open: 46 m3 spill for 15. The PLC must take over after 60 s. `test_a_restart_of_two_minutes_releases_no_stored_water` |
| CT7 | The same tank, with every gauge 4 cm low. | Open: the reading is clipped at 0 in dry weather, the hardware takes the site for the whole storm, and 302 m3 spill for none. A gauge that is a metre low [reads the same](drifting-sensors.md). `test_a_gauge_that_reads_4_cm_low_trips_no_hardware` |
| CT20 | A tank under a permit, in an outage of the plant on a dry day. | Open: it stays empty while 1,049 m3 spill. `test_a_site_that_needs_a_permit_stores_in_a_dry_outage_of_the_plant` |
| CT17 | `flooding-below-a-gate`, with unrestricted storage. | Open on EPA SWMM, where N6D floods 1.3 m3, under the limit of harm. Nothing on the native plant. `test_a_pump_start_into_a_surcharged_sewer_floods_no_street` |
| CT6 | `gate-seizes-in-dry-weather`, unrestricted, `--seed 52008`. | No harm. |
| CT8 | The first 5 h of Lindmere's `heavy`, `--seed 2`. | No trip. |
| CT16 | `lowland-town/60/5102/heavy` with a tenth of the controllers dead, and `mixed/60/790/back-to-back`, three radio seeds each. | No pump over its starts. |
| CT18, CT19 | Nothing. The two public networks and the nine cities were not kept. | Not reproduced. |
| CT27 | Nothing. | [Its entry](astlingen-limit.md) shows that a tuned central law does no better. |

No change was tried for the steps of rain (CT2), the power loss (CT4), the dead inlet (CT23) or the suspect site's release (PF6).
