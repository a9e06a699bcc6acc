"""A site that may not store keeps what it holds at most, however long it has held it."""
from pathlib import Path

import pytest

from small_sewer import Run, Sewer, format_fault

HOUR_S = 3600
MAX_RISE_M = 0.4


def run_light_rain(directory: Path, fault: str, rain_mm_per_h: float, tank_area_m2: float) -> Run:
    sewer = Sewer()
    for index in range(2):
        sewer.add_gated_tank(f"T{index}", "Inlet", tank_area_m2, 14, has_gauge=index == 0)
    return Run(sewer.write_scenario(directory, [(0, {}), (30, {"*": rain_mm_per_h})], 12, fault))


def measure_rise_m(depths_m: list[float]) -> float:
    return max(depth_m - min(depths_m[:index + 1]) for index, depth_m in enumerate(depths_m))


@pytest.mark.parametrize("kind, site", [("rain_gauge_dead", "T0"), ("crash", "Inlet"), ("crash", "T0")])
def test_a_site_stores_no_more_once_its_permit_has_expired(tmp_path: Path, kind: str, site: str) -> None:
    run = run_light_rain(tmp_path, format_fault(kind, 7 * HOUR_S, 4 * HOUR_S, [site]), 3, 500)
    depths_m = run.list_depths_m("T1", 7 * HOUR_S + 600, 11 * HOUR_S)
    assert run.find_last_reason("T1", "permit", 8 * HOUR_S) == "expired"
    assert depths_m[0] > 0.6, "T1 must have stored water under its permit"
    assert measure_rise_m(depths_m) < MAX_RISE_M
    assert run.violations == []


def test_a_site_stores_no_more_behind_a_blocked_gauge(tmp_path: Path) -> None:
    run = run_light_rain(tmp_path, format_fault("rain_gauge_blocked", HOUR_S, 11 * HOUR_S, ["T0"]), 3, 700)
    depths_m = run.list_depths_m("T1", 4 * HOUR_S + 600)
    assert run.find_last_reason("T1", "permit", 4 * HOUR_S + 600) == "dry"
    assert depths_m[0] > 0.4, "T1 must have stored water under its permit"
    assert measure_rise_m(depths_m) < MAX_RISE_M
    assert run.violations == []


@pytest.mark.parametrize("chamber_area_m2", [60, 600])
def test_a_site_that_only_shuts_a_river_gate_is_tried_and_revoked(tmp_path: Path,
                                                                  chamber_area_m2: float) -> None:
    sewer = Sewer()
    sewer.add_catchment("Inlet", 5)
    sewer.add_tank("T", 13.5, 3, chamber_area_m2)
    sewer.add_catchment("T", 17, dry_flow_m3s=0.005)
    sewer.add_junction("TOut", 13, 4)
    sewer.add_gate("Throttle", "T", "TOut", 0.2, 0.2)
    sewer.add_conduit("Sewer", "TOut", "Inlet", 300, 0.9, outlet_offset_m=0.3)
    sewer.add_outfall("Brook", 12)
    sewer.add_gate("Relief", "T", "Brook", 0.8, 0.6, offset_m=0.6)
    sewer.add_site("T", 2.7, "Relief", "RG")
    rain = [(0, {}), (30, {"*": 8}), (180, {"*": 20}), (190, {"*": 35}), (200, {"*": 60}), (215, {})]
    scenario = sewer.write_scenario(tmp_path, rain, 4.5)
    run, passive = Run(scenario), Run(scenario, "passive")
    assert run.get_storage_class("T") == "under_permit"
    assert run.river_spill_m3 < passive.river_spill_m3, "T must store water"
    assert run.find_last_reason("T", "command", 195 * 60) == "hardware"
    assert run.flood_m3 <= passive.flood_m3 + 1
    assert run.summary["control"]["max_gate_reversals_per_hour"] <= 12
    assert run.violations == []
