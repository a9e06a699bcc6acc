# A flag of -999 in a gauge's file was accepted

**Status.** Partly replaced. [ambiguous-rain](ambiguous-rain.md) has today's rules for flags.

**Found by** the independent cases of input. The two plants differed by 23% with no warning, although the manual says that a negative rate is refused.

**Cause.** The check for missing-data flags knew only positive ones. `rain.csv` has a range check of its own, and a model's gauges had none.

**Fix.** A negative reading of a gauge is refused with its time, in a file or a time series, and in every format.

**Test.** `test_a_negative_reading_in_a_gauge_file_is_refused`.

The first fix also refused a flag five years before the run, in a study that 262807e ran. Negative readings over a day before the start are ignored.
