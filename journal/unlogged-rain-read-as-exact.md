# Rain read as an exact 0 while its site could not log (AC9)

**Found by** a tester. With `log_failure` at a gauge's site, 10 mm showed as 0.0 mm, exact and of good quality, on the page and in SCADA.

**Cause.** The figure comes from the log, but its state only from the site's reachability, PLC and gauge.

**Fix.** `log_failure` makes the gauge's state unknown, and `log_backlog` its figure a lower bound. The page also marks that site's events, permit and totals as possibly behind.

**What remains.** Records that are late without either alarm give no sign, since a dry gauge logs only once an hour.

**Test.** `NodeStateTest.RainIsALowerBoundWhileItsSiteCannotLogOrHasABacklog`, seen to fail without the fix. The tester's script exits 0.
