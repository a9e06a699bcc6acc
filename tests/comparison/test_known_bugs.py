"""Expected failures, for the README's known issues of studies and of the native plant.

Each `assert` is a bound that holds today, so that the bug cannot grow unseen.
"""
import json
from pathlib import Path

import pytest
from tank_study import SHUT_GATE, TANK_MODEL, run_program, write_scenario

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run_scenario(scenario, *options):
    run_program("run", scenario, "--out", "run", "--force", *options)
    return json.loads(Path("run/summary.json").read_text())["water"]


def test_a_steep_conduit_stores_what_it_does_when_it_is_split():
    def measure_storage_ml(count):
        model = TANK_MODEL.replace("FUNCTIONAL 0 0 100", "FUNCTIONAL 0 0 2")
        for index in range(1, count + 1):
            model += (f"[JUNCTIONS]\nJ{index} {10 + 8 * index / count} 3\n[CONDUITS]\n"
                      f"C{index} J{index} {f'J{index - 1}' if index > 1 else 'T1'} {800 / count} 0.013 0 0\n"
                      f"[XSECTIONS]\nC{index} CIRCULAR 1.5 0 0 0\n")
        scenario = write_scenario(model=model, rain="0,5\n200,0", tables=SHUT_GATE.format(20_000))
        return run_scenario(scenario)["final_storage_ml"]

    ratio = measure_storage_ml(1) / measure_storage_ml(20)
    assert ratio < 4
    if ratio > 1.2:
        pytest.fail(f"one conduit stores {ratio:.2f} times as much")


def test_a_short_gap_in_a_rain_file_without_repeated_rows_does_not_fall_as_rain():
    rain = "\n".join(f"{minute},{10 + minute / 100}" for minute in (0, 5, 10, 15, 45, 50, 55)) + "\n60,0"
    depth_mm = run_scenario(write_scenario(rain=rain), "--policy", "passive")["inflow_ml"] / 1e8
    assert depth_mm < 11
    if depth_mm > 6.5:
        pytest.fail(f"{depth_mm:.1f} mm fell; the seven rows have 6.0")


def test_passive_obeys_the_orders_of_the_scenario_that_it_is_compared_on():
    scenario = write_scenario(rain="0,0\n10,2\n130,0", tables=SHUT_GATE.format(20_000))
    assert run_scenario(scenario)["river_spill_ml"] > 0
    if run_scenario(scenario, "--policy", "passive")["river_spill_ml"] == 0:
        pytest.fail("the gate stayed open under passive")


def test_nothing_is_left_to_gain_where_an_open_gate_is_optimal():
    """The only gate discharges freely to treatment, so no control spills less than `passive`."""
    scenario = write_scenario(model=TANK_MODEL.replace("CIRCULAR 0.15", "CIRCULAR 0.4"),
                              rain="0,60\n10,0\n120,60\n130,0")
    run_program("compare", scenario, "--policy", "mesh", "--jobs", 1, "--out", "out")
    total = json.loads(Path("out/comparison.json").read_text())["total"]
    gain_fraction = total["possible_gain_m3"] / total["policies"]["passive"]["spill_m3"]
    assert gain_fraction < 0.7
    if gain_fraction > 0.1:
        pytest.fail(f"possible_gain_m3 is {gain_fraction:.0%} of the spill under passive")
