# A reboot made a faulty sensor trusted again

**Status.** Partly replaced. A pump's starts are now only in the PLC ([control-block-version-2](control-block-version-2.md)), and a suspended override outlasts a boot ([resume-delay-after-a-boot](resume-delay-after-a-boot.md)).

**Found by** the independent test of the record. A float had contradicted a gauge that read 0.8 m low. 20 s after a restart, the controller closed a gate above `max_depth_m`.

**Cause.** Only the verdict on drift was on the disk. Tests showed the same takeover on a gauge that was frozen, dead at zero, intermittent or alternating.

**Fix.** `SensorStore` keeps those verdicts in unused bytes of the disk's header, under a version of its own. This is all the safety state, and its source after a boot:

| state | source |
| --- | --- |
| drift, a switch's contradiction, a frozen reading, a drop to zero, dropouts, alternation | the disk |
| a pump's starts | the PLC, and [the disk](new-starts-hid-lost-ones.md) |
| minimum run and rest | the PLC, and no earlier than its power-up |
| a gate's wear, a hardware trip | the log |
| orders, the last change, a command in flight | the PLC, and a wait of 20 s |
| the level's rise, a feedback's ramp | measured again in those 20 s |
| a stuck or jammed actuator | [the disk](stuck-alarm-across-reboots.md) |
| a gauge's spikes | [the disk](stuck-alarm-across-reboots.md) |
| the band in which an override stays suspended | forgotten: the override can resume once, under the flood level |

**Tests.** `RebootTest.*StaysSuspect*`.

**Cost.** One sync for each change of a verdict. A switch's hour, and an intermittent gauge's three minutes, start anew at each boot. A lost disk still loses the verdicts.
