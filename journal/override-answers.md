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

**`expired` claimed too much.** An override may have acted just before its site was cut off, crashed or got a new PLC. The historian then receives
exactly what it does from a site that was down. Three answers were tried:

1. `pending` until the site's log covers the expiry. That never ends for a dead site, and `pending` promises that the order is still sent.
2. `expired` with a warning. A program that reads only the state, and the dashboard, still took it for an override that had not acted.
3. `unknown`, which is kept. It becomes `expired` only if the site's log covers the whole duration, has lost nothing, and has no receipt of the
   order: `OverrideEnds.OneThatNoSampleShowsMayHaveActed`, `OneThatNeverArrivedIsUnknownUntilItsSitesLogShowsThat`.

A loss counts by its key, since the independent test in the field hid one behind a wrong clock: `OneWhoseRecordsAreLostMayHaveActed*`. After a restart of the
historian, any loss in the site's log counts.
