# Paging

**Problem.** `stormmesh_alarms{alarm}` was a count. In a review a webhook fired for a dead controller, and named no site and no priority.

| a series for | Lindmere with three dead gateways | |
| --- | --- | --- |
| each alarm at each site | 673 alerts: 3 `down`, 667 `cut_off`, 3 `replica_failed` | Alertmanager's inhibition would need each site's route in its labels, and would repeat the dashboard's logic in YAML |
| **each cause, from `list_alarms`** | 3 alerts in 1 notification | chosen |

Measured once: `cluster cells.toml --speed 4`, a crash of R01, R02 and R04 at 300 s, and the shipped files in Prometheus 2.42 and Alertmanager 0.25. No further notification came in the next 22 simulated minutes.

**An outage of `watch` or the historian removes the series**, so every alert would resolve, and page again afterwards.

| option | why it lost |
| --- | --- |
| `watch` keeps exporting the last alarms | It cannot while it is dead itself. |
| `keep_firing_for` or `last_over_time` | Either delays every true "resolved" by the longest outage that it covers. |
| **a recording rule that keeps its own last result while no target is `running`** | Chosen. |

**Acknowledging does not end an alert.** With the state as a label, it would send "resolved" for a spill that goes on. The count of affected sites is the value for the same reason.
The priority is a label, so an alarm that spreads to 20 sites does page again.

**Returned alarms do not page.** A series that lasts until someone acknowledges would never resolve in an unattended control room, and would hide the next spill there.
An alarm lasts at least one status, so only an outage hides one from Prometheus, and the outage pages.
