# The views had only a site's own date (LH11)

**Found by** a review of the journal.

**How it showed.** `records` dated a command 20 minutes in the future, by its site's clock.

**Cause.** Only reports and levels used the measured leads.

**Fix.** `records` and `rain` have the column `corrected_time_ms`.

**Why `time_ms` stays.** A lead is refined for an hour, can be cleared later, and differs by seconds between two historians. P2 says that a record never changes and is equal in every store, and released queries and PostgreSQL's index use that column.
The old script read `time_ms`, and is deleted.

**What remains.** The column has no lead for a boot that the historian never heard, which a report estimates from the order of the log. The ages at which levels are thinned are still fixed; a setting would be a new feature.

**Test.** `RainView.BothViewsCorrectTheDateOfAWrongClock`, on both stores. It was not run without the fix, where the column does not exist.
