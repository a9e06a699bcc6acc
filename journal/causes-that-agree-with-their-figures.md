# Causes of moves that agree with their figures

**Problem.** A reader of the pages found causes that the figures beside them contradicted. On Lindmere's `faults.toml`, with all storage in use, 5 hours have 49,693 commands:

| what the page said | measured | why |
| --- | --- | --- |
| "The sewer here is full" | 9,544 commands, from 14% of the limit; a median of 54% for pumps | One code covered the safety limit, a lower crest or backwater limit, a forecast, and the reserve for a pump upstream. |
| "Downstream is too full", "has free volume" | both at any downstream pressure from 0 to 78% | The codes meant only that the planned flow is below or above the present one. |
| a move to the previous percentage | 20,001 | 5,771 changed only the authority. 14,209 were real moves of under 1%, of which 594 were under 0.1%. |
| "The water is at its limit" for a closing | each delayed resume of an override | The guard used one code for the suspension and for the wait after it. |

**Options.**

- Word the cause by the logged pressure. That was the [first fix](report-false-causes.md). Its thresholds of 15% and 85% left both sentences at 24%, and the page was guessing.
- Log the planned flow and the inflow with each command. That explains every move, but adds 3 bytes to the most common record. Not built.
- Let the controller choose among more codes. The varint had 3 spare bits, so this costs nothing. Chosen.

**Result.** Five more codes, each true by the comparison that selects it. The old codes have wording that also holds for old records, and the page's inference is deleted.
Settings show to 0.01%, and a command that keeps its setting says "stays at". No setting changes.

**A wrong guess.** The page's Terms called pressure "how full a sewer is". The logged "pressure here" is the pressure at which the site would release nothing.

**Tests.** `test_no_cause_contradicts_the_downstream_pressure_beside_it`, `test_no_move_repeats_the_previous_setting`, `test_a_closing_under_a_suspended_override_has_that_cause`.
