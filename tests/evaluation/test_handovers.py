"""Small sewers, at the default settings, in which a handover or the lack of one has flooded a street."""
from pathlib import Path

import pytest
from small_sewer import RainRow, Run, Sewer, format_fault

HANDOVER_S = 14 * 3600
LIGHT_RAIN: list[RainRow] = [(0, {}), (30, {"*": 7})]
CRASH = format_fault("crash", HANDOVER_S, 120, ["T"])


@pytest.mark.parametrize("rain, fault", [
    ([(HANDOVER_S // 60, {"*": 30}), (HANDOVER_S // 60 + 2, {"*": 7})], ""),
    ([], format_fault("rain_gauge_dead", HANDOVER_S, 3600, ["T"])),
    ([], CRASH),
    ([(HANDOVER_S // 60 - 20, {})], CRASH)], ids=["burst", "dead gauge", "crash", "crash after the rain"])
@pytest.mark.parametrize("catchment_ha", [1.5, 5.5])
def test_a_full_tank_hands_over_without_flooding_the_manhole_below(
        tmp_path: Path, catchment_ha: float, rain: list[RainRow], fault: str) -> None:
    """The manhole's rim is 2 m above the tank's floor. Only the larger catchment needs a permit."""
    sewer = Sewer()
    sewer.add_tank("T", 13.5, 4, 400)
    sewer.add_junction("TOut", 13, 2.5)
    sewer.add_gate("Gate", "T", "TOut", 0.8, 0.8)
    sewer.add_conduit("Sewer", "TOut", "Inlet", 300, 0.6, outlet_offset_m=0.3)
    sewer.add_catchment("T", catchment_ha, dry_flow_m3s=0.005)
    sewer.add_catchment("Inlet", 8)
    sewer.add_site("T", 3.5, "Gate", "RG")
    run = Run(sewer.write_scenario(tmp_path, [*LIGHT_RAIN, *rain, (15 * 60, {})], 16, fault))
    assert run.list_depths_m("T", HANDOVER_S)[0] > 0.5
    assert (run.flood_m3, run.violations) == (0, [])


@pytest.mark.parametrize("branch_count", [5, 12])
def test_the_last_of_many_branches_hands_over_at_its_own_gauge(tmp_path: Path, branch_count: int) -> None:
    sewer = Sewer()
    for index in range(branch_count):
        name = f"T{index}"
        sewer.add_tank(name, 13.5, 4, 600)
        sewer.add_junction(f"{name}Out", 13, 4.5)
        sewer.add_gate(f"{name}Gate", name, f"{name}Out", 0.4, 0.4)
        sewer.add_conduit(f"{name}Sewer", f"{name}Out", "Inlet", 60, 0.9, outlet_offset_m=0.3)
        sewer.add_catchment(name, 7, f"RG{index}", 0.003)
        sewer.add_site(name, 3.5, f"{name}Gate", f"RG{index}")
    rain: list[RainRow] = [(0, {}), (30, {"*": 5}), (300, {"*": 5, f"RG{branch_count - 1}": 60}), (320, {})]
    run = Run(sewer.write_scenario(tmp_path, rain, 6))
    assert run.list_depths_m(name, 300 * 60)[0] > 0.5
    assert run.find_last_reason(name, "command", 299 * 60) != "hardware"
    assert run.find_last_reason(name, "permit", 302 * 60) == "revoked_by_rain"
    assert run.find_last_reason(name, "command", 302 * 60) == "hardware"
    assert (run.flood_m3, run.violations) == (0, [])
