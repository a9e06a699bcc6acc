# A crash in dry weather raised no alarm for half an hour

**Status.** Partly replaced. In dry weather sites now follow the slower schedule of [rest-in-dry-weather](rest-in-dry-weather.md).

**Found by.** The manual had it as a limit.

**How it showed.** A site that crashed before light rain could be missed for 33 minutes.

**Cause.** Its next hop expected a report only with each status.

**Fix.** A site repeats its newest report after 4 minutes without another. So that this adds few false alarms, the slow mode polls for
twice as long. It costs 7 frames of each site in 30 minutes, so the bound of `Upload.IdleSitesSendOnlyRareStatuses` rose from 3 to 9.
A crash behind another, and a loss burst that outlasts the polls, look the same as before, since no frame tells them apart.

**Tests.** `StatusOutage.ACrashInDryWeatherShowsWithinEightMinutes`.

**Later.** A site [at rest](rest-in-dry-weather.md) sends one keepalive in each period, not seven.
