"""Runs the sweep on small cities of every family."""
import csv
import os
import re

import pytest

from evaluation.variants import FAULT_KINDS
from sweep import FAMILIES, run_sweep


def run_small_sweep(tmp_path, options):
    """Returns the exit status and the CSV rows."""
    status = run_sweep([*options.split(), "--program", os.environ["STORMMESH_PROGRAM"], "--jobs", "2",
                        "--work-directory", str(tmp_path), "--csv", str(tmp_path / "runs.csv")])
    with (tmp_path / "runs.csv").open(newline="") as file:
        return status, list(csv.DictReader(file))


def test_every_variant_runs_and_a_repeated_sweep_reads_the_cache(tmp_path, capsys):
    options = (
        f"--families steep --sites 30 --storms cells --policies mesh --perfect-radio --reversed --faults 1 "
        f"--outages 1 --drain --reference {os.environ['STORMMESH_PROGRAM']} --reference-policies mesh "
        "--seeds 2")
    _, rows = run_small_sweep(tmp_path, options)
    assert "error:" not in capsys.readouterr().out
    assert {row["group"] for row in rows} == {
        "steep", "(restart)", "(power-cut)", *(f"({kind})" for kind in FAULT_KINDS)}
    spills_m3 = {row["column"]: float(row["spill_m3"]) for row in rows if row["group"] == "steep"}
    assert spills_m3.keys() == {"passive", "mesh", "perfect-radio", "reversed", "ref-mesh"}
    assert spills_m3["ref-mesh"] == spills_m3["mesh"] < spills_m3["passive"]
    assert run_small_sweep(tmp_path, options)[1] == rows  # The rows include wall times.


def test_a_fault_without_an_effect_has_no_cost(tmp_path, capsys):
    """`local` drives no actuator, so the crash of a controller changes no flow."""
    run_small_sweep(tmp_path, "--families steep --sites 30 --storms cells --policies local "
                    "--faults 1 --fault-kinds crash")
    assert re.findall(r"local[+-]([0-9.]+)%", capsys.readouterr().out) == ["0.0"]


def test_the_longer_runs_have_the_control_options(tmp_path, monkeypatch):
    pairs = []

    def record_longer_run(_program_path, run, _passive, run_longer):
        pairs.append((run.summary["water"], run_longer(run.summary["run"]["policy"], 0).summary["water"]))
        return []

    monkeypatch.setattr("evaluation.cases.find_harms", record_longer_run)
    run_small_sweep(tmp_path, "--families steep --sites 30 --storms cells --policies mesh "
                    "--control design_storm_mm_per_h=0 gate_deadband=0.05")
    assert [water == longer_water for water, longer_water in pairs] == [True]


def test_an_unreadable_scenario_fails_the_sweep(tmp_path, capsys):
    assert run_small_sweep(tmp_path, str(tmp_path / "missing.inp")) == (1, [])
    assert "missing.inp" in capsys.readouterr().out


@pytest.mark.parametrize("control", ["", "--control design_storm_mm_per_h=0"])
def test_control_passes_every_check_in_every_family(tmp_path, control):
    _, rows = run_small_sweep(tmp_path, f"--sites 30 --seeds 7 --storms-per-city 1 {control}")
    assert len(rows) == 3 * len(FAMILIES)
    assert [(row["case"], row["column"], row["failed_checks"]) for row in rows if row["failed_checks"]] == []
