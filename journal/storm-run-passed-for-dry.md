# A pump station vouched for dry weather in a storm

**Status.** The swinging depth in `zeta` was a bug of the plant, and is fixed; see [false-flooding-at-a-gate](false-flooding-at-a-gate.md).

**Found by** a sweep: `series-pumps`, 60 sites, seed 771002, the extreme storm. The inlet's healthy gauge was suspect of drift for 70 minutes.

**Cause.** Its only neighbour pumped without a pause, which held the inlet at 0.75 m. The dry-weather level below a pump includes a run, so only the station's inflow showed the storm.
That dipped once, and one answer of "dry" is enough.

**Fix.** After a storm inflow, a station's outlet counts as dry only once a check finds its pumps at rest, or after 45 minutes.

**Tests.** `OutletDrynessTest.*`.

**Cost.** Below a pump that never stops, a drift is found up to 45 minutes later after a storm.

**Not this bug.** In the model `zeta` the alarm is right about its readings: the simulated depth at J13 itself swings between 0.4 and 2 m every 15 s.
