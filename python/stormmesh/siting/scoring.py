"""Judges outcomes against those of today's city under `passive`, by the definitions of docs/comparison.md."""
from collections import defaultdict

from .trials import Outcome, Storm

# As fractions of the inflow.
MAX_ADDED_RIVER_FRACTION = 0.005
MAX_ADDED_FLOOD_FRACTION = 0.0001
NEGLIGIBLE_M3 = 1.0

Outcomes = dict[Storm, Outcome]


def compute_spill_m3(outcomes: Outcomes, passive: Outcomes) -> float:
    """Weighted river spill, flooding, and water that is left in storage above `passive`."""
    return sum(outcome.weighted_river_m3 + sum(outcome.floods_m3.values())
               + max(0.0, outcome.final_storage_m3 - passive[storm].final_storage_m3)
               for storm, outcome in outcomes.items())


def sum_floods_m3(outcomes: Outcomes) -> dict[str, float]:
    floods_m3: dict[str, float] = defaultdict(float)
    for outcome in outcomes.values():
        for node, flood_m3 in outcome.floods_m3.items():
            floods_m3[node] += flood_m3
    return floods_m3


def find_harm(outcomes: Outcomes, *baselines: Outcomes, dry_inflow_m3: float = 0) -> str | None:
    """Says how `outcomes`, taken as one run, are worse than every one of `baselines` in the same storms.

    `dry_inflow_m3` is what enters that run between its storms.
    """
    baselines = tuple({storm: baseline[storm] for storm in outcomes} for baseline in baselines)

    def compute_excess_m3(field: str) -> float:
        own_m3, *others_m3 = (sum(getattr(outcome, field) for outcome in source.values())
                              for source in (outcomes, *baselines))
        return float(own_m3 - max(others_m3))

    baseline_floods_m3 = list(map(sum_floods_m3, baselines))
    floods_m3 = {node: max(0.0, flood_m3 - max(floods[node] for floods in baseline_floods_m3))
                 for node, flood_m3 in sum_floods_m3(outcomes).items()}
    worst_node = max(floods_m3, key=floods_m3.__getitem__, default="")
    inflow_m3 = dry_inflow_m3 + sum(outcome.inflow_m3 for outcome in baselines[0].values())
    for volume_m3, fraction, cause in [
            (sum(floods_m3.values()), MAX_ADDED_FLOOD_FRACTION, f"flooding, most at {worst_node}"),
            (compute_excess_m3("river_m3"), MAX_ADDED_RIVER_FRACTION, "river spill"),
            (compute_excess_m3("dry_weather_overflow_m3"), 0, "dry-weather overflow")]:
        if volume_m3 > max(NEGLIGIBLE_M3, fraction * inflow_m3):
            return f"adds {volume_m3:,.0f} m3 of {cause}"
    return None
