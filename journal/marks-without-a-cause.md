# Three seeds marked an interval with no known cause

**230001626 and 230001654** had `at_crest` marks up to two minutes after the true level had left the crest. The level was debounced by counting samples, and the meter's standstill by time.
Bad PLC responses removed most samples, so six of them took longer than the meter's timeout. A sample now counts for the missing ones before it, which also replaces the special case of an outage.

**230001279** was the checker's error. The count wrapped exactly onto 0 and rested there for an hour, in which the meter's largest flow passes 30 ranges. A meter that only shows 0 gives the same readings,
so the last m3 is rightly suspect. The checker compared the count before the wrap with `>` the range. It now accepts that one step, and only if the next marked step starts from 0 and the rest can hide a range.
