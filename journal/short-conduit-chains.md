# A chain of very short conduits swung for an hour

**Found by** a review of the plant's tests. Twenty surcharged conduits of 30 cm still swung by metres ten minutes after a sudden tailwater.

**Cause.** A short conduit gets the inertia of a longer one and keeps its own friction. Only the extrapolation of depths then damps a wave,
with a time constant of about 2 n^2 steps in a chain of n. The step ended at 0.5 s, and its rule summed over the whole network, where a chain is lost.

**Fix.** The step can be as short as 50 ms, and each chain of lengthened conduits must have a time constant under a minute. Counting only
conduits with ten times their own inertia was tried first, and left 0.8 m.

**Tests.** `ConduitTest.TinyNodesSettleWithinTenMinutesOfASuddenTailwater`, `TinyNodesSettleInANetworkOfLongConduits`.

**Cost.** Such a model takes up to 50 times as many steps. None of the 30 public models or of 60 generated cities gets a shorter step; `tests/cases/steep-chute` does.
