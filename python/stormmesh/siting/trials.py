"""What a worker does: simulate one set of gates on some storms."""
import csv
import functools
import io
import json
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from .. import _core
from ..simulation import Summary

HOUR_S = 3600
DRAIN_S = 12 * HOUR_S  # A storm's run continues this long after its rain.
LEAD_S = HOUR_S // 2  # The controllers start this long before the rain.
WARMUP_H = 4.0
REPEAT_SEED_MASK = 0x5EED << 32  # Keeps the seeds of repeated runs apart from those that users give.


class Gate(NamedTuple):
    pipe: str
    node: str


class Storm(NamedTuple):
    start_s: int
    duration_s: int
    depth_mm: float
    extra_drain_s: int = 0  # The end of `duration_s`, in which no rain falls.


class Outcome(NamedTuple):
    """The result of one storm."""
    summary: Summary  # The parts of summary.json that are scored or judged.
    peak_depths_m: list[float]  # By node; only for the city without control.
    idle_pipes: Sequence[str] = ()  # Those whose new gate never moved.

    def get_volume_m3(self, name: str) -> float:
        """`name` is a key under "water" or "control", without its unit."""
        table = "water" if f"{name}_ml" in self.summary["water"] else "control"
        return float(self.summary[table][f"{name}_ml"]) / 1e6

    def count_violations(self) -> int:
        return int(self.summary["violation_count"])


# Sorted. None stands for today's city under `passive`, and no gates for today's city under `mesh`.
GateSet = tuple[Gate, ...] | None
# With the index of its seed. 0 stands for the study's own.
Run = tuple[GateSet, int]


@dataclass(frozen=True)
class Study:
    """Identifies the city, for any machine that has its files at the same path."""
    scenario: str
    seed: int | None
    duration_h: float | None
    treatment: tuple[str, ...]
    input_checksum: int = 0

    def load_city(self, sites_csv: str | None = None) -> _core.City:
        return _core.City(self.scenario, self.seed, self.duration_h, self.treatment, sites_csv)


def split_storms(city: _core.City) -> list[Storm]:
    """Returns the storms of the run, or the whole run as one if its gauges show none."""
    storms = []
    for rain_start_s, rain_end_s, depth_mm in city.list_storms():
        start_s = max(0, int(rain_start_s) // 60 * 60 - LEAD_S)
        storms.append(Storm(start_s, int(min(rain_end_s + DRAIN_S, city.duration_s)) - start_s, depth_mm))
    return storms or [Storm(0, int(city.duration_s), 0)]


def find_record_s(city: _core.City, record_h: float | None) -> int:
    """The time on which plans are confirmed: the run, and by default all later rain too."""
    rain_end_s = city.find_rain_end_s()
    default_s = rain_end_s + DRAIN_S if rain_end_s > city.duration_s else 0
    return int(max(city.duration_s, default_s if record_h is None else record_h * HOUR_S))


def add_gates(sites_csv: str, gates: tuple[Gate, ...]) -> str:
    """Returns `sites_csv` with a site for each of `gates`. A new site has the default safety limit."""
    rows = {row[0]: row for row in csv.reader(io.StringIO(sites_csv))}
    for pipe, node in gates:
        row = rows.setdefault(node, [node, ""])
        row[1] = " ".join([row[1], f'"{pipe}"' if " " in pipe else pipe]).strip()
    text = io.StringIO()
    csv.writer(text, lineterminator="\n").writerows(rows.values())
    return text.getvalue()


def require_unchanged_inputs(study: Study, city: _core.City) -> _core.City:
    if city.compute_input_checksum() != study.input_checksum:
        raise _core.InputError(
            f"{study.scenario}: a worker's copy of this file, or of one that it names, "
            "differs from the one that the search started with")
    return city


@functools.lru_cache(maxsize=3)
def prepare_city(study: Study, gates: GateSet, thread_count: int = 1, seed_index: int = 0) -> _core.City:
    """Another seed has its own commissioning, since a new site also shifts the draws of the radio links."""
    if gates is None:
        return require_unchanged_inputs(study, study.load_city())
    seed = (study.seed or 0) ^ REPEAT_SEED_MASK ^ seed_index if seed_index else study.seed
    city = replace(study, seed=seed).load_city(add_gates(prepare_city(study, None).format_sites_csv(), gates))
    require_unchanged_inputs(study, city).commission(thread_count)
    return city


def simulate_storms(study: Study, gates: GateSet, storms: list[Storm],
                    thread_count: int = 1, seed_index: int = 0) -> list[Outcome]:
    outcomes = []
    for storm in storms:
        city = prepare_city(study, gates, thread_count, seed_index).cut_time_window(
            storm.start_s, storm.duration_s - storm.extra_drain_s, min(WARMUP_H, storm.start_s / HOUR_S))
        if storm.extra_drain_s:
            city = city.extend_without_rain(storm.extra_drain_s)
        simulation = _core.Simulation(city, "passive" if gates is None else "mesh", thread_count=thread_count)
        summary = json.loads(simulation.finish())
        del summary["water"]["outfalls_ml"]
        violation_count = sum(promise["violation_count"] for promise in summary["promises"].values())
        moved_names = set(simulation.list_moved_actuators())
        outcomes.append(Outcome(
            {"water": summary["water"], "storms": summary["storms"], "control": summary["control"],
             "run": {"policy": summary["run"]["policy"]}, "violation_count": violation_count},
            [round(depth_m, 3) for _, depth_m, _ in simulation.list_node_results()] if gates is None else [],
            [gate.pipe for gate in gates or () if gate.pipe not in moved_names]))
    return outcomes
