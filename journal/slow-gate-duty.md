# A slow gate exceeded its duty

**Found by** the independent test of studies: 26.11% with strokes of 600 and 900 s.

**Cause.** A gate never counted as exhausted before it had run for half of its 900 s. It closed for two more decisions, and the hardware opened it for as long: 940 s.

**Failed attempt.** Lowering that threshold by the handover's travel. The next independent test showed 35% for a gate that had closed in an earlier hour.

**Fix.** The threshold is gone. A gate is exhausted whenever its running time and a full opening reach the limit.

**Test.** `test_a_heavy_outfall_weight_or_a_slow_gate_does_no_harm`, and the case `gate-of-900-s`.
