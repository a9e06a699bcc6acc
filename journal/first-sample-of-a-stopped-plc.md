# The first sample from a stopped PLC counted as fresh

**Found by** a tester, from the code.

**How it showed.** A PLC in STOP still answers, with its last readings. After a boot or an outage of the link, the first of them became a sample, which the mesh could use for 60 s.

**Cause.** Any value of the PLC's clock other than the last one counted as movement, and a boot had no last one.

**Fix.** A boot keeps the clock that it has read, and takes its first sample one scan later. After an outage, a clock that is off by over 10 s makes that one sample invalid, and the next one decides.
Two samples in a row are never dropped for that, or a clock at a wrong rate would give none.

| option, judged by reasoning | why not |
| --- | --- |
| Drop the first sample of every boot and outage | 5 s each time, also at a healthy PLC. |
| Use it, but do not publish it | A later steady reading renews the old publication without a new one. |

**Cost.** 1 s at each boot with a control block, and one sample after a restart of the PLC.

**What remains.** A boot in shadow mode reads no clock beforehand, so its first sample still counts (`KnownBugAShadowBootTakesOneSampleFromAStoppedPlc`).

**Tests.** `P1APlcThatHasStoppedInAnOutageGivesNoSample`, `...BeforeTheBoot...` and `test_a_site_that_boots_beside_a_stopped_plc_takes_no_sample` fail without the fix.
