"""`import stormmesh`."""
import functools
import json
import os
import signal
import subprocess
import sys
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor

import pytest
import stormmesh
from conftest import PROGRAM
from stormmesh import batch


def drop_wall_time(summary):
    return {**summary, "run": {**summary["run"], "wall_s": 0}}


def throttle_by_half(depths_m):
    return {"throttle": 0.5}


def signal_once(marker_path, signal_number):
    """Sends the worker a signal the first time that it runs."""
    if not marker_path.exists():
        marker_path.touch()
        os.kill(os.getpid(), signal_number)
    return "done"


@pytest.mark.parametrize("policy", ["mesh", "local", "passive", "equal-filling"])
def test_stepping_gives_the_summary_of_the_run_command(scenario, tmp_path, policy):
    subprocess.run([PROGRAM, "run", scenario, "--out", tmp_path, "--policy", policy], check=True)
    simulation = stormmesh.Simulation(scenario, policy=policy, step_s=35)
    while not simulation.step():
        simulation.state()
    assert simulation.time_s == 6 * 3600
    expected = json.loads((tmp_path / "summary.json").read_text())
    assert drop_wall_time(simulation.summary()) == drop_wall_time(expected)


def test_judge_harm_refuses_any_baseline_but_the_passive_run_of_its_storm(scenario):
    run = stormmesh.Simulation(scenario, policy="local").summary()
    passive = stormmesh.Simulation(scenario, policy="passive").summary()
    assert stormmesh.judge_harm(run, passive)["status"] == "none"
    other_storm = {**passive, "run": passive["run"] | {"forcing_checksum": 1}}
    for baselines, message in [([run], "run.policy"), ([other_storm], "rain"),
                               ([passive, run, passive], "longer_run: run.simulated_s")]:
        with pytest.raises(stormmesh.InputError, match=message):
            stormmesh.judge_harm(run, *baselines)


def test_without_actions_the_links_follow_the_model(scenario):
    expected = stormmesh.Simulation(scenario, policy="passive").summary()["water"]
    assert stormmesh.Simulation(scenario).summary()["water"] == expected


def test_the_true_state_is_readable_before_the_first_step(scenario):
    simulation = stormmesh.Simulation(scenario)
    assert simulation.get_true_flows_m3s()["THROTTLE"] == 0
    assert simulation.get_true_depths_m()["REGULATOR"] == 0


def test_a_gate_takes_its_stroke_and_the_guard_opens_it_at_the_limit(scenario, tmp_path):
    simulation = stormmesh.Simulation(scenario, duration_h=1.01, output_directory=tmp_path)
    assert simulation.actuators == ["THROTTLE"]
    while simulation.time_s < 1800:
        simulation.step([1])
    flows_m3s = []
    while not simulation.step([0]):
        flows_m3s.append(simulation.get_true_flows_m3s()["THROTTLE"])
        true_depth_m = simulation.get_true_depths_m()["REGULATOR"]
        assert simulation.state()[simulation.sites.index("REGULATOR")] == pytest.approx(
            true_depth_m, abs=0.06)
    assert flows_m3s[5] > 0 and flows_m3s[12] == 0

    simulation = stormmesh.Simulation(scenario)
    simulation.step([0])
    summary = simulation.summary()
    assert summary["water"]["treated_ml"] > 0.3 * summary["water"]["inflow_ml"]
    assert summary["control"]["gate_move_count"] > 2 and summary["control"]["hardware_trip_count"] == 0


@pytest.mark.parametrize("actions, message", [
    ([1.5], "THROTTLE"), ([float("nan")], "nan"), ([1, 1], "2 values"), ({"MAIN": 1}, "MAIN"),
    (["a"], "'THROTTLE' is 'a'"), ({"THROTTLE": [1]}, "'THROTTLE' is"), ([10**400], "'THROTTLE' is"),
    (0.5, "actions is 0.5")])
def test_bad_actions_are_refused_and_take_no_time(scenario, actions, message):
    simulation = stormmesh.Simulation(scenario)
    with pytest.raises(stormmesh.InputError, match=message):
        simulation.step(actions)
    assert simulation.time_s == 0


def test_misuse_raises_an_error(scenario):
    for options in ({"policy": "best"}, {"step_s": 7}, {"plant": "mouse"}, {"treatment": "SEA"}):
        with pytest.raises(stormmesh.InputError):
            stormmesh.Simulation(scenario, **options)
    simulation = stormmesh.Simulation(scenario, policy="passive")
    with pytest.raises(stormmesh.InputError, match="external"):
        simulation.step([1])
    assert simulation.summary() == simulation.summary()
    with pytest.raises(RuntimeError, match="end of the run"):
        simulation.step()


def test_a_batch_gives_the_same_summaries_on_any_executor(scenario):
    jobs = [scenario, stormmesh.Job(scenario, throttle_by_half), stormmesh.Job(scenario, policy="passive")]
    summaries = stormmesh.run_batch(jobs)
    assert [summary["run"]["policy"] for summary in summaries] == ["mesh", "external", "passive"]
    assert summaries[1]["control"]["gate_move_count"] > summaries[2]["control"]["gate_move_count"] == 0
    with ThreadPoolExecutor(2) as executor:
        assert list(map(drop_wall_time,
                        stormmesh.run_batch(jobs, executor))) == list(map(drop_wall_time, summaries))
    with pytest.raises(stormmesh.InputError, match="missing.toml"):
        stormmesh.run_batch(["missing.toml"])


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_killed_or_frozen_worker_costs_only_time(tmp_path, monkeypatch, signal_number):
    monkeypatch.setattr(batch, "MIN_STALL_TIMEOUT_S", 0.2)
    calls = [
        functools.partial(str, "done"),
        functools.partial(signal_once, tmp_path / "marker", signal_number)
    ]
    results = batch.iterate_results(calls, process_count=2, retries_stalled_calls=True)
    assert sorted(results) == [(0, "done"), (1, "done")]


def kill_worker_once(marker_path, depths_m):
    signal_once(marker_path, signal.SIGKILL)
    return {}


def test_a_killed_job_runs_again_in_its_output_directory_and_replaces_no_earlier_run(scenario, tmp_path):
    job = stormmesh.Job(scenario, functools.partial(kill_worker_once, tmp_path / "marker"), duration_h=1,
                        output_directory=tmp_path / "run")
    [summary] = stormmesh.run_batch([job])
    assert summary == json.loads((tmp_path / "run/summary.json").read_text())
    with pytest.raises(stormmesh.InputError, match="holds another run"):
        stormmesh.run_batch([job])


# The first process ends as soon as it has forked its worker, which waits for that before its initializer.
ORPHANED_WORKER_SCRIPT = """
import os, time
from stormmesh import batch

def wait_for_adoption():
    while os.getppid() == parent_pid:
        time.sleep(0.01)

parent_pid = os.getpid()
os.register_at_fork(after_in_parent=lambda: os._exit(0), after_in_child=wait_for_adoption)
list(batch.iterate_results([int], process_count=1))
"""


def test_a_worker_whose_parent_died_before_it_started_ends():
    with subprocess.Popen([sys.executable, "-B", "-c", ORPHANED_WORKER_SCRIPT], stdout=subprocess.PIPE,
                          start_new_session=True) as process:
        try:
            process.communicate(timeout=300)  # The worker holds the pipe open.
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            raise
    assert process.returncode == 0


def test_a_job_that_always_kills_its_worker_fails_the_batch():
    with pytest.raises(BrokenExecutor):
        stormmesh.run_batch([functools.partial(os._exit, 1)])
