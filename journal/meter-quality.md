# A meter's id, fault bit and reset counter

**Problem.** Two tests pinned wrong volumes, since one register cannot show a wrong value that never ends (65.536 m3 booked), or a reset that a spill makes up for in an outage (25 of 30 m3, shown as exact).
And one fingerprint covered all of a site's meters and their indices, so a rename, a change of class or another meter's edit put the next rise of each in doubt.

**Decision.** Record the facts. A `meter` record has the id of one point, the raw count, the device's reset counter and its fault bit. The ids replace the fingerprint at the site.
A fault or a reset makes the tracker discard its pending samples and confirm a new count, and the historian classes the step across it as suspect.

| option for a flapping bit or counter | result |
| --- | --- |
| log each change | not built: three records in every 10 s |
| ignore the count for 30 s after each event | not built: it adds 30 s of unknown water to every reset |
| require a newly confirmed count (chosen) | under 10 records in an hour of flapping, and no timer |

The count and the counter can come from two requests. Discarding the pending samples covers both orders, since a rise waits 30 s anyway.
In 3,000 random histories with both signals, no total exceeds the water, and each shortfall lies in a marked interval.

**What was not deleted.** The plan was to halve the meter code. It grew instead. The flags, the three encodings of a reading's context, the fingerprint in `boot` records and `estimate_max_pause_ms` must still be read,
because released stores hold them and the report derives durations from old records. The fall matching is still the only defence of a meter without these signals, which the standard map and most PLCs lack.
Requiring both signals for any measured volume would delete the matcher and half of the tracker, about 400 lines, and make every total of such a site suspect. That is a decision for users, and was not taken.

**Idle readings at rivers stay** at 96 a day. Silence is detected by their age, and coverage is computed from them in the report and by the independent checker.

## The intermittent test after `apply`

`test_a_spill_counts_in_the_class…` hung in 1 of 20 runs. No data was lost. The store of a hung run had the whole rise as a suspect first reading. There were three races, all in the test's wait:

1. It waited for any `overflow` record. The level record of an outfall without a meter comes 20 s before a meter's first confirmed reading.
2. `apply` returns before the last site has booted. A first fix that read the epoch from the site's log failed in 8 of 20 runs for that reason.
3. After 15 minutes at a low level, 18 s in a test, a site disputes a large first step. With a sleep of 21 s, 2,000 litres at once booked 0. Twelve files add spills, so any could fail on a slow machine. A test's spill now starts with one litre.

A user met the same class: the water of the restart was suspect after a change of class. It stays suspect; see below.

## `RegisterProperty` seed 243813

A false 0 came one sample before a true wrap, and so dated 0.33 m3 early. A later fall made that rise of 9.454 m3 suspect, in an interval in which 9.124 m3 had spilled.
The total was a true lower bound, and the row reported all 9.454 m3. The check was wrong: it now allows a suspect volume up to the water at the end of the false value.

## What the independent test found

| wrong answer | cause | fix |
| --- | --- | --- |
| A spill of 200 s across a rename lasted 30 days, and counted 31 times. | With the same id the step was measured, but spills are built by name, and the new name had no earlier reading. | Such a step is suspect again. To measure it, spills must follow the id. |
| A wrong 50 m3 that a technician preset back stayed measured. | A reported reset made no earlier rise suspect. | That holds only for a reset to 0. |
| A spill of 1,100 s showed 800 s. | The historian's own clock had been set while both were down, and the difference counted as the site's step. | Stored leads are used only under the same monotonic clock, if it has not been set. A status that waited in a relay gives none. |
