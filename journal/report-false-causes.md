# The report gave false reasons for moves

**Status.** Replaced by [causes-that-agree-with-their-figures](causes-that-agree-with-their-figures.md).

**Found by.** The independent test of the pages.

**How it showed.** "The sewer downstream has free volume" at a downstream pressure of 100%, and "too full" at 0%: 1,861 of 102,840 commands.
"No move" stood beside a change from 0 to 29% after a hardware trip.

**Cause.** The two codes mean that the planned release is above or below the present one, and the plan depends on the site's own demand too.
The third means that the controller keeps what it finds.

**Fix.** The page words each by the pressure in the same record, which corrects stored logs too.

**Tests.** `test_no_cause_contradicts_the_downstream_pressure_beside_it`.

**Since replaced.** That wording still contradicted the figures between 15% and 85%, so [the controller logs finer causes](causes-that-agree-with-their-figures.md).
