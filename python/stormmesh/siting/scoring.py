"""Judges outcomes against those of today's city under `passive`, by the definitions of docs/comparison.md."""
from collections.abc import Iterable
from typing import NamedTuple

from .trials import Outcome, Storm

# As fractions of a storm's inflow.
MAX_ADDED_RIVER_FRACTION = 0.005
MAX_ADDED_FLOOD_FRACTION = 0.0001
NEGLIGIBLE_M3 = 1.0

Outcomes = dict[Storm, Outcome]


class Harm(NamedTuple):
    volume_m3: float
    storm: Storm
    cause: str


def compute_spill_m3(outcomes: Outcomes, passive: Outcomes) -> float:
    """Weighted river spill, flooding, and water that is left in storage above `passive`."""
    return sum(outcome.weighted_river_m3 + sum(outcome.floods_m3.values())
               + max(0.0, outcome.final_storage_m3 - passive[storm].final_storage_m3)
               for storm, outcome in outcomes.items())


def combine_worst(first: Outcome, second: Outcome) -> Outcome:
    """Returns `first` with the larger of the two volumes for each kind of harm."""
    return first._replace(
        river_m3=max(first.river_m3, second.river_m3),
        dry_weather_overflow_m3=max(first.dry_weather_overflow_m3, second.dry_weather_overflow_m3),
        floods_m3={node: max(first.floods_m3.get(node, 0.0), second.floods_m3.get(node, 0.0))
                   for node in first.floods_m3 | second.floods_m3})


def find_worst_harm(outcomes: Outcomes, passive: Outcomes) -> Harm | None:
    return max((harm for storm, outcome in outcomes.items()
                for harm in list_harms(storm, outcome, passive[storm])), default=None)


def list_harms(storm: Storm, outcome: Outcome, passive: Outcome) -> Iterable[Harm]:
    floods_m3 = {node: max(0.0, flood_m3 - passive.floods_m3.get(node, 0.0))
                 for node, flood_m3 in outcome.floods_m3.items()}
    worst_node = max(floods_m3, key=floods_m3.__getitem__, default="")
    for volume_m3, fraction, cause in [
            (sum(floods_m3.values()), MAX_ADDED_FLOOD_FRACTION, f"flooding, most at {worst_node}"),
            (outcome.river_m3 - passive.river_m3, MAX_ADDED_RIVER_FRACTION, "river spill"),
            (outcome.dry_weather_overflow_m3 - passive.dry_weather_overflow_m3, 0, "dry-weather overflow")]:
        if volume_m3 > max(NEGLIGIBLE_M3, fraction * passive.inflow_m3):
            yield Harm(volume_m3, storm, f"adds {volume_m3:,.0f} m3 of {cause}")
    if outcome.violation_count > 0:
        yield Harm(0, storm, "breaks a promise")
