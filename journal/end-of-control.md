# A change to shadow mode left a driven pump to the watchdog

**Found by** a tester (SF6). `apply` of the mode `shadow` rebooted the site at once, and the watchdog stopped a pump after 60 s of its minimum run of 120.

**Cause.** A boot in shadow mode writes nothing, and nothing returned the actuators before it. The removal of a site had the same gap.

**Fix.** The running boot first returns each actuator through the guard, also one under an override, and only then ends. The limit on starts does not delay that. A revoked controller still stops at once.
An intermediate boot in mode `local` was rejected: it keeps an overridden actuator. So was a return from shadow mode, which promises to write nothing.

**Test.** `PumpLimitsTest.EndOfControlReturnsAnOverriddenPumpAfterItsMinimumRun`. In the script the pump now runs 130 s, and its return is logged.

**Cost.** The change takes effect up to a minimum run later, which `apply` waits for only where another step depends on it. A crash in that time leaves the pump to the watchdog, as any crash of over 60 s does.

## A release ended the return early (XK6)

A tester released an override during the `apply`, and the watchdog stopped the pump after 90 s of 120. The boot ended at any sample without a heartbeat, on the belief that the watchdog would then act anyway.
But an order's command suspends the heartbeat for one decision, and so does an implausible reading. The boot now ends only when no actuator is driven and every command has its outcome, which deleted a special case.
With a dead gauge that takes up to 60 s longer. `AReleaseDoesNotEndControlBeforeThePumpIsReturned` fails without the fix.
