# A slow gate exceeded its duty

**Found by** the independent test of studies: 26.11% with strokes of 600 and 900 s.

**Cause.** A gate never counted as exhausted before it had run for half of its 900 s. It closed for two more decisions, and the hardware opened it for as long: 940 s.

**Fix.** That threshold is half of the running time that is left after the handover's travel.

**Test.** `test_a_heavy_outfall_weight_or_a_slow_gate_does_no_harm`.
