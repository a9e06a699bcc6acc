# The dashboard showed what it did not know as nothing

**Problem.** A session in a browser with faults found that each part of the page had its own idea of missing data: a blank cell, a count of 0, a frozen age.

| shown | cause | fix |
| --- | --- | --- |
| "3 orders in force, 0 locked out" under two lockouts | The value counted unconfirmed orders, and the detail left them out. | Both count confirmed orders as a lower bound, and name the unconfirmed lockouts first. The map marks those in another colour. |
| Frozen ages after `watch` stopped | Ages counted from the last state's time. They also froze when the historian stopped, which nobody had reported. | One function marks the whole state as out of date. The server says how long the heartbeat has stood, and how fast its clock runs. |
| "Shelved: 0" while a shelving silenced the next spill | The list was made from raised alarms. Grouping could also hide one shelving under another. | It is made from the shelvings. |
| `mesh` in a deployment's report for a failed PLC | The report had its own copy of the rule for a site's mode. | It uses the dashboard's. |
| An acknowledged alarm returned as a new one | The first status after a boot lacks every alarm that needs two samples. | See below. |

**Alarms across an outage.** The report blamed a freeze of 5 minutes. In a city of 24 sites a freeze renewed no alarm, in the simulator or on a cluster, whereas a crash of 60 s renewed both `spill` and
`suspect_sensor`. The fix covers both: an alarm that the first status after a boot or a gap clears, and that returns within 4 minutes, is the same occurrence.
To merge every pause of under 4 minutes was rejected, because a second hardware trip that the site has observed must be acknowledged again. To hold the alarms for a while after a boot was rejected too:
in the slow mode a true end would show 30 minutes late.

**Unreachable, not down.** A crash and a radio failure send the same frames, so the pages no longer name the controller. The API, the metrics and `alarm_actions` keep the identifier `down`:
a renamed label would silence a utility's paging rule with no error.

**A 65th sender.** Commissioning gave a relay any number of unlisted senders, and it polled 64. To refuse every such city would refuse dense ones that have other routes, so the search now skips a full relay,
and refuses only a site that has no other.
