"""Derives scenarios: without rain, with one fault, with reversed conduits, and with added gates."""
import csv
import io
import random
from collections.abc import Iterable
from dataclasses import dataclass

from .model_text import ModelText
from .program import CityDescription, Program, list_site_actuators
from .results import read_csv_rows
from .scenarios import Scenario

DRY_DURATION_H = 72
DRY_LEAD_H = 12  # Before the rain of a scenario with a fault.
SENSOR_DRIFT_M_PER_H = 0.04
SENSOR_SPIKE_M = 0.6
ROUGHNESS_FACTORS = (0.9, 1.5)
DRY_FLOW_FACTORS = (1.0, 1.8)
GO_LIVE_DURATION_H = 24
RESTART_S = 12 * 3600
FAULT_KINDS = ("crash", "sensor_drift", "actuator_stuck", "sensor_spike")


@dataclass(frozen=True)
class FaultVariant:
    kind: str
    site: str
    scenario: Scenario
    fault_free_scenario: Scenario  # With the same delay of the rain.


def store_csv(scenario: Scenario, rows: Iterable[Iterable[object]]) -> str:
    text = io.StringIO()
    csv.writer(text, lineterminator="\n").writerows(rows)
    return scenario.store_input(".csv", text.getvalue().encode(errors="surrogateescape"))


def remove_rain(scenario: Scenario, duration_h: float = DRY_DURATION_H) -> Scenario:
    gauges = ModelText(scenario.get_model_path()).list_names("RAINGAGES")
    storm: dict[str, object] = {"duration_h": duration_h}
    if gauges:
        storm["rain"] = store_csv(scenario, [["minute", *gauges], [0] * (1 + len(gauges))])
    return scenario.derive_variant(storm=storm)


def misstate_model(scenario: Scenario) -> Scenario:
    """Commissions on the scenario's model, and runs a sewer with other roughness and dry-weather flow."""
    model = ModelText(scenario.get_model_path())
    model.scale_column("CONDUITS", 4, ROUGHNESS_FACTORS, "roughness")
    model.scale_column("DWF", 2, DRY_FLOW_FACTORS, "dry flow")
    return scenario.derive_variant(network={"commissioning_model": str(scenario.get_model_path()),
                                            "model": scenario.store_input(".inp", model.encode_text())})


def list_go_live_variants(scenario: Scenario) -> dict[str, Scenario]:
    """Dry weather on sewers that differ from their model. Every program restarts once, as on `apply`."""
    dry = remove_rain(scenario, GO_LIVE_DURATION_H).derive_variant(
        storm={"warmup_h": 6}, fault=[{"kind": "crash", "start_s": RESTART_S, "fraction": 1.0}])
    variants = {"exact": dry, "rough": misstate_model(dry)}
    variants["high"] = dry.derive_variant(sensors={"offset_m": [0.2, 0.2]})
    variants["low"] = dry.derive_variant(sensors={"offset_m": [-0.05, 0.05]})
    variants["rough+scattered"] = variants["rough"].derive_variant(sensors={"offset_m": [0.0, 0.25]})
    return variants


def use_shadow_mode(scenario: Scenario, city: CityDescription) -> Scenario:
    rows = [site | {"mode": "shadow"} for site in city.sites]
    return scenario.derive_variant(
        network={"sites": store_csv(scenario, [rows[0].keys(), *(row.values() for row in rows)])})


def use_perfect_radio(scenario: Scenario) -> Scenario:
    return scenario.derive_variant(radio={"loss": [0.0, 0.0], "hop_delay_s": [0.0, 0.0]})


def reverse_conduits(scenario: Scenario, city: CityDescription) -> Scenario:
    model = ModelText(scenario.get_model_path())
    sites_path = scenario.get_file_path("network", "sites")
    model.reverse_conduits({*city.list_actuators(), *(name for site in read_csv_rows(sites_path)
                                                      for name in list_site_actuators(site))}
                           if sites_path else set())
    return scenario.derive_variant(network={"model": scenario.store_input(".inp", model.encode_text())})


def choose_treatment(program: Program, scenario: Scenario) -> Scenario:
    """Defaults treatment to the outfall with the most dry-weather flow, or else the most flow."""
    city = program.describe_city(scenario)
    if city.treatment:
        return scenario
    volumes_ml = program.run_policy(remove_rain(scenario, city.duration_h),
                                    "passive").summary["water"]["outfalls_ml"]
    if max(volumes_ml.values()) <= 0:
        volumes_ml = program.run_policy(scenario, "passive").summary["water"]["outfalls_ml"]
    return scenario.derive_variant(network={"treatment": [max(volumes_ml, key=volumes_ml.get)]})


def add_gates(scenario: Scenario, city: CityDescription, gate_count: int) -> Scenario:
    """Puts gates on the largest pipes. Every site's max_depth_m and gateway take their defaults."""
    actuators = {site["node"].upper(): site["actuators"] for site in city.sites}
    actuators |= ModelText(scenario.get_model_path()).choose_gate_conduits(
        gate_count, {node for node, names in actuators.items() if names}, city.treatment)
    sites = store_csv(scenario, [("node", "actuators"), *actuators.items()])
    return scenario.derive_variant(network={"sites": sites})


def delay_rain(scenario: Scenario, duration_h: float) -> tuple[Scenario, int]:
    """Returns the scenario and its added dry hours: DRY_LEAD_H for a rain file by `minute`, or else 0."""
    rain_path = scenario.get_file_path("storm", "rain")
    rows = read_csv_rows(rain_path) if rain_path else []
    if not rows or "minute" not in rows[0]:
        return scenario, 0
    delayed_rows = [(row | {"minute": str(float(row["minute"]) + 60 * DRY_LEAD_H)}).values() for row in rows]
    rain = store_csv(scenario, [rows[0].keys(), [0] * len(rows[0]), *delayed_rows])
    return scenario.derive_variant(storm={"rain": rain, "duration_h": duration_h + DRY_LEAD_H}), DRY_LEAD_H


def draw_faults(scenario: Scenario, city: CityDescription, kinds: Iterable[str], count_per_kind: int,
                seed: str) -> list[FaultVariant]:
    """Each fault lasts to the end: a sensor drifts from the start, a gate seizes or a sensor starts to
    spike just before the rain, and a controller dies in the first three hours of the rain.
    Sites are drawn equally often from all sites, from actuator sites and from gateways."""
    scenario, lead_h = delay_rain(scenario, city.duration_h)
    pumps = ModelText(scenario.get_model_path()).index_section("PUMPS")
    gate_sites = [site for site in city.sites if site["actuators"]
                  and not any(name.upper() in pumps for name in list_site_actuators(site))]
    site_groups = [group for group in (city.sites, [site for site in city.sites if site["actuators"]],
                                       [site for site in city.sites if site["gateway"] == "true"]) if group]
    generator = random.Random(seed)
    variants = []
    for kind in list(kinds) * count_per_kind:
        candidates = gate_sites if kind == "actuator_stuck" else generator.choice(site_groups)
        if not candidates:
            continue
        site = generator.choice(candidates)["node"]
        start_h = {"crash": lead_h + generator.uniform(0, min(3, city.duration_h / 2)), "sensor_drift": 0,
                   "actuator_stuck": lead_h, "sensor_spike": lead_h}[kind]
        fault = {"kind": kind, "sites": [site], "start_s": round(3600 * start_h),
                 "duration_s": round(3600 * (lead_h + city.duration_h - start_h))}
        if kind == "sensor_drift":
            fault["value"] = generator.choice((-1, 1)) * SENSOR_DRIFT_M_PER_H
        if kind == "sensor_spike":
            fault["value"] = SENSOR_SPIKE_M
        variants.append(FaultVariant(kind, site, scenario.derive_variant(fault=[fault]), scenario))
    return variants
