"""Scores and judges outcomes against today's city under `passive`, as docs/comparison.md defines it."""
from collections.abc import Iterable

from ..harm import Verdict, judge_summaries
from .trials import HOUR_S, Outcome, Storm

NEGLIGIBLE_M3 = 1.0

Outcomes = dict[Storm, Outcome]


def compute_spill_m3(outcomes: Outcomes, passive: Outcomes) -> float:
    """Weighted river spill, flooding, and water that is left in storage above `passive`."""
    return sum(outcome.get_volume_m3("weighted_river_spill") + outcome.get_volume_m3("flood")
               + max(0.0, outcome.get_volume_m3("final_storage")
                     - passive[storm].get_volume_m3("final_storage"))
               for storm, outcome in outcomes.items())


def describe_idle_gates(outcomes: Iterable[Outcome]) -> str | None:
    """Names the new gates that move in none of `outcomes`.

    Commissioning may leave a gate to the model, or its reach may never be asked to store. What such a gate
    seems to save is the loss at its opening, or the scatter of the other controllers.
    """
    idle_sets = [set(outcome.idle_pipes) for outcome in outcomes]
    pipes = sorted(set.intersection(*idle_sets)) if idle_sets else []
    return f"control never moves the gate on {', '.join(pipes)}" if pipes else None


def list_harms(verdict: Verdict) -> dict[str, str]:
    """The text of each failed check, by its name."""
    return {check["name"]: check["text"] for check in verdict["checks"] if check["status"] == "harm"}


def select_own_harms(harms: dict[str, str], ungated_harms: Iterable[str], outcome: Outcome,
                     ungated: Outcome) -> dict[str, str]:
    """Drops each harm that the existing equipment does too, unless `outcome` is harm even against that."""
    added = {check["name"] for check in judge_summaries(outcome.summary, ungated.summary)["checks"]
             if check["status"] != "none"}
    return {name: text for name, text in harms.items() if name not in ungated_harms or name in added}


def find_storm_harm(outcomes: Outcomes, passive: Outcomes, ungated: Outcomes | None = None) -> str | None:
    """Describes the harm in the first storm that has any. Each is judged by the limits of its own inflow.

    With `ungated`, only harm that the new gates cause counts. Storage is left to the run of the whole record.
    """
    for storm, outcome in outcomes.items():
        harms = list_harms(judge_summaries(outcome.summary, passive[storm].summary))
        if harms and ungated:
            ungated_harms = list_harms(judge_summaries(ungated[storm].summary, passive[storm].summary))
            harms = select_own_harms(harms, ungated_harms, outcome, ungated[storm])
        if harms:
            return f"{'; '.join(harms.values())} in the storm at {storm.start_s / HOUR_S:.1f} h"
    return None
