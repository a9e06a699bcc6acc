"""The no-harm criterion of docs/evaluation.md."""
from dataclasses import dataclass
from typing import Any

from .results import ML_PER_M3, RunResult

RIVER_SPILL_FRACTION = 0.005  # These three are fractions of the inflow.
FLOOD_FRACTION = 0.0001
STORAGE_FRACTION = 0.02
MIN_FLOOD_TOLERANCE_M3 = 1
DEFAULT_PUMP_STARTS_PER_HOUR = 6
MAX_GATE_REVERSALS_PER_HOUR = 12
MAX_GATE_DUTY_FRACTION = 0.25


@dataclass(frozen=True)
class Check:
    """A measured value and the limit that it must not exceed."""
    name: str
    value: float
    limit: float
    detail: str = ""


def select_failures(checks: list[Check]) -> list[Check]:
    """A value that was not measured (NaN) fails."""
    return [check for check in checks if not check.value <= check.limit]


def check_flooding(run: RunResult, passive: RunResult) -> Check:
    limit_m3 = max(FLOOD_FRACTION * passive.get_volume_m3("inflow"), MIN_FLOOD_TOLERANCE_M3)
    if run.node_floods_m3 is None or passive.node_floods_m3 is None:
        return Check("flooding", run.get_volume_m3("flood") - passive.get_volume_m3("flood"), limit_m3,
                     "net total: no nodes.csv")
    added_m3 = {node: max(0, flood_m3 - passive.node_floods_m3.get(node, 0))
                for node, flood_m3 in run.node_floods_m3.items()}
    return Check("flooding", sum(added_m3.values()), limit_m3,
                 max(added_m3, key=added_m3.__getitem__, default=""))


def check_storage(run: RunResult, passive: RunResult) -> Check:
    return Check("storage", run.get_volume_m3("final_storage") - passive.get_volume_m3("final_storage"),
                 STORAGE_FRACTION * passive.get_volume_m3("inflow"))


def check_wear(run: RunResult, passive: RunResult, scenario: dict[str, Any]) -> list[Check]:
    """Where the model's own operation exceeds a limit, that level of wear is the limit."""
    limits = scenario.get("limits", {})
    start_limits = [limits.get("pump_starts_per_hour", DEFAULT_PUMP_STARTS_PER_HOUR)]
    start_limits += [
        asset.get("pump_starts_per_hour", 0) for asset in limits.values() if isinstance(asset, dict)
    ]
    return [Check(name, run.get_control_metric(metric), max(limit, passive.get_control_metric(metric)))
            for name, metric, limit in (
                ("pump-starts", "max_pump_starts_per_hour", max(start_limits)),
                ("gate-reversals", "max_gate_reversals_per_hour", MAX_GATE_REVERSALS_PER_HOUR),
                ("gate-duty", "max_gate_duty_fraction", MAX_GATE_DUTY_FRACTION))]


def find_harms(run: RunResult, passive: RunResult, scenario: dict[str, Any]) -> list[Check]:
    """Returns the checks that `run` fails against `passive`. Both ran `scenario`, a parsed scenario file."""
    dry_overflow_ml = [result.get_control_metric("dry_weather_overflow_ml") for result in (run, passive)]
    checks = [
        Check("river-spill", run.get_volume_m3("river_spill") - passive.get_volume_m3("river_spill"),
              RIVER_SPILL_FRACTION * passive.get_volume_m3("inflow")),
        check_flooding(run, passive),
        *check_wear(run, passive, scenario),
    ]
    # A model without rain gauges has no dry weather to measure.
    if passive.summary["control"]["dry_weather_overflow_ml"] is not None:
        checks.append(Check("dry-overflow", (dry_overflow_ml[0] - dry_overflow_ml[1]) / ML_PER_M3, 0))
    if run.summary["run"]["policy"] == "mesh":
        checks.append(check_storage(run, passive))
    return select_failures(checks)
