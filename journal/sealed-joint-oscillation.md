# The sealed joint below a gate oscillated and flooded

**Found by** the independent test of control. On Astlingen with gates on C4 and C18, `J1~gate1` swung between 49 and 107 m and flooded 933 m3.

**Causes**, from a trace of each step:

1. A fall of pressure, extrapolated on the sealed area, read as a dry node. The pipe's flow went from 3.5 m3/s to 0 in one step.
2. The sealed area shrank with the square of the step. That suits a conduit, but an orifice or a weir has no inertia, and needs an area in proportion to the step.
3. At exactly equal heads, as between two nodes at one rim, a drowned opening computed a conductance of 0, and so dropped its whole flow at once.

**Fix.** The extrapolation ends at the sealed depth, each opening adds to the sealed area, and the conductance at equal heads is that of the least head.

On 4,000 random models of one joint below a gate, a weir or a pipe, no joint floods, and one swings by over 0.1 m (0.24 m). Nine flood 1% to 2.2% of
their inflow more than at a step of 20 ms. Before, 5 of the first 600 flooded at the joint and 8 oscillated.

**Test.** `ConduitTest.ASealedJointBelowAGateNeitherOscillatesNorFloods`.

**Cost.** Such a joint stores up to a manhole's area under pressure. In the tables of `docs/plant.md`, only `beta` moves, by 0.2% of its inflow.
