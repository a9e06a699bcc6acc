# Wrong answers about overrides

**Found by.** The independent tests of the record of orders, and of the PLC clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| During a refill, an override was refused for a lockout that had long been released. | The lockout's copy was restored before its release's, and the override waits only 120 s for the gateways. | It waits for them in full if only restored lockouts that the module lacks would refuse it. | `LogHoles.ALockoutWhoseReleaseHasYetToBeRestoredRefusesNoOverride` |
| An override went from `ending` back to "in force" for 80 s, although a short one had replaced it. | The replacement counted as lost at its expiry, before its report could arrive. | The list grants the 180 s that the answer does. | `ExpiredOverrides.TheOverrideThatItMayHaveReplacedIsNotListedInForce` |
| An override that waited for a pump's minimum run showed the obstacle `flood_level`. | A running pump is taken over with the same command. | The record's cause decides. | `Orders.AnActiveOverrideNamesWhatOutranksIt` |

**Still open.** An override that is answered `expired` may have acted before its site was cut off. The historian receives exactly what
it does from a site that was down, for which `expired` is the documented answer. To stay `pending` until the site returns would
break the programs that rely on that. `KnownOrderIssues.AnOverrideThatArrivedJustBeforeACutOffIsNotAnsweredAsExpired` shows it.
