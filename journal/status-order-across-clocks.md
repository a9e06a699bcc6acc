# A wrong clock froze a site on the dashboard, or hid its crash

**Status.** The slow clock that this entry leaves is fixed; see [status-stamps](status-stamps.md).

**Found by.** The independent test of clients and connectors.

**How it showed.** A status from before a clock correction, resent after an outage, froze its site for a day, and a new `high_level` showed as
returned. With a clock 10 minutes ahead, a crash raised no alarm for 724 s, and an override stayed "in force" over an open gate.

**Cause.** The historian ordered statuses by their dates, and compared a site's date with its witness's.

**Fix.** `SiteTimeline` estimates each site's offset from arrivals, for each epoch. A status that the present epoch's clock cannot have
dated is older if the previous epoch explains it, and otherwise holds only until the next. Failure reports and statuses are compared
as estimated arrivals. An epoch in every status would be simpler, but costs 3 bytes if older historians are to read it, and older
controllers would still need this. A clock that is behind still makes its site's data seem older.

**Tests.** `StatusTableTest.*`.

## A clock that was set back during an outage still froze its site

**Found by.** The independent test of this fix. The site kept an old level for 10 minutes, and then turned `silent`.

**Cause.** Only three statuses after a boot named the new epoch. If the outage lost or delayed them all, the following ones seemed older.

**Fix.** After a reboot every status names the epoch until its boot record is acknowledged, and three more do after that.
A controller of an earlier release still freezes in this way, for up to 30 minutes.

**Cost.** The site reports every 80 s for that time, in either mode.

**Failed attempt.** Inferring the epoch in `SiteTimeline` from the spacing of arrivals. That covered delayed statuses but not lost
ones, so the original case still failed, and a relay's paced replay would have passed for a running clock.

**Test.** `StatusOutage.TheHistorianLearnsOfABootWhoseFirstStatusesWereLost`.
