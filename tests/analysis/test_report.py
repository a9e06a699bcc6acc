"""The files that `stormmesh report` writes, and its page when a source is missing."""

import re
import shutil

import pytest
from cluster.conftest import run_program
from conftest import (GATE_NAME, OUTFALL_NAME, query_historian, read_rows, read_water, run_storm,
                      run_successfully, sum_spills_ml)


def test_p3_spills_add_up_and_names_stay_text_in_the_csv_and_the_database(mesh_run):
    rows = read_rows(mesh_run / "spills.csv")
    assert sum_spills_ml(mesh_run) == read_water(mesh_run)["river_spill_ml"] > 0
    assert {(row["dry_weather"], row["coverage_percent"]) for row in rows} == {("false", "100.0")}
    assert "'" + OUTFALL_NAME in {row["outfall"] for row in rows}
    assets = {asset for asset, in query_historian(mesh_run, "SELECT DISTINCT asset FROM records")}
    assert {OUTFALL_NAME, GATE_NAME} <= assets


def test_a_second_report_reuses_the_baselines_and_a_new_run_discards_them(mesh_run, city_directory, tmp_path):
    directory = shutil.copytree(mesh_run, tmp_path / "copy")
    assert "baseline" not in run_successfully("report", directory).stderr
    assert (directory / "report.html").read_bytes() == (mesh_run / "report.html").read_bytes()
    run_successfully("run", city_directory / "heavy.toml", "--out", directory, "--duration-h", 0.1, "--force")
    assert "baseline local" in run_successfully("report", directory).stderr


def test_a_run_without_a_historian_reports_its_spills_as_unknown(page, city_directory, tmp_path):
    directory = run_storm(city_directory, tmp_path / "run", "passive")
    assert "unknown" in run_successfully("report", directory, "--no-baselines").stderr
    rows = read_rows(directory / "spills.csv")
    assert len(rows) == len(read_water(directory)["outfalls_ml"]) - 1
    assert {(row["volume_m3"], row["coverage_percent"]) for row in rows} == {("", "0.0")}
    page.open((directory / "report.html").as_uri())
    assert {row[1] for row in page.read_table(".logged-spills")} == {"unknown"}


def test_a_changed_scenario_has_no_map_until_the_original_is_named(page, city_copy, city_directory, tmp_path):
    directory = run_storm(city_copy, tmp_path / "run")
    with open(city_copy / "rain/heavy.csv", "a") as file:
        file.write("\n")
    assert "has changed" in run_successfully("report", directory).stderr
    spills = (directory / "spills.csv").read_bytes()
    page.open((directory / "report.html").as_uri())
    assert "no map" in page.read_text(".notice") and page.list_texts("#map") == []

    assert run_program("report", directory, "--scenario", city_directory / "cells.toml").returncode == 2
    shutil.rmtree(city_copy)
    assert "no map" in run_successfully("report", directory).stderr
    result = run_successfully("report", directory, "--scenario", city_directory / "heavy.toml", "--quiet")
    assert result.stderr == "" and (directory / "spills.csv").read_bytes() == spills


def test_a_model_without_coordinates_gets_a_schematic_map(page, city_copy, tmp_path):
    model = city_copy / "city.inp"
    model.write_bytes(re.sub(rb"\[COORDINATES\][^[]*", b"", model.read_bytes()))
    directory = run_storm(city_copy, tmp_path / "run")
    run_successfully("report", directory, "--no-baselines")
    page.open((directory / "report.html").as_uri())
    assert page.read_text(".map-caption").startswith("Schematic")


@pytest.mark.parametrize("name", ["run.json", "summary.json", "time_series.bin", "historian.sqlite"])
def test_a_damaged_file_is_named_and_nothing_is_written(mesh_run, tmp_path, name):
    directory = shutil.copytree(mesh_run, tmp_path / "copy", ignore=shutil.ignore_patterns("*.html", "*.csv"))
    (directory / name).write_text("damaged")
    result = run_program("report", directory)
    assert result.returncode == 2 and name in result.stderr
    assert not (directory / "report.html").exists() and not (directory / "spills.csv").exists()
