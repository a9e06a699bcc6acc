# P4 breaks under a river above an overflow's crest (open)

**Found by** the independent test of clients, with no fault. Behind a flap gate, with a fixed stage of 24 m, the overflow's site offers 236 L/s against a capacity of 178. The same model passes on 262807e.
With a varying stage and no flap gate, two gates upstream release up to 188 L/s against holdings of 75. That is not diagnosed.

**Probable cause** of the offer, from reading: `raise_passive_depths` raises `full_depth_m` to the trial's peak before any spill. A high river delays the spill, so `compute_max_offer_m3s` counts volume above the crest.

**Untried fix:** count free volume only up to the lowest of `full_depth_m`, `max_depth_m` and the weir's own crest. `overflow_crest` includes the river's stage, so it cannot supply that. There is no test yet.
