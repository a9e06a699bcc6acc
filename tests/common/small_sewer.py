"""Builds a small sewer part by part, runs it, and reads the results."""
import csv
import json
import os
import sqlite3
import subprocess
from collections.abc import Iterable, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# The minute from which a row holds, and mm/h by gauge. The key "*" stands for every other gauge.
RainRow = tuple[int, Mapping[str, float]]
ALL_STORAGE = "[control]\ndesign_storm_mm_per_h = 0\n"
MODEL_HEADER = """[OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
START_DATE 06/01/2026
END_DATE 06/03/2026
END_TIME 00:00:00
WET_STEP 00:01:00
ROUTING_STEP 0:00:02
SURCHARGE_METHOD SLOT
[TIMESERIES]
NoRain 0:00 0
"""


def write_csv(path: Path, rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows(rows)


def format_fault(kind: str, start_s: int, duration_s: int, sites: list[str]) -> str:
    return (f'[[fault]]\nkind = "{kind}"\nstart_s = {start_s}\nduration_s = {duration_s}\n'
            f"sites = {json.dumps(sites)}\n")


@dataclass
class Sewer:
    """Starts as the site `Inlet`, with a pipe to treatment and a weir to the river at 2.2 m."""
    treatment_m3s: float = 0.15
    sections: dict[str, list[str]] = field(default_factory=dict)
    sites: list[Sequence[object]] = field(default_factory=list)
    gauges: list[str] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.add_tank("Inlet", 10, 5, 100)
        self.add_outfall("Plant", 9)
        self.add_outfall("River", 9)
        self.add_conduit("Works", "Inlet", "Plant", 50, 0.7 if self.treatment_m3s < 0.5 else 1,
                         max_flow_m3s=self.treatment_m3s)
        self.add_weir("Overflow", "Inlet", "River", 2.2, 8)
        self.sites.append(["Inlet", "", 3.2, "true", ""])

    def add_row(self, section: str, *values: object) -> None:
        self.sections.setdefault(section, []).append(" ".join(map(str, values)))

    def add_junction(self, name: str, invert_m: float, depth_m: float) -> None:
        self.add_row("JUNCTIONS", name, invert_m, depth_m)

    def add_tank(self, name: str, invert_m: float, depth_m: float, area_m2: float,
                 initial_depth_m: float = 0) -> None:
        self.add_row("STORAGE", name, invert_m, depth_m, initial_depth_m, "FUNCTIONAL", 0, 0, area_m2)

    def add_outfall(self, name: str, invert_m: float) -> None:
        self.add_row("OUTFALLS", name, invert_m, "FREE")

    def add_conduit(self, name: str, from_node: str, to_node: str, length_m: float, diameter_m: float,
                    outlet_offset_m: float = 0, max_flow_m3s: float = 0) -> None:
        self.add_row("CONDUITS", name, from_node, to_node, length_m, 0.013, 0, outlet_offset_m, 0,
                     max_flow_m3s)
        self.add_row("XSECTIONS", name, "CIRCULAR", diameter_m, 0, 0, 0)

    def add_gate(self, name: str, from_node: str, to_node: str, height_m: float, width_m: float,
                 offset_m: float = 0) -> None:
        self.add_row("ORIFICES", name, from_node, to_node, "SIDE", offset_m, 0.65, "NO", 0)
        self.add_row("XSECTIONS", name, "RECT_CLOSED", height_m, width_m, 0, 0)

    def add_weir(self, name: str, from_node: str, to_node: str, crest_m: float, width_m: float) -> None:
        self.add_row("WEIRS", name, from_node, to_node, "TRANSVERSE", crest_m, 1.84)
        self.add_row("XSECTIONS", name, "RECT_OPEN", 1, width_m, 0, 0)

    def add_catchment(self, node: str, area_ha: float, gauge: str = "RG", dry_flow_m3s: float = 0) -> None:
        if gauge not in self.gauges:
            self.gauges.append(gauge)
            self.add_row("RAINGAGES", gauge, "INTENSITY", "0:01", 1, "TIMESERIES", "NoRain")
        name = f"C_{node}"
        self.add_row("SUBCATCHMENTS", name, gauge, node, area_ha, 100, round(70 * area_ha), 1, 0)
        self.add_row("SUBAREAS", name, 0.015, 0.2, 1, 5, 25, "OUTLET")
        if dry_flow_m3s:
            self.add_row("DWF", node, "FLOW", dry_flow_m3s)

    def add_site(self, node: str, max_depth_m: float, actuators: str = "", rain_gauge: str = "") -> None:
        self.sites.append([node, actuators, max_depth_m, "false", rain_gauge])

    def add_gated_tank(self, name: str, outlet_node: str, area_m2: float, catchment_ha: float,
                       invert_m: float = 13.5, gate_m: float = 0.4, has_gauge: bool = False,
                       initial_depth_m: float = 0) -> None:
        """Adds a site with a tank 4 m deep, a limit of 3.5 m, one gate and its own catchment."""
        self.add_tank(name, invert_m, 4, area_m2, initial_depth_m)
        self.add_junction(f"{name}Out", invert_m - 0.5, 4.5)
        self.add_gate(f"{name}Gate", name, f"{name}Out", gate_m, gate_m)
        self.add_conduit(f"{name}Sewer", f"{name}Out", outlet_node, 60, 2 * gate_m + 0.1, outlet_offset_m=0.3)
        self.add_catchment(name, catchment_ha, dry_flow_m3s=0.003)
        self.add_site(name, 3.5, f"{name}Gate", "RG" if has_gauge else "")

    def write_scenario(self, directory: Path, rain: Sequence[RainRow], duration_h: float,
                       extra_toml: str = "", seed: int = 1) -> Path:
        """`extra_toml` continues the table [storm]."""
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "city.inp").write_text(MODEL_HEADER + "".join(
            "\n".join([f"[{section}]", *rows, ""]) for section, rows in self.sections.items()))
        write_csv(directory / "sites.csv",
                  [["node", "actuators", "max_depth_m", "gateway", "rain_gauge"], *self.sites])
        write_csv(directory / "rain.csv", [["minute", *self.gauges], *(
            [minute, *(rates.get(gauge, rates.get("*", 0)) for gauge in self.gauges)]
            for minute, rates in rain)])
        path = directory / "scenario.toml"
        path.write_text(
            f'seed = {seed}\n[network]\nmodel = "city.inp"\nsites = "sites.csv"\ntreatment = ["Plant"]\n'
            f'[storm]\nrain = "rain.csv"\nduration_h = {duration_h}\nrain_hold_s = 864000\n{extra_toml}\n')
        return path


class Run:
    """One finished run of a scenario, with its trace."""

    def __init__(self, scenario: Path, policy: str = "mesh") -> None:
        self.directory = scenario.parent / policy
        result = subprocess.run(
            [os.environ["STORMMESH_PROGRAM"], "run", scenario, "--out", self.directory, "--policy", policy,
             "--threads", "1", "--quiet", "--trace", "--force"], capture_output=True, text=True)
        assert result.returncode in (0, 1), result.stderr
        self.summary: dict[str, Any] = json.loads((self.directory / "summary.json").read_text())
        self.flood_m3: float = self.summary["water"]["flood_ml"] / 1e6
        self.river_spill_m3: float = self.summary["water"]["river_spill_ml"] / 1e6
        self.violations: list[str] = [
            example for promise in self.summary["promises"].values() for example in promise["examples"]]

    def read_trace(self, name: str) -> list[dict[str, str]]:
        with (self.directory / "trace" / f"{name}.csv").open(newline="") as file:
            return list(csv.DictReader(file))

    def list_depths_m(self, site: str, start_s: float = 0, end_s: float = float("inf")) -> list[float]:
        """The true depth at `start_s`, and each change of over 5% of the site's limit until `end_s`."""
        depths_m = [0.0]
        for row in self.read_trace("depths"):
            if row["site"] == site and (time_s := int(row["time_ms"]) / 1000) <= end_s:
                depths_m = [*(depths_m if time_s > start_s else []), float(row["depth_m"])]
        return depths_m

    def find_last_reason(self, site: str, kind: str, time_s: float) -> str | None:
        """The reason of the site's last record of `kind` up to `time_s`."""
        with closing(sqlite3.connect(self.directory / "historian.sqlite")) as connection:
            row = connection.execute(
                "SELECT reason FROM records WHERE site = ? AND kind = ? AND time_ms <= ? "
                "ORDER BY epoch DESC, sequence DESC", (site, kind, 1000 * time_s)).fetchone()
        return str(row[0]) if row else None

    def get_storage_class(self, site: str) -> str:
        sites = json.loads((self.directory / "storage.json").read_text())["sites"]
        return next(str(entry["storage_class"]) for entry in sites if entry["site"] == site)
