"""`python3 -m stormmesh.siting`."""
import dataclasses
import json
import random
import re
import signal
import subprocess
import sys
import tomllib
import types

import pytest
from conftest import PROGRAM
from stormmesh import _core
from stormmesh.siting.results import describe_search, format_scenario
from stormmesh.siting.scoring import find_storm_harm
from stormmesh.siting.search import Search
from stormmesh.siting.trials import Gate, Outcome, Storm, Study, simulate_storms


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
    assert spills_m3[0] - spills_m3[1] == pytest.approx(second["whole_record"]["saved_river_m3"], abs=0.1)
    assert second["harm"] is None and second["verdict"]["status"] == "none"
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


def make_outcome(river_m3, floods_m3, reversal_count=0):
    water = {"inflow_ml": 100_000e6, "river_spill_ml": 1e6 * river_m3, "final_storage_ml": 0,
             "flood_ml": 1e6 * sum(floods_m3.values()),
             "floods_ml": {node: 1e6 * volume_m3 for node, volume_m3 in floods_m3.items()}}
    control = {"weighted_river_spill_ml": 1e6 * river_m3, "dry_weather_overflow_ml": 0,
               "spill_event_count": 1, "max_pump_starts_per_hour": 0, "pump_starts_per_hour_limit": 6,
               "max_gate_reversals_per_hour": reversal_count, "max_gate_duty_fraction": 0}
    summary = {"water": water, "control": control, "run": {"policy": "mesh"}, "violation_count": 0}
    return Outcome(summary, [0] * 10)


def test_flooding_that_moves_to_another_node_is_harm():
    storm = Storm(0, 60, 5)
    passive = {storm: make_outcome(1000, {"J1": 500})}
    assert find_storm_harm({storm: make_outcome(0, {"J2": 9})}, passive) is None
    assert "J2" in find_storm_harm({storm: make_outcome(0, {"J2": 11})}, passive)


def test_each_storm_has_the_limits_of_its_own_inflow():
    storms = [Storm(3600 * hour, 60, 5) for hour in range(10)]
    passive = {storm: make_outcome(1000, {"J1": 500}) for storm in storms}
    outcomes = {storm: make_outcome(0, {}) for storm in storms} | {storms[7]: make_outcome(0, {"J1": 511})}
    assert "in the storm at 7.0 h" in find_storm_harm(outcomes, passive)


def test_new_gates_answer_only_for_harm_that_the_existing_equipment_does_not_do():
    def find_harm(flood_m3, ungated_flood_m3):
        return find_storm_harm(*({Storm(0, 60, 5): make_outcome(0, {"J1": volume_m3})}
                                 for volume_m3 in (flood_m3, 0, ungated_flood_m3)))

    assert find_harm(50, ungated_flood_m3=50) is None
    assert find_harm(61, ungated_flood_m3=50) and find_harm(11, ungated_flood_m3=9)


class FakeEvaluator:
    """A-lower saves most. `add_harm` maps the pipes and a storm to flooding and a count of reversals."""

    def __init__(self, add_harm):
        self.add_harm = add_harm

    def evaluate_sets(self, purpose, gate_sets, storms):
        return [{storm: self.predict_outcome(gates, storm) for storm in storms} for gates in gate_sets]

    def evaluate_runs(self, purpose, runs, storms):
        return self.evaluate_sets(purpose, [gates for gates, _ in runs], storms)

    def predict_outcome(self, gates, storm):
        pipes = {gate.pipe for gate in gates or ()}
        river_m3 = 1000 + 100 * storm.depth_mm - 500 * ("A-lower" in pipes) - 200 * ("B-lower" in pipes)
        return make_outcome(river_m3, *((gates is not None and self.add_harm(pipes, storm)) or ({}, 0)))


def is_unbroken_run(storm):
    return storm.duration_s >= 48 * 3600


@pytest.mark.parametrize("harm", [({"A1": 100}, 0), ({}, 13)], ids=["flooding", "wear"])
@pytest.mark.parametrize("is_affected", [
    lambda storm: storm.start_s < 3600 and not is_unbroken_run(storm),
    lambda storm: storm.start_s > 72 * 3600,
    is_unbroken_run,
], ids=["unseen-storm", "storm-after-the-run", "unbroken-run"])
def test_a_gate_that_harms_anywhere_in_the_record_is_replaced(scenario, is_affected, harm):
    evaluator = FakeEvaluator(lambda pipes, storm: "A-lower" in pipes and is_affected(storm) and harm)
    _, plan = Search(_core.City(scenario, None, 48, []), evaluator, 10, 1).find_plans([2])
    assert [gate.pipe for gate in plan.gates] == ["B-lower"]


@pytest.mark.parametrize("is_idle", [
    lambda pipes, storm: True, lambda pipes, storm: len(pipes) > 1,
    lambda pipes, storm: is_unbroken_run(storm)
], ids=["always", "beside-another-gate", "unbroken-run"])
def test_no_plan_has_a_gate_that_never_moves(scenario, is_idle):
    class IdleEvaluator(FakeEvaluator):
        def predict_outcome(self, gates, storm):
            pipes = {gate.pipe for gate in gates or ()}
            idle_pipes = ["B-lower"] if "B-lower" in pipes and is_idle(pipes, storm) else []
            return super().predict_outcome(gates, storm)._replace(idle_pipes=idle_pipes)

    search = Search(_core.City(scenario, None, 48, []), IdleEvaluator(lambda pipes, storm: None), 10, 1)
    assert [gate.pipe for gate in search.find_plans([2])[-1].gates] == ["A-lower"]


def test_no_plan_has_a_gate_that_adds_nothing_beside_the_others(scenario):
    """Both gates store the same water. Together they look best by 0.5 m3."""
    class SharedEvaluator(FakeEvaluator):
        def predict_outcome(self, gates, storm):
            pipes = {gate.pipe for gate in gates or ()}
            saved_m3 = 500 + 0.5 * ("B-lower" in pipes) if "A-lower" in pipes else 200 * ("B-lower" in pipes)
            return make_outcome(1000 + 100 * storm.depth_mm - saved_m3, {}, 0)

    search = Search(_core.City(scenario, None, 48, []), SharedEvaluator(None), 10, 1)
    assert [gate.pipe for gate in search.find_plans([2])[-1].gates] == ["A-lower"]


class NoisyEvaluator:
    """Each set of gates and each seed has its own draw, with a standard deviation of 250 m3."""

    def __init__(self, search_index, gains_m3):
        self.search_index = search_index
        self.gains_m3 = gains_m3

    def evaluate_sets(self, purpose, gate_sets, storms):
        return self.evaluate_runs(purpose, [(gates, 0) for gates in gate_sets], storms)

    def evaluate_runs(self, purpose, runs, storms):
        return [{storm: self.predict_outcome(run, storm) for storm in storms} for run in runs]

    def predict_outcome(self, run, storm):
        if run[0] is None:
            return make_outcome(150_000, {})
        noise_m3 = random.Random(repr((self.search_index, run, storm))).gauss(0, 250)
        return make_outcome(70_000 + noise_m3 - sum(self.gains_m3.get(gate.pipe, 0) for gate in run[0]), {})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md, Known issues")
def test_five_gates_that_each_save_a_third_of_the_scatter_are_found(scenario):
    gains_m3 = {f"P{index}": 120 for index in range(5)}
    search = Search(_core.City(scenario, None, 6, []), NoisyEvaluator(0, gains_m3), 10, 1, 0)
    search.free_volumes_m3 = {Gate(pipe, pipe): 1 for pipe in gains_m3}
    assert len(search.find_plans([5])[-1].gates) == 5


@pytest.mark.parametrize("useful_count", [0, 5])
def test_gains_as_large_as_the_scatter_are_found_and_noise_is_not_reported(scenario, useful_count):
    gains_m3 = {f"P{index}": 400 for index in range(useful_count)}
    pipes = []
    for search_index in range(20):
        search = Search(_core.City(scenario, None, 6, []), NoisyEvaluator(search_index, gains_m3), 10, 1, 0)
        search.free_volumes_m3 = {Gate(f"P{index}", f"N{index}"): 1 for index in range(20)}
        pipes += [gate.pipe for gate in search.find_plans([5])[-1].gates]
    # Of the 100 gates that were asked for.
    assert sum(pipe not in gains_m3 for pipe in pipes) <= 1
    assert sum(pipe in gains_m3 for pipe in pipes) >= 16 * useful_count


def test_a_trial_knows_which_of_its_gates_moved(scenario):
    study = Study(str(scenario), None, None, ())
    study = dataclasses.replace(study, input_checksum=study.load_city().compute_input_checksum())
    gates = (Gate("A-lower", "A1"),)
    outcomes = simulate_storms(study, gates, [Storm(0, 1800, 0), Storm(0, 6 * 3600, 16)])
    assert [outcome.idle_pipes for outcome in outcomes] == [["A-lower"], []]


def test_no_plan_says_none_if_the_existing_equipment_harms_in_the_unbroken_run(scenario):
    city = _core.City(scenario, None, 48, [])
    search = Search(city, FakeEvaluator(lambda pipes, storm: is_unbroken_run(storm) and ({}, 34)), 10, 1)
    result = describe_search(city, search, search.find_plans([2]))
    assert result["record_h"] == 86
    assert [plan["harm"] for plan in result["plans"]] == ["34 gate reversals in an hour (limit 12)"] * 2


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


def test_a_plan_names_every_file_of_its_scenario_from_its_own_directory(tmp_path):
    keys = ["model", "commissioning_model", "node_limits"]
    path = tmp_path / "city.toml"
    path.write_text("[network]\n" + "".join(f'{key} = "{key}"\n' for key in keys))
    study = types.SimpleNamespace(scenario=path, treatment=(), duration_h=None, seed=None)
    network = tomllib.loads(format_scenario(study, "sites.csv", tmp_path / "out"))["network"]
    assert [network[key] for key in keys] == [f"../{key}" for key in keys]
