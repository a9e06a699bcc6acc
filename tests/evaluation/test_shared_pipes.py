"""P4 at the pipes between a site and its branches, and at the pipe below a relay."""
from collections import Counter
from pathlib import Path

import pytest

from small_sewer import ALL_STORAGE, Run, Sewer

# By Manning's formula, from the rim of J to the invert of the pipe's outlet.
MAX_PIPE_FLOW_LPS = 310


def make_sewer_with_junction() -> Sewer:
    """The manhole J drains through a pipe of 0.5 m to a plant that takes far more."""
    sewer = Sewer(treatment_m3s=0.8)
    sewer.add_catchment("Inlet", 55)
    sewer.add_junction("J", 13, 2)
    sewer.add_conduit("Shared", "J", "Inlet", 400, 0.5, outlet_offset_m=2.3)
    return sewer


def find_peak_release_lps(run: Run) -> float:
    """Of all sites together under grants, as a mean of five minutes."""
    flows_lps: Counter[int] = Counter()
    for row in run.read_trace("releases"):
        if row["reason"] == "mesh":
            flows_lps[int(row["time_ms"]) // 300_000] += round(float(row["flow_lps"]) / 5)
    return max(flows_lps.values())


@pytest.mark.parametrize("tank_count, has_side_junction", [(2, False), (4, False), (4, True)])
def test_branches_that_join_without_a_site_share_the_pipe(tmp_path: Path, tank_count: int,
                                                          has_side_junction: bool) -> None:
    sewer = make_sewer_with_junction()
    if has_side_junction:
        sewer.add_junction("Side", 13.6, 1.9)
        sewer.add_conduit("SidePipe", "Side", "J", 100, 0.3, outlet_offset_m=0.2)
    for index in range(tank_count):
        sewer.add_gated_tank(f"T{index}", "Side" if has_side_junction and index < 2 else "J", 300,
                             8 / tank_count, invert_m=15, gate_m=0.5, has_gauge=index == 0)
    run = Run(sewer.write_scenario(tmp_path, [(0, {}), (30, {"*": 6}), (270, {})], 8, ALL_STORAGE))
    depths_m = run.list_depths_m("T0")
    assert max(depths_m) > 1 and depths_m[-1] < 0.3, "T0 must store water, and release it"
    assert 0.6 * MAX_PIPE_FLOW_LPS < find_peak_release_lps(run) <= MAX_PIPE_FLOW_LPS
    assert (run.flood_m3, run.violations) == (0, [])


@pytest.mark.parametrize("has_relay", [False, True])
def test_a_loan_leaves_capacity_for_the_runoff_that_enters_its_pipe(tmp_path: Path, has_relay: bool) -> None:
    sewer = make_sewer_with_junction()
    sewer.add_catchment("J", 8, gauge="RG2")
    if has_relay:
        sewer.add_site("J", 1.7)
    sewer.add_gated_tank("T", "J", 600, 6, invert_m=15, gate_m=0.5, has_gauge=True)
    rain = [(0, {}), (30, {"*": 6}), (270, {"RG2": 6}), (400, {})]
    run = Run(sewer.write_scenario(tmp_path, rain, 10, ALL_STORAGE))
    depths_m = run.list_depths_m("T")
    assert max(depths_m) > 1 and depths_m[-1] < 0.3, "T must store water, and release it"
    assert (run.flood_m3, run.violations) == (0, [])


def test_a_pump_whose_discharge_can_return_to_its_well_is_audited(tmp_path: Path) -> None:
    sewer = Sewer()
    sewer.add_tank("Well", 8, 5, 50)
    sewer.add_catchment("Well", 2, dry_flow_m3s=0.003)
    sewer.add_junction("Chamber", 12, 3)
    sewer.add_junction("Crest", 13, 2)
    sewer.add_row("CURVES", "Lift", "PUMP2", 10, 0.1)
    sewer.add_row("PUMPS", "Pump", "Well", "Chamber", "Lift", "OFF", 0.6, 0.2)
    sewer.add_conduit("Main", "Chamber", "Crest", 100, 0.4)
    sewer.add_conduit("Sewer", "Crest", "Inlet", 100, 0.5)
    sewer.add_conduit("Drain", "Chamber", "Well", 10, 0.05)
    sewer.add_site("Well", 4, "Pump")
    assert Run(sewer.write_scenario(tmp_path, [(0, {"*": 6})], 1)).violations == []


@pytest.mark.parametrize("length_m, catchment_ha", [(1500, 5), (2000, 4), (2000, 6)])
def test_the_shares_of_large_tanks_leave_a_pipe_capacity_for_its_runoff(tmp_path: Path, length_m: int,
                                                                        catchment_ha: int) -> None:
    sewer = Sewer(treatment_m3s=0.8)
    sewer.add_catchment("Inlet", 55)
    nodes = ["J", "M1", "M2", "M3", "Inlet"]
    for index, node in enumerate(nodes[:-1]):
        sewer.add_junction(node, 13 - 0.175 * index, 2 + 0.175 * index)
        sewer.add_conduit(f"Pipe{index}", node, nodes[index + 1], length_m / 4, 0.6,
                          outlet_offset_m=2.3 if node == "M3" else 0)
    sewer.add_catchment("J", catchment_ha, gauge="RG2")
    for index in range(2):
        sewer.add_gated_tank(f"T{index}", "J", 600, 3, invert_m=15, gate_m=0.5, has_gauge=index == 0)
    rain = [(0, {}), (30, {"*": 6}), (270, {"RG2": 6}), (500, {})]
    run = Run(sewer.write_scenario(tmp_path, rain, 10, ALL_STORAGE))
    assert max(run.list_depths_m("T0")) > 0.5, "T0 must store water"
    assert (run.flood_m3, run.violations) == (0, [])
