"""The result of a search as data, tables and scenarios."""
import csv
import io
import json
import os
import tomllib
from collections.abc import Collection
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from .. import _core
from .gains import Gain
from .scoring import Outcomes, compute_spill_m3
from .search import Plan, Search
from .trials import HOUR_S, Storm, Study

FORMAT_VERSION = 2
Row = dict[str, Any]


def describe_savings(outcomes: Outcomes, passive: Outcomes, storms: Collection[Storm]) -> Row:
    def add_up(source: Outcomes) -> tuple[float, float, int]:
        return (compute_spill_m3({storm: source[storm] for storm in storms}, passive),
                sum(source[storm].get_volume_m3("river_spill") for storm in storms),
                sum(source[storm].summary["control"]["spill_event_count"] for storm in storms))

    row: Row = {"storm_count": len(storms)}
    for name, before, after in zip(("spill_m3", "river_m3", "event_count"), add_up(passive),
                                   add_up(outcomes)):
        row |= {f"passive_{name}": round(before, 1), f"saved_{name}": round(before - after, 1)}
    return row


def describe_gain(gain: Gain) -> Row:
    return {"saved_m3": round(gain.saved_m3, 1), "standard_error_m3": round(gain.standard_error_m3, 1),
            "seed_count": gain.seed_count}


def describe_search(city: _core.City, search: Search, plans: list[Plan]) -> Row:
    """Returns the contents of siting.json."""
    def describe_plan(plan: Plan) -> Row:
        unseen = [storm for storm in search.storms if storm not in search.search_storms]
        confirmation = search.confirm_gates(tuple(sorted(plan.gates)))
        verdict, record = confirmation.verdict, search.record
        return {
            "requested_gate_count": plan.requested_count,
            "gates": [gate._asdict() | describe_gain(plan.gains[gate]) for gate in plan.gates],
            "harm": confirmation.storm_harm if verdict["status"] == "none" else verdict["text"],
            "verdict": verdict,
            "violation_count": sum(outcome.count_violations()
                                   for outcome in (*plan.outcomes.values(), confirmation.outcome)),
            "whole_record": describe_savings({record: confirmation.outcome}, {record: confirmation.passive},
                                             [record]),
            "all_storms": describe_savings(plan.outcomes, search.passive, search.storms),
            "unseen_storms": describe_savings(plan.outcomes, search.passive, unseen)
        }

    candidates: list[Row] = [{
        **gate._asdict(),
        "first_plan": next((plan.requested_count for plan in plans if gate in plan.gates), None),
        "free_volume_m3": round(search.free_volumes_m3[gate], 1),
        **describe_gain(effect.gain),
        "harm": effect.harm
    } for gate, effect in search.effects.items()]
    candidates.sort(key=lambda row: (row["first_plan"] or float("inf"), -row["saved_m3"]))
    storms = [{
        "start_utc": f"{datetime.fromtimestamp(city.start_unix_s + storm.start_s, timezone.utc):%FT%TZ}",
        "duration_h": round(storm.duration_s / 3600, 2),
        "rain_mm": round(storm.depth_mm, 1),
        "passive_river_m3": round(search.passive[storm].get_volume_m3("river_spill"), 1),
        "is_searched": storm in search.search_storms
    } for storm in search.storms]
    return {"format_version": FORMAT_VERSION, "record_h": round(search.record.duration_s / HOUR_S, 2),
            "scatter_m3": round(search.scatter_m3, 1),
            "plans": [describe_plan(plan) for plan in plans], "candidates": candidates, "storms": storms}


def tabulate_plans(result: Row) -> list[list[str]]:
    """Returns a header and a row for each plan."""
    def format_saving(savings: Row, name: str) -> str:
        saved, passive = savings[f"saved_{name}"], savings[f"passive_{name}"]
        return f"{saved:,.0f} ({saved / passive:.1%})" if passive else "-"

    return [[
        "New gates", "Spill saved, m3", "River spill saved, m3", "Events saved", "In unseen storms, m3",
        "In the whole record, m3", f"Harm in {result['record_h']:,.0f} h"
    ], *([
        f"{len(plan['gates'])} of {plan['requested_gate_count']}",
        *(format_saving(plan["all_storms"], name) for name in ("spill_m3", "river_m3", "event_count")),
        format_saving(plan["unseen_storms"], "spill_m3"), format_saving(plan["whole_record"], "spill_m3"),
        plan["harm"] or "none"
    ] for plan in result["plans"])]


def format_gain(gate: Row) -> str:
    return f"{gate['saved_m3']:,.0f} +- {gate['standard_error_m3']:,.0f} in {gate['seed_count']} seeds"


def describe_scatter(result: Row) -> str:
    return ("The table has one run of each plan. Two runs of the search storms differ by a standard "
            f"deviation of {result['scatter_m3']:,.0f} m3.")


def format_candidates_csv(result: Row) -> str:
    text = io.StringIO()
    writer = csv.writer(text, lineterminator="\n")
    writer.writerow(["pipe", "node", "first_plan", "free_volume_m3", "saved_m3", "standard_error_m3",
                     "seed_count", "harm"])
    for row in result["candidates"]:
        # The apostrophe keeps a spreadsheet from evaluating a name.
        writer.writerow(f"'{cell}" if isinstance(cell, str) and cell[0] in "=+-@" else cell
                        for cell in row.values())
    return text.getvalue()


def format_scenario(study: Study, sites_name: str, output_directory: Path) -> str:
    """Returns the study's scenario with other sites, for a file in `output_directory`."""
    path = Path(study.scenario)
    scenario: Row = ({"network": {"model": path.name}} if path.suffix.lower() == ".inp"
                     else tomllib.loads(path.read_text(encoding="utf-8-sig")))
    network, storm = scenario["network"], scenario.setdefault("storm", {})
    for table, key in ((network, "model"), (network, "commissioning_model"), (network, "node_limits"),
                       (storm, "rain")):
        if key in table:
            table[key] = os.path.relpath((path.parent / table[key].replace("\\", "/")).resolve(),
                                         output_directory.resolve())
    for table, key, value in ((network, "sites", sites_name), (network, "treatment", list(study.treatment)
                                                               or None),
                              (storm, "duration_h", study.duration_h), (scenario, "seed", study.seed)):
        if value is not None:
            table[key] = value
    tables = {name: scenario.pop(name) for name in list(scenario) if isinstance(scenario[name], dict)}
    return "\n".join(format_toml_pairs(scenario) + [
        line for name, table in tables.items() for line in (f"[{name}]", *format_toml_pairs(table), "")])


def format_toml_pairs(table: Row) -> list[str]:
    return [f"{key if key.isascii() and key.isidentifier() else format_toml(key)} = {format_toml(value)}"
            for key, value in table.items()]


def format_toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(format_toml_pairs(value)) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value, ensure_ascii=False)
