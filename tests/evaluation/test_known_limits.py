"""Expected failures on small sewers. Each `assert` shows that the run reached the state in question."""
import os
import re
import subprocess
from pathlib import Path

import pytest

from small_sewer import Run, Sewer, format_fault
from test_regression_storms import KNOWN_HARM

LIMIT_M = 3.5
POLDER_DIRECTORY = Path(__file__).resolve().parents[3] / "shared/scenarios/cloudbursts/polder-1002"


def make_sewer_with_tank() -> Sewer:
    """In 6 mm/h the inlet's own catchment fills the plant, so T stores all of its runoff."""
    sewer = Sewer()
    sewer.add_catchment("Inlet", 9)
    sewer.add_gated_tank("T", "Inlet", 300, 4, has_gauge=True)
    return sewer


@KNOWN_HARM
def test_a_drifting_gauge_lets_no_level_exceed_its_limit(tmp_path: Path) -> None:
    drift = format_fault("sensor_drift", 2 * 3600, 8 * 3600, ["T"]) + "value = -0.2\n"
    run = Run(make_sewer_with_tank().write_scenario(tmp_path, [(0, {}), (30, {"*": 6})], 8, drift))
    depths_m = [float(row["peak_depth_m"]) for row in run.read_trace("release_states")
                if row["site"] == "T" and float(row["gate_opening"]) < 1]
    assert 3 < max(depths_m) < LIMIT_M + 0.4, "the level switch must trip 0.3 m above the limit"
    if max(depths_m) > LIMIT_M + 0.05:
        pytest.fail(f"the gate held back at a true depth of {max(depths_m)} m")


@KNOWN_HARM
def test_a_restart_of_two_minutes_releases_no_stored_water(tmp_path: Path) -> None:
    sewer = make_sewer_with_tank()
    sewer.add_catchment("TOut", 1)
    rain = [(0, {}), (30, {"*": 6}), (210, {})]
    steady_run, restarted_run = (
        Run(sewer.write_scenario(tmp_path / name, rain, 6, fault)) for name, fault in
        [("steady", ""), ("restarted", format_fault("crash", 200 * 60, 120, ["T"]))])
    assert max(steady_run.list_depths_m("T")) > 1.5, "T must store water"
    if restarted_run.river_spill_m3 > steady_run.river_spill_m3 + 10:
        pytest.fail(f"{restarted_run.river_spill_m3} m3 spill, against {steady_run.river_spill_m3}")


@KNOWN_HARM
def test_a_gauge_that_reads_4_cm_low_trips_no_hardware(tmp_path: Path) -> None:
    rain = [(0, {}), (120, {"*": 6}), (300, {})]
    true_run, offset_run = (
        Run(make_sewer_with_tank().write_scenario(tmp_path / name, rain, 8, table)) for name, table in
        [("true", ""), ("offset", "[sensors]\noffset_m = [-0.04, -0.04]\n")])
    assert true_run.summary["control"]["hardware_trip_count"] == 0
    if offset_run.summary["control"]["hardware_trip_count"] > 0:
        pytest.fail(f"{offset_run.river_spill_m3} m3 spill, against {true_run.river_spill_m3}")


@KNOWN_HARM
def test_a_site_that_needs_a_permit_stores_in_a_dry_outage_of_the_plant(tmp_path: Path) -> None:
    sewer = Sewer()
    sewer.add_gated_tank("T", "Inlet", 500, 14, has_gauge=True)
    sewer.add_row("DWF", "TOut", "FLOW", 0.03)
    sewer.add_row("CONTROLS", "RULE Outage\nIF SIMULATION TIME > 1\nTHEN CONDUIT Works STATUS = CLOSED")
    run = Run(sewer.write_scenario(tmp_path, [(0, {})], 12))
    assert run.get_storage_class("T") == "under_permit" and run.river_spill_m3 > 100
    if max(run.list_depths_m("T")) < 0.15:
        pytest.fail(f"T stayed empty while {run.river_spill_m3} m3 spilled")


@KNOWN_HARM
def test_a_late_first_map_after_a_rest_is_no_violation(tmp_path: Path) -> None:
    """The inlet's level wakes the mesh, and T's only gauge is 12 lossy hops away."""
    sewer = Sewer()
    sewer.add_gated_tank("T", "Inlet", 500, 14)
    sewer.add_catchment("Inlet", 9, "Ungauged")
    nodes = ["Inlet", *(f"J{index}" for index in range(1, 12))]
    for index, node in enumerate(nodes[1:]):
        sewer.add_junction(node, 10.5 + index / 2, 5)
        sewer.add_conduit(f"{node}Sewer", node, nodes[index], 100, 0.8)
        sewer.add_site(node, 4, rain_gauge="RG" if node == nodes[-1] else "")
    rain = [(0, {"RG": 0.5}), (120, {"RG": 0.5, "Ungauged": 15})]
    radio = "[radio]\nloss = [0.4, 0.4]\nburst_s = 5\nhop_delay_s = [5, 5]\n"
    for seed in range(40):
        run = Run(sewer.write_scenario(tmp_path, rain, 2.5, radio, seed))
        assert run.get_storage_class("T") == "under_permit"
        assert all("a gauge and the radio to it were working" in violation for violation in run.violations)
        if run.violations:
            pytest.fail(f"seed {seed}: {run.violations[0]}")


@KNOWN_HARM
@pytest.mark.skipif(not POLDER_DIRECTORY.is_dir(), reason="../shared is absent")
def test_unrestricted_storage_keeps_p4_in_a_polder(tmp_path: Path) -> None:
    scenario = re.sub(r'(model|sites|rain) = "', lambda match: f"{match[0]}{POLDER_DIRECTORY}/",
                      (POLDER_DIRECTORY / "cloudbursts.toml").read_text())
    (tmp_path / "scenario.toml").write_text(f"control.design_storm_mm_per_h = 0\n{scenario}")
    result = subprocess.run([os.environ["STORMMESH_PROGRAM"], "run", tmp_path / "scenario.toml", "--quiet",
                             "--threads", "1", "--duration-h", "260", "--out", tmp_path / "run"],
                            capture_output=True, text=True)
    assert "P4 exclusive grants" in result.stdout, result.stderr
    if "true_flows: BROKEN" in result.stdout:
        pytest.fail(result.stdout)
