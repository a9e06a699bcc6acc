# A short power cut of a whole site read as no spill

**Found by** a tester (the rest of CN2); see [spill-witnesses](spill-witnesses.md).

**How it showed.** A PLC without power counts nothing. If the controller lost its power too, for under 30 minutes, the unchanged count was a measured 0, and the return complete.

**Cause.** `StopDetector` compares the PLC's clock only within a boot. A new boot could not tell a power cut from its own restart.

**Fix.** A site with a river meter keeps the control block's count of program starts in its superblock. If the first sample of a boot shows another count, it is treated as the end of an outage of the PLC, and the interval is a lower bound.
The new count is stored only after that doubt is in the log.

| option, judged by reasoning | why not |
| --- | --- |
| Mark every restart | Each `apply` would make a return incomplete. |
| Shorten the 30 minutes | A dry meter logs every 15, so a restart of seconds can follow a silence of 15. |
| Take a small value of the PLC's clock as a restart | The control block does not require the clock to restart. |
| Log the count, and compare it in the historian | A new record for each boot, and a new field in the stored ledger. |

**Cost.** Eight unused bytes of the superblock, and one sync for each start of the PLC. A PLC that is restarted while its controller is down, as by `--test-plc`, now leaves an unknown interval.

**What remains.** A PLC without a control block has no such count, and a new disk has no earlier one. Nothing then shows the power cut (`KnownBugWithoutAControlBlockAShortPowerCutIsExact`).
The simulator passes samples to `SiteLoop::handle_sample` directly, so the fault search does not cover this.

**Test.** `test_a_short_power_cut_of_the_whole_site_is_unknown_and_a_restart_of_the_controller_is_not`, in both modes, which fails on the programs of 210266ca. It also caught my first version, in which the Linux driver dropped the count. The second left the stored count uninitialised on a new disk, which seven other tests showed.
