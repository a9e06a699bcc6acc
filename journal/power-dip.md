# A power dip of 45 s released all stored water

## Problem

A rebooted controller sent no heartbeat for 20 s, so 45 s without power passed the watchdog's 60 s. Seven hours after the peak of a heavy storm, that added
dry-weather overflow in 7 of 23 towns, 1,095 m3 in all, and cost a quarter of their saving. A loss of 300 s did exactly the same, because a dry permit let no site take over again.

## Options

| option | verdict |
| --- | --- |
| a wait of 10 s, not 20 | 5 + 45 + 10 s is still the whole timeout. Not built |
| skip the wait if the log has no recent command | A rolled-back disk would break P1's rate. Not built |
| always send heartbeats | Repeated reboots would hold a gate for ever. Not built |
| **heartbeats while each driven actuator's last key is from the previous boot** | The PLC holds that fact. Each boot that takes over commands every actuator once, so a boot that never did gives its successor no grace |
| **resume under a dry permit, if the last command was no handover** | A site that was at rest stays so, and so does one behind a blocked gauge |
| shorten P4's wait for the first grant | It needs leases on disk or a trusted clock. In Lindmere the last site has its grant after 7 minutes. Not built |

## Results

23 towns of 60 sites in `heavy`, which save 74,014 m3 without a fault:

| power loss, 7 h after the peak | saved, m3 | dry-weather overflow, m3 |
| --- | --: | --: |
| 45 s, before | 55,612 | 1,095 |
| 45 s | 74,014 | 0 |
| 300 s, before | 55,028 | 1,095 |
| 300 s, with the heartbeats alone | 54,946 | 1,022 |
| 300 s | 68,000 | 0 |

An hour without power still overflows; see [the fail-safe's ramp](fail-safe-ramp.md).

## Wrong guess

I expected the trips to be Lindmere's loss too. Without any, its dip at the peak of `cells` still kept only 80%. The rain level then included the rise over a filter of 5 minutes, which a boot
starts at 0. Steady rain looked like an onset at every gauge, and revoked 563 permits for 25 minutes, against 360 without the dip.
The level has since lost that term, and the dip keeps 93%.
