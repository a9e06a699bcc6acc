"""On towns with random slow features, a study gives each outfall the answer of an unbroken run.

STORMMESH_STUDY_SEEDS=FIRST:END selects other towns.
"""
import json
import os
from pathlib import Path

import pytest
from conftest import read_rows, run_program, run_study, run_unbroken, write_scenario
from random_towns import write_town

SEED_RANGE = os.environ.get("STORMMESH_STUDY_SEEDS")
SEEDS = range(*map(int, SEED_RANGE.split(":"))) if SEED_RANGE else [1, 3, 6, 8, 9, 11]


def assert_same_spills(directory: Path, expected_directory: Path, tolerance: float) -> None:
    rows = [row for row in read_rows(directory / "annual.csv") if row["policy"] == "passive"]
    expected_rows = read_rows(expected_directory / "annual.csv")
    assert [row["count_12_24"] for row in rows] == [row["count_12_24"] for row in expected_rows]
    assert [float(row["volume_m3"]) for row in rows] == pytest.approx(
        [float(row["volume_m3"]) for row in expected_rows], rel=tolerance, abs=0.002)


@pytest.mark.parametrize("seed", SEEDS)
def test_each_outfall_and_storm_agrees_with_an_unbroken_run(tmp_path: Path, seed: int) -> None:
    """A third of the towns also run under `mesh`, where a broken promise would give exit status 1."""
    scenario = write_town(tmp_path, seed, has_control=seed % 3 == 2)
    summary = run_unbroken(scenario, tmp_path / "unbroken", "passive")
    run_program("study", scenario, "--out", tmp_path / "study", "--jobs", 2)
    assert_same_spills(tmp_path / "study", tmp_path / "unbroken", 1e-4)
    study = json.loads((tmp_path / "study/study.json").read_text())
    cuts = study["policies"]["passive"]["cuts"]
    assert cuts["count"] >= 5 and cuts["absolute_mismatch_ml"] == 0
    assert [storm["inflow_ml"] for storm in study["storms"]] == pytest.approx(
        [storm["inflow_ml"] for storm in summary["storms"]], rel=1e-4)


def test_the_phase_of_a_wet_well_is_no_effect_of_control(tmp_path: Path) -> None:
    """CSO1 is the overflow of a wet well that no controller affects."""
    scenario = write_town(tmp_path, 511, has_control=True)
    run_program("study", scenario, "--out", tmp_path / "study", "--jobs", 2)
    rows = [row for row in read_rows(tmp_path / "study/annual.csv") if row["outfall"] == "CSO1"]
    passive_m3, mesh_m3 = (sum(float(row["volume_m3"]) for row in rows if row["policy"] == policy)
                           for policy in ("passive", "mesh"))
    assert passive_m3 > 100 and mesh_m3 == pytest.approx(passive_m3, rel=1e-3)


def test_both_policies_are_cut_alike_in_a_town_without_pumps(tmp_path: Path) -> None:
    policies = run_study(write_scenario(tmp_path), tmp_path / "study")["policies"]
    assert policies["mesh"]["cuts"] == policies["passive"]["cuts"]
    assert policies["mesh"]["cuts"]["joined_count"] >= 5


@pytest.mark.parametrize("seed", SEEDS)
def test_each_outfall_agrees_at_the_tolerance_of_a_large_city(tmp_path: Path, seed: int) -> None:
    scenario = write_town(tmp_path, seed)
    run_unbroken(scenario, tmp_path / "unbroken", "passive")
    run_program("study", scenario, "--out", tmp_path / "study", "--jobs", 2, "--cut-tolerance-percent", 0.5)
    assert_same_spills(tmp_path / "study", tmp_path / "unbroken", 0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md, Known issues")
def test_a_parallel_study_keeps_the_phase_of_its_pumps(tmp_path: Path) -> None:
    """CSO1 spills 63 m3 in the first year of the study, and 85 m3 in that of the unbroken run."""
    scenario = write_town(tmp_path, 129)
    run_unbroken(scenario, tmp_path / "unbroken", "passive")
    run_program("study", scenario, "--out", tmp_path / "study", "--jobs", 2, "--cut-tolerance-percent", 0.5)
    assert_same_spills(tmp_path / "study", tmp_path / "unbroken", 0.01)
