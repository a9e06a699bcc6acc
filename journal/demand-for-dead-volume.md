# A well took the whole offer for water that it never pumps

**Found by** the independent test of studies. With no rain, a tank beside a large pump station held 0 L/s and filled with sewage, while the plant was mostly idle.

**Cause.** The well demanded 300 L/s for the 900 m3 under its start depth, so it always counted as the fuller branch.

**Open.** P4 [now holds](gates-metered-as-the-first.md) in that city, but the tank still fills: `PumpDriverKnownBugs`.

| failed attempt | added final storage, from 785 m3 | why it was undone |
| --- | --: | --- |
| protect the other branches' shares against a pump's least demand | 744 | too little effect |
| above pressure 0, demand nothing for the volume under the lowest sill or start depth | 463 | `variable-pumps/60/63008/cells` then overflowed by 57 to 70 m3 in dry weather after a radio failure |
