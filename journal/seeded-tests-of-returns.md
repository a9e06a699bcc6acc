# The seeded tests of returns on new seeds

The goal was one property test of all four outputs that is clean on 2,000 new seeds. No such test exists; these cover parts of it.

| test | checks | new seeds | failures |
| --- | --- | --- | --- |
| `SpillWitnessProperty` | exact figures, lower bounds and the site's alarm, under faults of a meter, a level, a PLC, a controller and its clock | 2,000 from 620000 | 0 |
| `MeteringProperty` | volumes under faults of a meter, outages and lost records | 20,000 | 0 |
| `RegisterProperty` | volumes under overlapping faults of a register | 30,000 | 1 |
| `RandomPeriods` | that periods add up | 281 from 610000, at about 7 s each | 0 |
| `fault_search --devices` | volumes and device alarms in whole cities | 2,000 from 610000000 | 2 |

The last three ran before the last repairs of [isolated samples](isolated-samples-read-as-missing-level.md) and [undated water](undated-water.md).

The three failures are "unknown without a cause", so none is a wrong volume. None is fixed.

- `RegisterProperty` 16001 has a suspect rise of 4.4 m3 a minute before a false 0. It fails at aaf836dc too, and was not traced.
- In 610000310 the count stood still at a level over the crest, which is a cause. The checker reads true levels every 120 s, and missed it.
- 610001381 looks alike, with a meter stuck at 0 and a level that rose to the crest between two frames. That was not confirmed.

**Not covered by any seed:** the dashboard, `/metrics`, SCADA and the pager against the truth; that each spill pages once; rain against the truth; a historian's faults or clock together with the return; two instruments' faults at once in the return's durations and counts.
