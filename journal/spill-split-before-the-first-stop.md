# Restarts split a slow meter's first spill

**Found by** the independent test of the connectors.

**How it showed.** With `refresh_s = 300`, a spill of 545 s had three rows of 5 s.

**Cause.** The report took the meter's pause only from its stop records, and assumed 60 s without one.

**Fix.** Until then it uses the logged refresh time, and the greatest common divisor of the steps as the resolution.

**Test.** `Metering.RestartsDoNotSplitTheFirstSpill*`.
