"""A controller's first boot does not take stored water for the offset of its gauge."""
from pathlib import Path

import pytest

from small_sewer import ALL_STORAGE, Run, Sewer


@pytest.mark.parametrize("control", ["", ALL_STORAGE])
@pytest.mark.parametrize("tank_area_m2, depth_m", [(2000, 0.3), (2000, 0.4), (4000, 0.4)])
def test_a_first_boot_on_stored_water_keeps_p4(tmp_path: Path, tank_area_m2: float, depth_m: float,
                                               control: str) -> None:
    sewer = Sewer(treatment_m3s=0.1)
    for index in range(2):
        sewer.add_gated_tank(f"T{index}", "Inlet", tank_area_m2, 10, gate_m=0.6, has_gauge=index == 0,
                             initial_depth_m=depth_m)
    run = Run(sewer.write_scenario(tmp_path, [(0, {}), (60, {"*": 12})], 5, control))
    assert "mesh" in {row["reason"] for row in run.read_trace("releases")}
    assert run.violations == []


def test_a_rain_gauge_at_a_site_that_boots_on_stored_water_is_heard(tmp_path: Path) -> None:
    sewer = Sewer()
    sewer.add_gated_tank("T0", "Inlet", 4000, 2, has_gauge=True, initial_depth_m=0.3)
    sewer.add_gated_tank("T1", "Inlet", 500, 14)
    run = Run(sewer.write_scenario(tmp_path, [(0, {}), (10, {"*": 4})], 2))
    assert run.find_last_reason("T1", "permit", 3600) == "held"
    assert run.violations == []
