"""`stormmesh report` and the page of `stormmesh compare`, read in headless Chromium."""

import contextlib
import json
import re
import shutil
import sqlite3

import pytest
from cluster.conftest import run_program, wait_until
from conftest import (DURATION_H, ENCODING, GATE_NAME, OUTFALL_NAME, SITE_NAME, convert_to_page_text,
                      read_rows, read_water, run_storm, run_successfully, sum_spills_ml)
from selenium.webdriver import ActionChains
from selenium.webdriver.common.keys import Keys


def format_m3(volume_ml):
    return f"{volume_ml / 1e6:,.0f}"


def query_historian(run_directory, statement, *parameters):
    with contextlib.closing(sqlite3.connect(run_directory / "historian.sqlite")) as database:
        database.text_factory = lambda text: text.decode(ENCODING)
        return database.execute(statement, parameters).fetchall()


@pytest.fixture(scope="module")
def mesh_run(city_directory, tmp_path_factory):
    directory = run_storm(city_directory, tmp_path_factory.mktemp("mesh"))
    assert run_successfully("report", directory, "--quiet").stderr == ""
    return directory


def test_the_answer_agrees_with_separate_runs_of_local_and_passive(page, mesh_run, city_directory, tmp_path):
    baselines = [run_storm(city_directory, tmp_path / policy, policy) for policy in ("local", "passive")]
    waters = [read_water(run) for run in (mesh_run, *baselines)]
    name = convert_to_page_text(OUTFALL_NAME)
    page.open((mesh_run / "report.html").as_uri())

    assert re.fullmatch(r"Policy mesh spilled .* than passive, .* local", page.read_text("h1"))
    expected_row = [name] + [format_m3(water["outfalls_ml"][name]) for water in waters]
    assert expected_row in page.read_table(".outfalls")
    assert page.read_table(".balance")[2][:2] == ["River spill", format_m3(waters[0]["river_spill_ml"])]
    assert [row[1] for row in page.read_table(".promises")] == ["held"] * 4
    assert page.driver.execute_script("return performance.getEntriesByType('resource')") == []


def test_the_slider_moves_the_map_and_a_click_shows_the_sites_commands(page, mesh_run):
    page.open((mesh_run / "report.html").as_uri())
    peak_image = page.read_map_image()
    page.find("#time").send_keys(Keys.HOME)
    assert page.read_text("#clock").startswith("00:00:00") and page.read_map_image() != peak_image
    page.find("#play").click()
    wait_until(lambda: not page.read_text("#clock").startswith("00:00:00"))
    page.find("#play").click()
    page.find("#time").send_keys(Keys.END)

    # A search centres the map on the site. A click beside it clears the selection, and one on it selects it.
    page.search_site(SITE_NAME)
    page.driver.execute_script("arguments[0].scrollIntoView()", page.find("#map"))
    ActionChains(page.driver).move_to_element_with_offset(page.find("#map"), 20, 0).click().perform()
    assert page.read_text("#site-name") != SITE_NAME
    ActionChains(page.driver).move_to_element(page.find("#map")).click().perform()
    assert page.read_text("#site-name") == SITE_NAME

    commands = query_historian(
        mesh_run, "SELECT time_ms, value, reason FROM records WHERE kind = 'command' AND site = ?", SITE_NAME)
    time_ms, value, reason = commands[-1]
    clock = f"{time_ms // 3600_000:02}:{time_ms // 60_000 % 60:02}:{time_ms // 1000 % 60:02}"
    [row] = [row for row in page.read_table(".events") if row[0] == clock and row[1].endswith("%")]
    description, percent = row[1].removesuffix("%").rsplit(" to ", 1)
    assert (description, row[2]) == (convert_to_page_text(GATE_NAME), reason)
    assert int(percent) == pytest.approx(100 * value, abs=0.51)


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


def test_the_comparison_page_shows_the_figures_of_its_json(page, city_directory, tmp_path):
    run_successfully("compare", city_directory / "heavy.toml", "--out", tmp_path, "--duration-h", DURATION_H,
                     "--jobs", 2)
    total = json.loads((tmp_path / "comparison.json").read_text())["total"]
    volumes_m3 = [figures["spill_m3"] for figures in total["policies"].values()] + [total["bound_m3"]]
    page.open((tmp_path / "comparison.html").as_uri())
    assert page.read_table(".storms")[-1][1:-1] == [f"{volume_m3:,.0f}" for volume_m3 in volumes_m3]
    assert convert_to_page_text(OUTFALL_NAME) in [row[0] for row in page.read_table(".outfalls")]
