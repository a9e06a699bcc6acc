# An edit at the site was booked as a spill

**Status.** Replaced. An id for each meter replaced the fingerprint ([meter-quality](meter-quality.md)), and such a step is now suspect ([meter-interval-classes](meter-interval-classes.md)).

**Found by.** The independent test of the operator's tools.

**How it showed.** An `offset` that was raised by 5 in a site's own file booked 5 m3 as exact. So did a `scale`, or another PLC's address.

**Cause.** Only `apply` gave a meter a revision, and only to one in `field.toml`.

**Fix.** Each `boot` record has a fingerprint of the PLC's address and of the meters' points. The historian takes a step between two fingerprints for a jump. A lost
`boot` record counts as a change. A copy on the site's disk was rejected, because the disk can be lost with the edit. A record for each meter needs a new kind, which
earlier historians refuse.

**Test.** `test_a_point_edited_at_the_site_books_no_water`, `test_a_plc_address_edited_at_the_site_books_no_water` and `MovedMeter.*Fingerprint*`.

**Cost.** Four bytes a boot. What spills at the site's other meters across that reboot is unknown too.
