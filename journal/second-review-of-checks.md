# Review of the checks that changed after `8a19843`

**Status.** Its open bugs have later entries: [wet-well-cycle-as-harm](wet-well-cycle-as-harm.md), [meter-interval-classes](meter-interval-classes.md), [override-answers](override-answers.md) and [dry-weather-surges](dry-weather-surges.md).

By the independent review of checks, a model that wrote none of them, at `0a39f8f`. It ran nothing under the sanitizers.

| check | verdict | evidence, and what changed |
| --- | --- | --- |
| `TakesOverARestingPump*` | The old one was wrong; stricter now | A takeover at 10 s stops a pump in its minimum run. The new test fails under each of five mutations of the guard. |
| The replaced tests in `tests/comparison` | As strict | They needed `passive` to ignore orders. The new ones fail with later rain kept, later inflow kept, no longer runs, or ponds ignored. |
| 1 L of `dry-overflow` | Weaker | The pond that prompted it justifies only the relative limit. The verdict keeps it, and the cases again allow 0 ml. The sweep and the regression storms still allow it. |
| `OrderSearch` on `expired` | Weak; tightened | It read only answers, and its search of overrides passed when every ended override became `expired`. It now reads the stored orders too, and that fails. Its excuse for an override that no sample showed is an open bug with its own test. |
| `LateRecordsFromAClock*` | The old one was right; weaker | The expected failure allowed a total of 0, or an unmarked one. It now requires 51 to 59 m3 and the mark. The bug is open. |
| `known_harm` of `steep-gates-drain-too-far` | The old one was right; weaker | It adds 18.3 m3, and `262807e` adds none. At seeds 1 to 6 on SWMM it does no harm, and `262807e` does once. The bound of 20 m3 stays, and the bug is open. |
| The storage trial is off in fixtures | As strict | They keep the sites that they controlled before. But only one mix of faults ran the default; races, orders and devices now do too. |
| 128 more bytes of arena | As strict, by reading | That is the product's capacity. The limit of 32 KiB and the margin of 512 bytes are unchanged. |
| `free_flow_at_lease_end` skips an invariant | As strict | Without the skip the invariant stops seeds 1 to 4. With it the audit reports P4. Only that planted bug skips it. |
| Wear against a baseline with orders | Sound | A gate's excess is never `none`. Of four mutations, one that excused gate duty survived: `TheGateDutyOfABaselineWithOrdersExcusesNothing` catches it. |

## Bugs in the checks

| symptom | cause | state | test |
| --- | --- | --- | --- |
| The sweep showed `local+5.0%` for a crash without effect. | `--faults` delays the rain by 12 h, and the reference did not. | Fixed, at one more run a storm and policy | `test_a_fault_without_an_effect_has_no_cost` |
| The sweep judged `storage` under other settings. | The longer runs lacked `--control`. | Fixed | `test_the_longer_runs_have_the_control_options` |
| `storage` reports harm for a wet well that ends between its pump's stop and start depths. | It compares only the total volumes. | Open; no fix was tried | `test_a_wet_well_that_ends_below_its_start_depth_is_no_harm` |
