# Wrong answers about overrides

**Found by.** The independent tests of the record of orders, and of the PLC clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| During a refill, an override was refused for a lockout that had long been released. | The lockout's copy was restored before its release's, and the override waits only 120 s for the gateways. | It waits for them in full if only restored lockouts that the module lacks would refuse it. | `LogHoles.ALockoutWhoseReleaseHasYetToBeRestoredRefusesNoOverride` |
| An override went from `ending` back to "in force" for 80 s, although a short one had replaced it. | The replacement counted as lost at its expiry, before its report could arrive. | The list grants the 180 s that the answer does. | `ExpiredOverrides.TheOverrideThatItMayHaveReplacedIsNotListedInForce` |
| An override that waited for a pump's minimum run showed the obstacle `flood_level`. | A running pump is taken over with the same command. | The record's cause decides. | `Orders.AnActiveOverrideNamesWhatOutranksIt` |
| A short override moved its gate, and was answered `expired`. | It expired between the command of its setting and the one that stores it. | The site stores it with no time left. | `Simulator.AShortOverrideIsAcknowledgedExactlyIfItsSettingWasApplied` |
| A pump's override showed "in force" while the PLC's cut-out had stopped the pump. | The obstacle came from the last command, and the cut-out needs none. | A status that shows the pump stopped counts as pump protection. | `LiveOrdersTest.AnOverrideHasNoEffectWhileTheCutOutStopsItsPump` |
| An override was acknowledged with no command. A review of the guard found one way to that. | It expired between the sample and the decision, so the guard dropped its setting and still stored it. | The guard stores no such override. | `GuardTest.AnOverrideIsNotStoredWhileItsSettingMissesItsDeadline` |

**Still open.** An override that is answered `expired` may have acted before its site was cut off, and the answer now warns of that. The
historian receives exactly what it does from a site that was down, for which `expired` is the documented answer:
`AnOverrideThatArrivedJustBeforeACutOffIsNotAnsweredAsExpired`.

**Failed attempt.** The answer stayed `pending` until the site's log covered the expiry. That broke two programs that wait for `expired` from a
site that is down, and `pending` promises that the order is still sent.

**Still open.** Only a sample that shows an override in the PLC acknowledges it. If a crash, a latch or a new PLC comes between its setting
and that sample, and it expires before it arrives again, it is answered `expired`: `AnOverrideThatNoSampleShowsIsNotAnsweredAsExpired`.

Such an answer lacked the warning, and so said that the override had not acted. The warning is now left out only if the site's log covers the whole
duration, has lost nothing, and has no receipt of the order: `OverrideEnds.OneThatNoSampleShowsMayHaveActed`.
A loss counts by its key, since the independent test in the field hid one behind a wrong clock: `OneWhoseRecordsAreLostMayHaveActed*`. After a restart of the
historian, any loss in the site's log counts.
