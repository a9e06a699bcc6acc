# A readable record that never had a replica (open)

**Found by** the fault search, seed 60053814: one record of INLET was committed, and is missing at the end, under a gap.

**Cause.** It reached the historian less than one commit period before every site lost power, at 6,735 s. The period is 300 s in the search and 1 s in a deployment.
INLET's disk was destroyed at 6,767 s, and the store at 8,659 s. The power returned 24 s later. No other machine was up in between, so nothing could have kept the record after the power loss.

**What is left.** The site had not been told that the record was safe, but readers could see it. Hiding it until a replica has it would save no data, and would hide the last
alarms and order states during a power loss. That was not built. The search's exemption was not widened.

Seed 71000857 is of the same kind: two records were committed while one of their gateways was paused, and the other three disks were destroyed within 150 s.
It is the expected failure `ARecordWithoutAReplica`, since the rain permits' frames changed the timing of the first seed.
