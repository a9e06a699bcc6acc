"""Reads a scenario and its sites.csv as the documentation describes them. Names are in upper case."""

import csv
import math
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from swmm_model import Link, Model

DEFAULT_LIMITS = {"pump_starts_per_hour": 6, "pump_min_run_s": 120, "pump_min_rest_s": 60,
                  "gate_stroke_s": 120}
DEFAULT_NOISE_M = 0.01
DEFAULT_TIP_MM = 0.2
DEFAULT_HOP_DELAY_S = 5
SENSOR_FAULTS = {"sensor_stuck", "sensor_zero", "sensor_drift", "sensor_spike"}
DISK_FAULTS = {"disk_loss", "disk_rollback", "log_bit_flip"}
STOP_FAULTS = {"crash", "power_loss", "pause", "disk_loss", "disk_rollback"}
PLANT_FAULTS = {"plant_pause", "plant_crash"}


@dataclass(frozen=True)
class Site:
    name: str
    actuators: list[Link]
    max_depth_m: float


@dataclass
class Fault:
    """A fault at `site_count` sites.

    A `fraction` fault does not name its sites, so `sites` starts empty and takes the first `site_count`
    sites that need the fault as an explanation. `known_sites` are those that the scenario alone identifies.
    """

    kind: str
    start_ms: float
    end_ms: float
    site_count: int
    sites: set[str] = field(default_factory=set)
    known_sites: frozenset[str] = frozenset()


class Scenario:
    def __init__(self, path: Path) -> None:
        document = tomllib.loads(path.read_text("utf-8-sig"))
        network = document["network"]
        self.model = Model(path.parent / network["model"])
        with open(path.parent / network["sites"], encoding="utf-8-sig", newline="") as file:
            sites = [Site(row["node"].upper(),
                          [self.model.links[name] for name in row["actuators"].upper().split()],
                          float(row["max_depth_m"])) for row in csv.DictReader(file)]
        self.sites = {site.name: site for site in sites}
        self.treatment_outfalls = {name.upper() for name in network.get("treatment", self.model.outfalls)}
        other_outfalls = {name.upper() for name in network.get("other_outfalls", [])}
        overflows = {name.upper() for name in network.get("overflows", [])}
        self.river_outfalls = self.model.outfalls - self.treatment_outfalls - other_outfalls | overflows
        self.noise_m: float = document.get("sensors", {}).get("noise_m", DEFAULT_NOISE_M)
        self.tip_mm: float = document.get("sensors", {}).get("rain_tip_mm", DEFAULT_TIP_MM)
        hop_delay_s = document.get("radio", {}).get("hop_delay_s", DEFAULT_HOP_DELAY_S)
        self.max_hop_delay_s: float = max(hop_delay_s) if isinstance(hop_delay_s, list) else hop_delay_s
        limits = document.get("limits", {})
        self.limits = DEFAULT_LIMITS | {key: limits[key] for key in DEFAULT_LIMITS if key in limits}
        self.asset_limits = {key.upper(): limits[key] for key in limits if key not in DEFAULT_LIMITS}
        self.max_response_time_s = max((self.get_response_time_s(link) for site in sites
                                        for link in site.actuators), default=0)
        # Disks lost outside the scenario, at unknown times.
        self.disk_replacement = Fault("disk_loss", 0, math.inf, 0)
        self.faults = []
        for table in document.get("fault", []):
            names = {name.upper() for name in table.get("sites", [])}
            if table.get("fraction") == 1:
                names = set(self.sites)
            self.faults.append(Fault(table["kind"], 1000 * table["start_s"],
                                     1000 * (table["start_s"] + table.get("duration_s", 0)),
                                     len(names) or math.ceil(table.get("fraction", 0) * len(sites)), names,
                                     frozenset(names)))

    def get_limit(self, link: Link, key: str) -> float:
        return float(self.asset_limits.get(link.name, {}).get(key, self.limits[key]))

    def get_response_time_s(self, link: Link) -> float:
        """Returns a pump's minimum run or a gate's stroke."""
        if link.section == "PUMPS":
            return self.get_limit(link, "pump_min_run_s")
        model_stroke_s = 3600 * link.get_number(7) if link.section == "ORIFICES" else 0
        if model_stroke_s and "gate_stroke_s" not in self.asset_limits.get(link.name, {}):
            return model_stroke_s
        return self.get_limit(link, "gate_stroke_s")

    def attribute_to_fault(self, kinds: set[str], site: str, start_ms: float, end_ms: float) -> bool:
        """Returns whether a fault of `kinds` that overlaps the interval can have affected `site`."""
        faults = [fault for fault in [*self.faults, self.disk_replacement]
                  if fault.kind in kinds and fault.start_ms <= end_ms and start_ms <= fault.end_ms]
        if any(site in fault.sites for fault in faults):
            return True
        for fault in faults:
            if len(fault.sites) < fault.site_count:
                fault.sites.add(site)
                return True
        return False
