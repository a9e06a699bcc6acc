"""Runs every case of cases.toml through the program, and checks it against the expectation stated there."""
import copy
import json
import os
import shutil
import sqlite3
import statistics
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from all_storage import disable_storage_trial

CASE_DIRECTORY = Path(__file__).parent
CASES = tomllib.loads((CASE_DIRECTORY / "cases.toml").read_text())
ML_PER_M3 = 1e6
BAD_INPUT_STATUS = 2


def run_program(*arguments):
    command = [os.environ["STORMMESH_PROGRAM"], *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


class CaseRunner:
    def __init__(self, case_directory, plant, output_directory):
        if plant == "swmm" and "STORMMESH_SWMM_LIBRARY" not in os.environ:
            pytest.skip("STORMMESH_SWMM_LIBRARY is not set")
        self.scenario_path = case_directory / "scenario.toml"
        self.plant = plant
        self.output_directory = output_directory
        self.seed_arguments = []

    def run_policy(self, policy):
        return run_program("run", self.scenario_path, "--policy", policy, "--plant", self.plant,
                           "--threads", 1, "--out", self.output_directory / policy, *self.seed_arguments)

    def read_water(self, policy):
        return json.loads((self.output_directory / policy / "summary.json").read_text())["water"]

    def read_dry_overflow_ml(self, policy):
        summary = json.loads((self.output_directory / policy / "summary.json").read_text())
        return summary["control"]["dry_weather_overflow_ml"]

    def read_failed_checks(self, policy):
        verdict = run_program("harm", self.output_directory / policy, self.output_directory / "passive",
                              "--json")
        return {check["name"]: check["value"] for check in json.loads(verdict.stdout)["checks"]
                if check["status"] != "none"}

    def compute_water(self, policy):
        result = self.run_policy(policy)
        assert result.returncode == 0, result.stdout + result.stderr
        return self.read_water(policy)


def check_no_harm(case, runner, policies=("local", "mesh")):
    runner.compute_water("passive")
    known_failures = []
    for policy in policies:
        runner.compute_water(policy)
        verdict = run_program("harm", runner.output_directory / policy, runner.output_directory / "passive")
        if bounds := case.get("known_harm", {}).get(f"{policy}/{runner.plant}"):
            values = runner.read_failed_checks(policy)
            assert values.keys() == bounds.keys(), f"{policy} fails other checks than known_harm lists"
            assert all(values[name] <= bound for name, bound in bounds.items()), values
            known_failures.append(f"{policy}: {verdict.stdout}")
        else:
            assert (verdict.returncode, verdict.stdout) == (0, "Harm: none\n"), policy
            # Stricter than the verdict, which tolerates 1 L.
            assert runner.read_dry_overflow_ml(policy) <= runner.read_dry_overflow_ml("passive"), policy
    if known_failures:
        pytest.xfail("".join(known_failures))


def check_median_harm(case, runner, bounds):
    """No run of `radio_seeds` fails a check outside `bounds`, and most keep within them.

    Returns each run's failed checks.
    """
    def run_seed(seed):
        seed_runner = copy.copy(runner)
        seed_runner.output_directory = runner.output_directory / f"seed-{seed}"
        seed_runner.seed_arguments = [] if seed is None else ["--seed", seed]
        for policy in ("passive", "mesh"):
            seed_runner.compute_water(policy)
        return seed_runner.read_failed_checks("mesh")

    seeds = case.get("radio_seeds", [None])
    with ThreadPoolExecutor(len(seeds)) as executor:
        runs = list(executor.map(run_seed, seeds))
    assert all(run.keys() <= bounds.keys() for run in runs), runs
    for name, bound in bounds.items():
        assert max(run.get(name, 0) for run in runs) <= case.get("worst_run_bound", bound), runs
        assert statistics.median(run.get(name, 0) for run in runs) <= bound, runs
    return runs


def check_value(case, runner):
    result = runner.run_policy("passive")
    if case.get("or_refused") and result.returncode == BAD_INPUT_STATUS:
        assert case["cause"] in result.stderr
        return
    assert result.returncode == 0, result.stderr
    warnings = [line for line in result.stderr.splitlines() if line.startswith("warning:") and "SWMM" in line]
    if runner.plant == "native" and warnings:
        assert "cause" in case and all(case["cause"] in line for line in warnings), warnings
        if case.get("or_warned"):
            return
    water = runner.read_water("passive")
    tolerance_m3 = 0.03 * water["inflow_ml"] / ML_PER_M3
    actual_m3 = water[case["key"]] / ML_PER_M3
    assert case.get("min_m3", case["m3"]) - tolerance_m3 <= actual_m3 <= case["m3"] + tolerance_m3


def check_capture(case, runner):
    runner.compute_water("passive")
    summary = json.loads((runner.output_directory / "passive/summary.json").read_text())
    assert summary["years"][0]["captured_fraction"] == pytest.approx(case["fraction"], abs=0.01)


def check_same_as_passive(case, runner):
    passive, mesh = runner.compute_water("passive"), runner.compute_water("mesh")
    tolerance_ml = 0.005 * passive["inflow_ml"]
    for key in passive:
        if key.endswith("_ml"):
            assert mesh[key] == pytest.approx(passive[key], abs=tolerance_ml), key


def check_refused(case, runner):
    for result in (run_program("check", runner.scenario_path), runner.run_policy("mesh")):
        assert result.returncode == BAD_INPUT_STATUS
        assert case["cause"] in result.stderr.replace(str(runner.scenario_path.parent), "")


def check_outfalls_add_up(case, runner):
    water = runner.compute_water("mesh")
    expected_ml = water["treated_ml"] + water["river_spill_ml"] + water["other_outflow_ml"]
    assert sum(water["outfalls_ml"].values()) == expected_ml
    with closing(sqlite3.connect(runner.output_directory / "mesh/historian.sqlite")) as database:
        records = database.execute("SELECT site, kind, asset FROM records").fetchall()
    assert records
    assert "\N{REPLACEMENT CHARACTER}" not in repr([records, water])


CHECKS = {"no_harm": check_no_harm, "value": check_value, "same_as_passive": check_same_as_passive,
          "refused": check_refused, "capture": check_capture, "outfalls_add_up": check_outfalls_add_up}


RUNS = [(name, plant) for name, case in CASES.items() for plant in ("native", "swmm")
        if case.get("plant", "both") in (plant, "both")]


@pytest.mark.parametrize("name, plant", RUNS)
def test_case(name, plant, tmp_path):
    case = CASES[name]
    directory = shutil.copytree(CASE_DIRECTORY, tmp_path / "cases",
                                ignore=shutil.ignore_patterns("__pycache__")) / name
    if case["expect"] != "refused":
        disable_storage_trial(directory)
    runner = CaseRunner(directory, plant, tmp_path)
    if "unrestricted_bounds" in case:
        runs = check_median_harm(case, runner, case["unrestricted_bounds"])
        assert any(runs), "no run does harm, so `unrestricted_bounds` is outdated"
        pytest.xfail(f"unrestricted storage does harm: {runs}")
    else:
        CHECKS[case["expect"]](case, runner)


@pytest.mark.parametrize("name, plant", [run for run in RUNS if CASES[run[0]]["expect"] == "no_harm"])
def test_case_does_no_harm_with_the_storage_trial(name, plant, tmp_path):
    case, runner = CASES[name], CaseRunner(CASE_DIRECTORY / name, plant, tmp_path)
    if "radio_seeds" in case:
        check_no_harm(case, runner, policies=["local"])
        runs = check_median_harm(case, runner, dict.fromkeys(case["unrestricted_bounds"], 0))
        if any(runs):
            pytest.xfail(f"some seeds do harm at the defaults: {runs}")
    else:
        check_no_harm(case, runner)


@pytest.mark.parametrize("name", [name for name, case in CASES.items() if case["expect"] != "refused"],
                         ids=lambda name: f"{name}-native")
def test_case_that_runs_under_mesh_also_commissions(name, tmp_path):
    scenario_path = CASE_DIRECTORY / name / "scenario.toml"
    run = run_program("run", scenario_path, "--duration-h", 0.01, "--out", tmp_path / "run")
    commission = run_program("commission", scenario_path, "--out", tmp_path / "deployment")
    is_refused = run.returncode == BAD_INPUT_STATUS
    assert commission.returncode in ((0, BAD_INPUT_STATUS) if is_refused else (0,)), commission.stderr
