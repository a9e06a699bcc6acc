# A site that could not log showed a total of 0 as exact (XC10)

**Found by** a tester.

**How it showed.** A site's disk failed its writes while 90 m3 spilled. `spill` and `log_failure` paged, and SCADA had `Volume` 0 with good quality and no lower bound.

**Cause.** A total was current for 30 minutes after its last reading unless the site or its PLC was down.

**Fix.** An outfall is silent from a `log_failure` until a later reading arrives. A total is also a lower bound if a status showed a spill over 2 minutes ago and no reading of the site is as recent, as behind a relay with a failed disk.

**Cost.** During a `log_failure`, `Spilling` is null instead of false.

**Test.** `SpillWitness.ATotalIsNotExactWhileOnlyStatusesArrive`.
Each new test was seen to fail with the fix undone. The tester's script exits 0 with it.

## A corrected clock left a healthy outfall unknown (YR4)

**Found by** a tester, as a regression of this fix; `plc_failure` had it before. After the historian's clock was set back by 2 hours, an outfall with a cleared `log_failure` stayed unknown.

**Cause.** The total awaited a reading after the alarm's start, which a step leaves in the future.

**Fix.** The earlier of the start and the end counts. **Cost.** Such a total awaits a reading after the alarm's end.

**Test.** `SpillWitness.AClearedAlarmWithAStartInTheFutureAwaitsOnlyAReadingAfterItsEnd`, seen to fail without the fix. The tester's script exits 0, also with `--plc`.
