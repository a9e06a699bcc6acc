"""`python3 -m stormmesh.siting`."""
import json
import re
import signal
import subprocess
import sys

import pytest
from conftest import PROGRAM
from stormmesh import _core
from stormmesh.siting.scoring import find_harm
from stormmesh.siting.search import Search
from stormmesh.siting.trials import Outcome, Storm


def make_command(scenario, directory, *options):
    return [sys.executable, "-B", "-m", "stormmesh.siting", str(scenario), "--out", str(directory),
            "--duration-h", "96", "--gates", "1", "2", "--jobs", "2", *options]


def run_siting(*arguments, status=0):
    result = subprocess.run(make_command(*arguments), capture_output=True, text=True)
    assert result.returncode == status, result.stderr
    return result


def read_result(directory):
    return json.loads((directory / "siting.json").read_text())


def wait_for_line(process, pattern):
    for line in process.stderr:
        if match := re.search(pattern, line):
            return match[0]
    raise AssertionError(f"{process.args} ended without printing {pattern}")


@pytest.fixture(scope="module")
def searched(scenario, tmp_path_factory):
    directory = tmp_path_factory.mktemp("siting")
    run_siting(scenario, directory)
    return directory


def test_the_wide_branches_get_the_gates_and_a_continuous_run_confirms_the_saving(
        scenario, searched, tmp_path):
    _, first, second = read_result(searched)["plans"]
    assert {gate["pipe"] for gate in second["gates"]} == {"A-lower", "B-lower"}
    assert second["all_storms"]["saved_river_m3"] > first["all_storms"]["saved_river_m3"] > 100
    assert second["unseen_storms"]["storm_count"] == 2 and second["unseen_storms"]["saved_river_m3"] > 100
    spills_m3 = []
    for path, policy in ((scenario, "passive"), (searched / "gates-2.toml", "mesh")):
        subprocess.run(
            [PROGRAM, "run", path, "--out", tmp_path / policy, "--policy", policy, "--duration-h", "96"],
            check=True)
        spills_m3.append(
            json.loads((tmp_path / policy / "summary.json").read_text())["water"]["river_spill_ml"] / 1e6)
    assert spills_m3[0] - spills_m3[1] == pytest.approx(second["all_storms"]["saved_river_m3"], rel=0.05)
    assert (searched / "siting.html").read_text().count("<circle") == 2


def test_a_killed_search_resumes_to_the_same_answer(scenario, searched, tmp_path):
    with subprocess.Popen(make_command(scenario, tmp_path), stderr=subprocess.PIPE, text=True) as process:
        wait_for_line(process, "single pipes")
        process.kill()
        process.stderr.read()  # Ends when the workers have gone too.
    assert "Today's city" not in run_siting(scenario, tmp_path).stderr
    assert read_result(tmp_path) == read_result(searched)
    assert "--force" in run_siting(scenario, tmp_path, "--seed", "2", status=2).stderr


def test_a_users_file_is_never_replaced(scenario, tmp_path):
    (tmp_path / "candidates.csv").write_text("kept")
    run_siting(scenario, tmp_path, "--force", status=2)
    assert (tmp_path / "candidates.csv").read_text() == "kept"


def test_dask_with_a_frozen_and_a_killed_worker_gives_the_same_answer(scenario, searched, tmp_path):
    pytest.importorskip("distributed")
    processes = []

    def start_dask(program, *options):
        processes.append(
            subprocess.Popen([
                sys.executable, "-B", "-m", f"distributed.cli.dask_{program}", "--host", "127.0.0.1",
                "--no-dashboard", "--dashboard-address", "127.0.0.1:0", *options
            ], stderr=subprocess.PIPE, text=True, cwd=tmp_path))
        return processes[-1]

    try:
        address = wait_for_line(start_dask("scheduler", "--port", "0"), r"tcp://\S+")
        workers = [
            start_dask("worker", address, "--no-nanny", "--nthreads", "1", "--local-directory", tmp_path)
            for _ in range(3)
        ]
        for worker in workers:
            wait_for_line(worker, "Registered to")
        search = subprocess.Popen(make_command(scenario, tmp_path / "out", "--scheduler", address),
                                  stderr=subprocess.PIPE, text=True)
        processes.append(search)
        wait_for_line(search, "Today's city")
        workers[0].kill()
        workers[1].send_signal(signal.SIGSTOP)
        assert search.wait() == 0, search.stderr.read()
    finally:
        for process in processes:
            process.kill()
            process.communicate()
    assert read_result(tmp_path / "out") == read_result(searched)


def make_outcome(river_m3, floods_m3):
    return Outcome(100_000, river_m3, river_m3, 0, 0, 1, 0, floods_m3, [0] * 10)


def test_flooding_that_moves_to_another_node_is_harm():
    storm = Storm(0, 60, 5)
    passive = {storm: make_outcome(1000, {"J1": 500})}
    assert find_harm({storm: make_outcome(0, {"J2": 9})}, passive) is None
    assert "J2" in find_harm({storm: make_outcome(0, {"J2": 11})}, passive)


def test_a_gate_that_harms_only_in_an_unseen_storm_is_replaced(scenario):
    class FakeEvaluator:
        """A-lower saves most, but floods a node in the first storm."""

        def evaluate_sets(self, purpose, gate_sets, storms):
            return [{storm: self.predict({gate.pipe for gate in gates or ()}, storm) for storm in storms}
                    for gates in gate_sets]

        def predict(self, pipes, storm):
            return make_outcome(
                100 * storm.depth_mm - 500 * ("A-lower" in pipes) - 200 * ("B-lower" in pipes),
                {"A1": 100} if "A-lower" in pipes and storm.start_s < 3600 else {})

    _, plan = Search(_core.City(scenario, None, 96, []), FakeEvaluator(), 10, 1).find_plans([2])
    assert [gate.pipe for gate in plan.gates] == ["B-lower"]


def test_a_time_window_keeps_the_dates_of_tides_series_and_rules(scenario, tmp_path):
    model = (scenario.parent / "city.inp").read_text().replace("RIVER 9 FREE", "RIVER 9 TIDAL TIDE")
    (tmp_path / "tidal.inp").write_text(model + """[CURVES]
TIDE Tidal 0 9 6 11.2 12 9 18 11.1 24 9
[TIMESERIES]
TRADE 0 0 72 0.05
[INFLOWS]
A2 FLOW TRADE
[CONTROLS]
RULE LATE
IF SIMULATION TIME > 45
THEN ORIFICE THROTTLE SETTING = 0.05
""")

    def measure_water(duration_h, start_h=0):
        city = _core.City(tmp_path / "tidal.inp", None, 72, ["PLANT"])
        window = city.cut_time_window(3600 * start_h, 3600 * duration_h, 4)
        return json.loads(_core.Simulation(window, "passive").finish())["water"]

    whole, before, after = measure_water(60), measure_water(35), measure_water(25, start_h=35)
    for name in ("inflow_ml", "treated_ml", "river_spill_ml"):
        assert before[name] + after[name] == pytest.approx(whole[name], rel=0.002)


def test_a_pipe_that_is_drawn_backwards_from_a_divider_takes_a_gate(scenario, tmp_path):
    model = (scenario.parent / "city.inp").read_text().replace("A-upper A2 A1", "A-upper A1 A2")
    (tmp_path / "divider.inp").write_text(model.replace("A1 12 5", "[DIVIDERS]\nA1 12 A-upper CUTOFF 0 5"))
    city = _core.City(tmp_path / "divider.inp", None, None, ["PLANT"], "node,actuators\nA2,A-upper\n")
    assert city.actuators == ["A-upper"]
