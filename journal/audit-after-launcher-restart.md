# The audit said that P4 was broken after a launcher's restart

**Found by.** The independent test of the core under load.

**How it showed.** "The branches of N5 hold 307 L/s against its offer of 0", 780 s after a restart, in a city of 300 sites.

**Cause.** While a relay recovers, its offer is that of its previous boot, which only the lost tracer knew. The evidence declared 600 s
unknown, and a recovery can take longer.

**Fix.** The span lasts until the site no longer inherits leases, and at most 60 s past their configured period. The checker is
unchanged. A launcher also saves the kernel's boot id. If its successor finds the same one, the page cache has kept every write, so the
tracers continue and there is no span. After a true power loss the audit still cannot check the span, and says so in a note.

**Tests.** `SiteTraceTest.PowerLossIsMissingForAsLongAsTheSiteInheritsLeases`, and
`test_the_audit_checks_every_lease_across_a_restart_of_a_launcher`, whose case of a power loss is an expected failure.

**Failed attempt.** To leave no span after a power loss, the trace and the tracer's page were synced before each send. In one run each of 40 sites at
`--speed 100` on a loaded machine, missed deadlines rose from 0.2% to 4.8%, and the 99th percentile from sample to actuator from 1.9 to 20 s. The
observer would then change the control that it checks, so it is not in.
