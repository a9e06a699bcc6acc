# A retraction made a counter fall

**Found by.** A review of the retraction of wrong values.

**How it showed.** `river_spill_cubic_meters_total` fell, which Prometheus takes for a reset: `increase` counts the whole total again.

**Cause.** The series kept its identity.

**Fix.** The ledger stores the retracted volume, and a label with that value starts a new series.

**Test.** `DashboardTest.ARetractionStartsAnotherSeriesOfTheCounter`.
