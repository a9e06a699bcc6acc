# A pause of the controller raised `plc_failure`

**Found by.** Seed 64000096 of `fault_search --devices`.

**How it showed.** Five sites raised the alarm for one sample after a pause of 215 s.

**Cause.** The 30 s ran from the first failed sample, so a pause between two failed samples counted.

**Fix.** At most 10 s count between two attempts.

**Test.** `PlcIoTest.APauseBetweenTwoFailedSamplesIsNoFailureOfThePlc`, and the seed.

**Cost.** Attempts that take over 10 s raise the alarm at the fourth.
