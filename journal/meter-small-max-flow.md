# A `max_flow_m3s` under 1 was ignored across a boot

**Found by** the independent test of the connectors.

**How it showed.** With 0.05 m3/s, a jump of 300 m3 in an outage of 600 s was an exact spill.

**Cause.** A record held the bound in whole m3/s.

**Fix.** The field's 23 unused codes are powers of 0.75. A bound under 1 includes one count a minute, so that a coarse meter's count stays plausible.

**Test.** `Metering.ASmallMaxFlow*`.

**Cost.** An earlier historian reads such a code as no bound, so it must be upgraded first, as `restart` does.
