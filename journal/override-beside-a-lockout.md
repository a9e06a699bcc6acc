# A lockout slowed the statuses of an override at its site

**Found by.** The independent test of clients' records.

**How it showed.** With the duty pump locked out, the standby's override showed as in force for 26 minutes after the cut-out had stopped it.

**Cause.** The fast period followed the site's mode, in which a lockout takes precedence.

**Fix.** It also follows the order registers.

**Tests.** `AnOverriddenSiteReportsAtTheFastPeriodBesideALockout`.
