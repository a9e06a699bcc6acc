# No evidence read as no spill

Found by a tester: CN2, CN3, CN5, CN8, CN9, CN10, CN14, CN15, CN18, TL9 and TL12.

**How it showed.** With a PLC in STOP in shadow mode, or a level of -1 m and a count that stood still, 270 and 360 m3 gave "0 spills,
complete", and SCADA's `Spilling` was false with good quality. A failed level, a dead meter or a restart resolved the page of a running spill.
An active float and a level over the rim paged nobody, and one wrong sample of a meter paged a spill.

**Cause.** The `spill` bit had two values, and its absence meant both "dry" and "no idea". Each alarm had one source, and was dropped with it.

**Fix.**

- A status has two more flags. `has_unobserved_outfall` makes `Spilling` null, and gives `suspect_sensor` a priority that pages.
  `has_unresolved_spill` makes the historian keep the alarm as it was, until a meter or a level shows the end.
- Without a level, a count that stands still is logged as `at_crest`, and so unknown. A meter that counts without the level can still end its own spill.
- A level over the crest raises `spill` beside a stalled or unread meter. The float raises `high_level`, and the rim `flood`.
- Shadow mode reads the control block if the PLC has one, and writes nothing. The same mistake was in every mode once the PLC ran again: its
  unchanged count was measured as 0. `StopDetector` now marks an outage unless the PLC's clock ran through it.
- After a boot or a PLC's failure, a total is a lower bound until the next reading has arrived. The age of a reading allows for its site's clock.
- A rise raises `spill` before its confirmation only if the level agrees. Level readings add a spill to the alarm list.

**Options that I dropped, by reasoning.** Holding the alarm in the controller loses it at a boot. One flag for both meanings lets a dead meter
hold the alarm of the site's other outfall for good. Holding it while the level is merely at the crest would merge the spills of a full tank.

**Cost.** `Spilling` is null for a meter's `refresh_s` after each boot. A failed level makes a metered outfall's period incomplete, even if
its meter is independent. A gauge that drifts over the crest now pages `spill`. Without a crest, `spill` comes 30 s later. A site with several
outfalls has one flag for all. The rim needs an `apply`.

A short power cut of a whole site has [an entry of its own](power-cut-reads-as-no-spill.md).

**Tests.** `tests/deployment/test_spill_witnesses.py` on the real programs, and `tests/analysis/spill_witness_test.cpp`.

**The property test** passes 2,000 new seeds from 500001. It covers the loggers, the ledger and the return, with one instrument failed at a time. It found three more faults while I wrote it. The first sample after an outage compared the crest with the level from before
it, which booked a spill of 0 s hours late. An outfall read as dry for a sample when its level returned. A meter that returned with a
higher count raised `spill` a second time.

**TT2.** A site that `apply` added at an unmetered overflow lost its crest, because another site had once listed the node. The site that has
the crest now lists it too, unless some site meters it.
