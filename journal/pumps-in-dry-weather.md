# Two kinds of pump made control harmful in dry weather

**Status.** The empty inlet is fixed; see [throttled-beside-free-volume](throttled-beside-free-volume.md). The overflow of pump runs is a known issue; see [overflow-of-pump-runs](overflow-of-pump-runs.md).

| found by | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| the independent test of studies | A tank above a stepped pump fills with sewage, and stays full. | The well kept at most 80% of its volume as head for its outlet. The step that passes the dry-weather flow lay higher. | The head for 1.5 times that flow may take 95%. | `ItsWellFillsToTheStep` |
| `sweep.py --go-live` | 2 of 60 `standard` cities of 30 sites add 52 and 67 m3 of spill in the `small` storm. | One run of a large pump fills the regulator below it, so each closing of its gate spills. | That gate is left to the model. | `test_a_regulator_that_pump_runs_fill` |

`standard/30/8301` still adds 26 m3 of dry-weather overflow to the 368 that it has without control, and is in `test_known_harm`.

## An empty inlet

The same independent test found added spill at the onset of rain. In the traced run the inlet was empty. A reading of zero backs no offer, since a dead gauge reads the same,
so P4 throttles the sites upstream until water arrives. It is not fixed: `tests/cases/empty-inlet-offers-no-volume`.
