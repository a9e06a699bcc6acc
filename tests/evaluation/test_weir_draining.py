"""Tanks behind movable weirs store a shower, and must drain in the dry days after it (HRM4)."""
from pathlib import Path

import pytest

from small_sewer import Run, Sewer, format_fault
from test_regression_storms import KNOWN_HARM

DURATION_H = 78
DRAINED_DEPTH_M = 0.3
DEAD_INLET = format_fault("crash", 6 * 3600, (DURATION_H - 6) * 3600, ["Inlet"])


def run_shower(directory: Path, tank_count: int, width_m: float, dry_flow_m3s: float, fault: str = "",
               crest_m: float = 0, inlet_flow_m3s: float = 0, max_spill_m3: float = 0) -> Run:
    sewer = Sewer()
    sewer.add_catchment("Inlet", 9, dry_flow_m3s=inlet_flow_m3s)
    for index in range(tank_count):
        name = f"T{index}"
        sewer.add_tank(name, 13.5, 4, 600)
        sewer.add_junction(f"{name}Out", 12, 6)
        sewer.add_row("WEIRS", f"{name}Weir", name, f"{name}Out", "TRANSVERSE", crest_m, 1.84)
        sewer.add_row("XSECTIONS", f"{name}Weir", "RECT_OPEN", 3.6, width_m, 0, 0)
        sewer.add_conduit(f"{name}Sewer", f"{name}Out", "Inlet", 60, 0.9, outlet_offset_m=0.3)
        sewer.add_catchment(name, 3, dry_flow_m3s=dry_flow_m3s)
        sewer.add_site(name, 3.5, f"{name}Weir", "RG" if index == 0 else "")
    run = Run(sewer.write_scenario(directory, [(0, {}), (30, {"*": 6}), (270, {})], DURATION_H, fault))
    assert run.list_depths_m("T0", 6 * 3600)[0] > 0.5
    assert run.river_spill_m3 <= max_spill_m3 and run.violations == []
    return run


@pytest.mark.parametrize("width_m, dry_flow_m3s",
                         [(2, 0.003), (2, 0.008), (1, 0.003), (0.6, 0.003), (0.5, 0.02)])
def test_a_weir_drains_behind_a_dead_controller(tmp_path: Path, width_m: float, dry_flow_m3s: float) -> None:
    run = run_shower(tmp_path, 2, width_m, dry_flow_m3s, DEAD_INLET)
    assert run.list_depths_m("T0")[-1] < DRAINED_DEPTH_M


@pytest.mark.parametrize("tank_count", [4, 5])
def test_many_wide_weirs_drain_into_a_small_plant(tmp_path: Path, tank_count: int) -> None:
    assert run_shower(tmp_path, tank_count, 2, 0.003).list_depths_m("T0")[-1] < DRAINED_DEPTH_M


@KNOWN_HARM
@pytest.mark.parametrize("tank_count, fault", [(4, ""), (2, DEAD_INLET)], ids=["connected", "cut-off"])
def test_a_weir_whose_gauge_reads_high_drains(tmp_path: Path, tank_count: int, fault: str) -> None:
    offset = "[sensors]\noffset_m = [0.045, 0.045]\n"
    depth_m = run_shower(tmp_path, tank_count, 2, 0.003, fault + offset).list_depths_m("T0")[-1]
    if depth_m > DRAINED_DEPTH_M:
        pytest.fail(f"T0 is {depth_m} m deep after {DURATION_H} h")


@KNOWN_HARM
def test_a_weir_whose_gauge_reads_1_cm_high_drains_when_cut_off(tmp_path: Path) -> None:
    offset = "[sensors]\noffset_m = [0.01, 0.01]\n"
    run = run_shower(tmp_path, 2, 0.5, 0.02, DEAD_INLET + offset, crest_m=0.1, inlet_flow_m3s=0.02,
                     max_spill_m3=250)
    if (depth_m := run.list_depths_m("T0")[-1]) > 0.1 + DRAINED_DEPTH_M:
        pytest.fail(f"T0 is {depth_m} m deep after {DURATION_H} h")
