# Renaming an outfall gave wrong volumes

**Found by.** The independent test of the latest fixes. That of the clients found the corrected scale.

**How it showed.** After a rename during a spill, 20 of 100 m3 were missing with no mark. A reverted rename, or one with a move, booked 100 m3
twice. A dead meter was trusted again. Two outfalls that swapped their names passed for two moves, and the difference of their counts was
booked. An `apply` that corrected a `scale` booked 270 m3 as a new spill.

**Cause.** The ledger belonged to the outfall's name, and nothing said which meter a name was read from, or how.

**Fix.** A totaliser now has one node, one meter and one revision of that meter's decoding, for good. `apply` matches each point with a known meter
by its register, offset and node, and appends a totaliser when any of the three changes. The historian continues a meter's ledger across all
its totalisers. Across a change of name or revision it books nothing: equal readings are exact, and any other step is unknown. So a wrong
match cannot book water. `deployment.toml` remembers the points that no site has any more, which covers a rollout that stops halfway.

**Options that lost.** Renaming the totaliser in place is simpler, but moves reported spills to another outfall, and older backups no longer match
the catalogue. Booking the rise across a rename is wrong when two meters with equal offsets have changed places, which `field.toml` cannot tell
from two names that have.

**Tests.** `RenamedOutfall.*`, `MeterIdentity.*`, `MovedMeter.ACorrectedScaleOrOffsetBooksNoWater`, and the last two of `test_meters.py`.

**Cost.** What spills between the last reading before such an `apply` and the first after it is unknown. A swap always leaves a mark. The
configuration files have new optional keys, so the programs must be upgraded before the first such `apply`.
