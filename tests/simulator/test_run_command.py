"""`stormmesh run` as a user sees it: exit statuses, the output directory and the formats of its files."""
import csv
import json
import os
import shutil
import sqlite3
import subprocess
from pathlib import Path

import pytest
from all_storage import disable_storage_trial

PROGRAM = os.environ["STORMMESH_PROGRAM"]
SUMMARY_KEYS = {
    "water": "inflow_ml treated_ml river_spill_ml flood_ml other_outflow_ml initial_storage_ml "
             "final_storage_ml outfalls_ml",
    "control": "decision_count fallback_decision_count over_limit_site_s hardware_trip_count "
               "max_pump_starts_per_hour max_gate_reversals_per_hour",
    "radio": "frame_count collision_count peak_airtime_fraction news_age_p50_s news_age_p99_s news_age_max_s",
    "promises": "P1 P2 P3 P4",
    "run": "wall_s simulated_s missed_deadline_count",
}


def run_program(*arguments):
    return subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True)


def read_summary(directory):
    return json.loads((directory / "summary.json").read_text())


def read_trace(directory, name):
    with open(directory / "trace" / f"{name}.csv", newline="") as file:
        return list(csv.DictReader(file))


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    directory = tmp_path_factory.mktemp("city")
    assert run_program("generate", "--sites", 40, "--seed", 1, "--out", directory).returncode == 0
    disable_storage_trial(directory)
    return directory / "scenario.toml"


@pytest.fixture(scope="module")
def traced_run(scenario, tmp_path_factory):
    directory = tmp_path_factory.mktemp("traced")
    result = run_program("run", scenario, "--out", directory, "--duration-h", 4, "--trace")
    assert result.returncode == 0, result.stdout + result.stderr
    return directory


@pytest.mark.parametrize("policy", ["mesh", "local", "passive", "equal-filling"])
def test_every_policy_writes_a_complete_summary_with_a_closed_balance(scenario, tmp_path, policy):
    """P3."""
    result = run_program("run", scenario, "--out", tmp_path, "--policy", policy, "--duration-h", 1.0025)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "Water balance" in result.stdout
    summary = read_summary(tmp_path)
    for table, keys in SUMMARY_KEYS.items():
        assert set(keys.split()) <= set(summary[table])
    water = summary["water"]
    assert water["inflow_ml"] > 0
    assert water["inflow_ml"] + water["initial_storage_ml"] == sum(
        water[f"{term}_ml"] for term in ["treated", "river_spill", "flood", "other_outflow", "final_storage"])
    assert summary["run"]["simulated_s"] == 3609
    assert summary["promises"]["P3"]["checked_count"] > 0
    assert (summary["control"]["decision_count"] > 0) == (policy != "passive")


def test_every_traced_command_is_in_the_historian(traced_run):
    """P2."""
    with sqlite3.connect(traced_run / "historian.sqlite") as database:
        rows = database.execute(
            "SELECT site, epoch, sequence, asset, value FROM records WHERE kind = 'command'")
        logged_values = {row[:4]: row[4] for row in rows}
    actuations = read_trace(traced_run, "actuations")
    assert actuations
    for row in actuations:
        key = (row["site"], int(row["epoch"]), int(row["sequence"]), row["asset"])
        assert logged_values[key] == pytest.approx(float(row["value"]), abs=1e-6)


@pytest.mark.parametrize("name, header", [
    ("actuations", "time_ms,site,epoch,sequence,asset,value,true_depth_m,data_age_ms"),
    ("offers", "time_ms,site,offer_lps"),
    ("holdings", "time_ms,site,branch,flow_lps"),
    ("releases", "time_ms,site,flow_lps,reason"),
])
def test_trace_files_have_their_columns_and_ascend_in_time(traced_run, name, header):
    rows = read_trace(traced_run, name)
    assert ",".join(rows[0]) == header
    times_ms = [int(row["time_ms"]) for row in rows]
    assert times_ms == sorted(times_ms)


def test_a_run_is_replaced_only_with_force(scenario, tmp_path):
    arguments = ["run", scenario, "--out", tmp_path, "--duration-h", 0.1]
    assert run_program(*arguments, "--seed", 5, "--trace").returncode == 0
    refused = run_program(*arguments, "--seed", 6)
    assert refused.returncode == 2 and "--force" in refused.stderr
    assert read_summary(tmp_path)["run"]["seed"] == 5
    assert run_program(*arguments, "--seed", 6, "--force").returncode == 0
    assert read_summary(tmp_path)["run"]["seed"] == 6
    assert not (tmp_path / "trace").exists()


@pytest.mark.parametrize("option, value", [
    ("--policy", "best"), ("--plant", "other"), ("--threads", "0"), ("--seed", "-1"), ("--duration-h", "0"),
    ("--duration-h", "nan"), ("--treatment", "NOWHERE"),
])
def test_bad_usage_exits_2_and_keeps_the_earlier_run(scenario, traced_run, option, value):
    result = run_program("run", scenario, "--out", traced_run, "--force", option, value)
    assert result.returncode == 2
    assert option in result.stderr or value in result.stderr
    assert read_summary(traced_run)["run"]["simulated_s"] == 4 * 3600


def test_a_gate_that_a_local_latch_holds_open_breaks_no_promise(tmp_path):
    shutil.copytree(Path(__file__).parents[2] / "examples/pilot", tmp_path, dirs_exist_ok=True)
    sites_path, scenario_path = tmp_path / "sites.csv", tmp_path / "scenario.toml"
    sites_path.write_text(sites_path.read_text().replace(",shadow", ",mesh"))
    with open(scenario_path, "a") as scenario:
        scenario.write('[[fault]]\nkind = "local_latch"\nstart_s = 60\nduration_s = 30000\nsites = ["R6"]\n')
    result = run_program("run", scenario_path, "--out", tmp_path / "run", "--duration-h", 8)
    assert result.returncode == 0, result.stdout + result.stderr
