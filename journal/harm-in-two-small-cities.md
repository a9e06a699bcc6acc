# Two small cities spilled more, or stayed full for days (CT11)

**Found by** the independent test of the law. Neither cause had been traced.

## A weir into a pumped tank hid the inflow

`station-adds-spill` added 38 m3. T0 stood at the crest of its side weir, 0.7 m under its full depth, and passed 44 L/s of a grant of 95 while the inlet was empty. What went over the weir was no inflow to its estimate.
The off-line tank was full four minutes early, and spilled.

**Fix.** Such a crest is the site's full depth, as it already was where the tank is pumped back to the site. T0 then passes 87 L/s, as without control. A gate beside an *uncontrolled* pumped tank is still left to the model.

## The reserve for pump runs took the head that drains the city

`storage-left-after-a-storm` kept 3,900 m3 more than `passive` after three days. Its overflow T0 passes 55 L/s in dry weather, and 78 at its crest. The volume kept free for a pump's run held it at 0.8 m, where it passes 57.
So 5,000 m3 upstream drained at 2 L/s.

**Fix.** An overflow's reserve leaves the volume at which its outlet passes 1.5 times the dry-weather flow, or its capacity. The same volume already bounded its target level.

| the reserve leaves head for the dry-weather flow plus, of the spare capacity | none | 30% | 50% | all |
| --- | --: | --: | --: | --: |
| stored beyond `passive` after 86 h, m3 | 3,942 | 1,736 | 1,266 | 689 |

The city still drains slowly, at 17 L/s, but it passes the check of harm.

**Test.** `test_a_small_city_does_no_harm`, with four radio seeds, was seen to fail for both without the fixes. [The figures](open-gate-before-a-storm.md#cost) of the cost include them.

**Open.** `pump-into-a-small-well`, in which a pump of 1.6 m3/s that is left to the model overfills a well, stays in `test_a_small_city_has_no_harm`.
