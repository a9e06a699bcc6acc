"""Formats the results of a sweep."""
import csv
import math
from collections import Counter, defaultdict
from pathlib import Path

from .cases import PERFECT_RADIO, REFERENCE_PREFIX, REVERSED, CaseResult, Outcome
from .harm import Check, select_failures

JUDGED_POLICIES = ("mesh", "local")
PERFECT_RADIO_SPILL_FRACTION = 0.03
PERFECT_RADIO_INFLOW_FRACTION = 0.001
REVERSED_SPILL_FRACTION = 0.02


def format_number(value: float) -> str:
    return "-" if math.isnan(value) else f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_table(rows: list[list[str]]) -> str:
    """Aligns the first and last columns left, and the others right."""
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "\n".join(
        "  ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:-1], widths[1:]), row[-1]]).rstrip()
        for row in rows)


def list_columns(results: list[CaseResult]) -> list[str]:
    return list(dict.fromkeys(column for result in results for column in result.outcomes))


def group_results(results: list[CaseResult]) -> dict[str, list[CaseResult]]:
    groups = defaultdict(list)
    for result in results:
        if result.outcomes:
            groups[result.case.group].append(result)
    return groups


def sum_spill_m3(results: list[CaseResult], column: str) -> float:
    """Returns NaN unless every result has `column`."""
    return sum(result.outcomes[column].compute_spill_m3() if column in result.outcomes else math.nan
               for result in results)


def find_group_failures(results: list[CaseResult]) -> list[Check]:
    """Compares the total spill of `mesh` with that of the other columns that ran."""
    mesh_m3, perfect_m3 = sum_spill_m3(results, "mesh"), sum_spill_m3(results, PERFECT_RADIO)
    inflow_m3 = sum(result.outcomes["passive"].run.get_volume_m3("inflow") for result in results)
    checks = [Check(f"loss-to-{column}", mesh_m3 - sum_spill_m3(results, column), 0)
              for column in ("equal-filling", REFERENCE_PREFIX + "equal-filling")]
    checks.append(
        Check(f"loss-to-{PERFECT_RADIO}", mesh_m3 - perfect_m3,
              max(PERFECT_RADIO_SPILL_FRACTION * perfect_m3, PERFECT_RADIO_INFLOW_FRACTION * inflow_m3)))
    reversed_passives = [
        result.outcomes[REVERSED].passive for result in results if REVERSED in result.outcomes
    ]
    passive_change_m3 = sum(run.compute_spill_m3(run)
                            for run in reversed_passives) - sum_spill_m3(results, "passive")
    checks.append(Check("change-when-reversed", abs(sum_spill_m3(results, REVERSED) - mesh_m3),
                        abs(passive_change_m3) + REVERSED_SPILL_FRACTION * mesh_m3))
    return select_failures([check for check in checks if not math.isnan(check.value)])


def list_failures(results: list[CaseResult]) -> list[tuple[str, Check, CaseResult]]:
    return [(policy, check, result) for result in results for policy, outcome in result.outcomes.items()
            if policy in JUDGED_POLICIES for check in outcome.harms + outcome.other_failures]


def has_failures(results: list[CaseResult]) -> bool:
    return bool(list_failures(results) or any(result.errors for result in results)
                or any(map(find_group_failures, group_results(results).values())))


def describe_fault_costs(members: list[CaseResult]) -> list[str]:
    """Compares the spill of variants with that of the same scenarios without their faults."""
    fault_free_m3 = {policy: sum(member.outcomes[policy].fault_free_spill_m3 for member in members)
                     for policy in JUDGED_POLICIES if all(policy in member.outcomes for member in members)}
    return [f"{policy}{sum_spill_m3(members, policy) / spill_m3 - 1:+.1%}"
            for policy, spill_m3 in fault_free_m3.items() if spill_m3 > 0]


def format_spill_table(results: list[CaseResult], has_storm_rows: bool) -> str:
    columns = list_columns(results)

    def format_row(name: str, members: list[CaseResult], group_failures: list[Check]) -> list[str]:
        counts = Counter(f"{policy}:{check.name}" for policy, check, _ in list_failures(members))
        notes = [f"{key}*{count}" for key, count in sorted(counts.items())]
        notes += [f"{check.name}={check.value:.0f}" for check in group_failures]
        notes += describe_fault_costs(members)
        spills = [format_number(round(sum_spill_m3(members, column), 0)) for column in columns]
        return [name, str(len(members)), *spills, " ".join(notes)]

    rows = [["spill, m3", "storms", *columns, "failed checks"]]
    for group, members in group_results(results).items():
        if has_storm_rows and len(members) > 1:
            rows += [format_row("  " + member.case.name, [member], []) for member in members]
        rows.append(format_row(group, members, find_group_failures(members)))
    complete = [result for result in select_storms(results) if len(result.outcomes) == len(columns)]
    return format_table([*rows, [*format_row("total", complete, [])[:-1], ""]])


def select_storms(results: list[CaseResult]) -> list[CaseResult]:
    """Omits the dry and fault variants."""
    return [result for result in results if not result.case.is_variant]


def compute_metrics(result: CaseResult, outcome: Outcome) -> dict[str, float]:
    get_metric = outcome.run.get_control_metric
    clean_outfalls = result.case.city.treatment + result.case.scenario.tables["network"].get(
        "other_outfalls", [])
    return {
        "spill_m3": outcome.compute_spill_m3(),
        "flood_m3": outcome.run.get_volume_m3("flood"),
        "events": outcome.run.count_spill_events({name.upper() for name in clean_outfalls}),
        "spills_12_24": outcome.run.spill_count,
        "harmed": bool(outcome.harms),
        "violations": sum(outcome.run.get_violation_counts().values()),
        "trips": get_metric("hardware_trip_count"),
        "over_limit_h": get_metric("over_limit_site_s") / 3600,
        "pump_starts": get_metric("pump_start_count"),
        "gate_moves": get_metric("gate_move_count"),
        "gate_days": get_metric("gate_count") * outcome.run.summary["run"]["simulated_s"] / 86400,
        "drain_h": get_metric("drain_down_s") / 3600,
        "drain_delay_h": math.nan if outcome.run.drain_delay_s is None else outcome.run.drain_delay_s / 3600,
        "wall_s": outcome.run.summary["run"]["wall_s"],
    }


def format_metric_table(results: list[CaseResult]) -> str:
    rows = []
    for column in list_columns(results):
        members = [result for result in results if column in result.outcomes]
        metrics = [compute_metrics(result, result.outcomes[column]) for result in members]
        totals: dict[str, float] = {name: sum(row[name] for row in metrics) for name in metrics[0]}
        totals["moves/gate/day"] = totals.pop("gate_moves") / (totals.pop("gate_days") or math.nan)
        for name, key in (("max_airtime", "peak_airtime_fraction"), ("max_p99_age_s", "news_age_p99_s")):
            totals[name] = max(result.outcomes[column].run.summary["radio"][key] or 0 for result in members)
        rows.append([column, *map(format_number, totals.values()), ""])
    return format_table([["sums over storms", *totals, ""], *rows]) if rows else ""


def format_worst_cases(results: list[CaseResult], count_per_check: int) -> str:
    failures = defaultdict(list)
    for policy, check, result in list_failures(results):
        failures[policy, check.name].append((check, result))
    lines = []
    for (policy, name), members in sorted(failures.items()):
        members.sort(key=lambda member: -member[0].value / (member[0].limit or 1))
        lines.append(f"{policy}:{name} fails in {len(members)}")
        for check, result in members[:count_per_check]:
            lines.append(f"  {result.case.name}: {format_number(check.value)} > {format_number(check.limit)} "
                         f"{check.detail}\n      {result.outcomes[policy].command}")
    lines += [f"error: {result.case.name}: {error}" for result in results for error in result.errors]
    return "\n".join(lines)


def format_report(results: list[CaseResult], has_storm_rows: bool, count_per_check: int) -> str:
    storms = select_storms(results)
    cities = {id(result.case.city): result.case.city for result in storms}.values()
    harm_counts = Counter(policy for result in results for policy, outcome in result.outcomes.items()
                          if outcome.harms)
    harms = ", ".join(f"{harm_counts[policy]} under {policy}" for policy in JUDGED_POLICIES
                      if policy in list_columns(results))
    status = "FAIL" if has_failures(results) else "PASS"
    verdict = (f"{status}: {len(results)} cases; harmed: {harms or 'not judged'}; "
               f"{sum(city.undriven_actuator_count for city in cities)} of "
               f"{sum(len(city.list_actuators()) for city in cities)} actuators left to the model")
    return "\n\n".join(
        filter(None, [
            format_worst_cases(results, count_per_check),
            format_spill_table(results, has_storm_rows),
            format_metric_table(storms), verdict
        ]))


def write_csv(results: list[CaseResult], path: Path) -> None:
    rows = [{"group": result.case.group, "case": result.case.name, "column": column,
             "inflow_m3": outcome.run.get_volume_m3("inflow"), **compute_metrics(result, outcome),
             "failed_checks": " ".join(check.name for check in outcome.harms + outcome.other_failures),
             "command": outcome.command} for result in results for column, outcome in result.outcomes.items()]
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0] if rows else [])
        writer.writeheader()
        writer.writerows(rows)
