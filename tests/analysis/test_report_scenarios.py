"""The report's page for runs with faults, orders, unusual models and long durations."""

import re
import shutil
from pathlib import Path

from cluster.conftest import run_program
from conftest import (append_table, edit_model, find_pump_station, format_m3, open_report, read_rows,
                      read_water, run_storm, run_successfully)
from selenium.webdriver.common.keys import Keys


def test_a_model_that_starts_at_0400_has_only_labelled_clock_times(page, city_copy, tmp_path):
    edit_model(city_copy, rb"START_TIME 00", b"START_TIME 04")
    open_report(page, run_storm(city_copy, tmp_path / "run"), "--no-baselines")
    page.search_asset(find_pump_station(city_copy)[0])
    page.find("#time").send_keys(Keys.HOME, Keys.RIGHT)
    assert page.read_text("#clock") == "2026-06-01 04:02:00 UTC"
    assert page.list_texts(".events time")[-1] == "2026-06-01 04:00:00 UTC"
    assert re.findall(r"(?<!2026-06-01 )\d\d:\d\d:\d\d", page.read_text("main")) == []


def test_a_ring_belongs_to_its_outfall_when_another_has_the_same_coordinates(page, city_copy, tmp_path):
    edit_model(city_copy, rb"\[COORDINATES\][^[]*",
               lambda section: re.sub(rb"(?m)^((?:WWTP|CSO|=)\S*) .*", rb"\1 0 0", section[0]))
    directory = run_storm(city_copy, tmp_path / "run", "passive")
    open_report(page, directory, "--no-baselines")
    spilling = [row[0] for row in page.read_table(".spilling") if row[1] == "river"]
    page.run_script("window.labels = [];"
                    "document.querySelector('#map > canvas').getContext('2d').fillText ="
                    "  (text) => window.labels.push(text)")
    page.search_asset("WWTP")
    page.click_map()
    labels = page.run_script("return window.labels")
    assert spilling[0] in labels and "WWTP" not in labels
    assert page.read_text("#asset-name") == spilling[0]
    volume = format_m3(read_water(directory)["outfalls_ml"][spilling[0]])
    assert ["Spill in the whole run", f"{volume} m³"] in page.read_table("#asset-status")
    assert page.read_text("#asset-facts").startswith("River outfall, logged by site")


def test_only_the_runs_own_outfalls_count_as_spilled(page, city_directory, mesh_run, tmp_path):
    run_successfully("run", city_directory / "heavy.toml", "--out", tmp_path, "--duration-h", 0.1)
    shutil.copy(mesh_run / "baselines.json", tmp_path)
    open_report(page, tmp_path)
    assert page.read_table(".outfalls") != []
    assert re.search(r"\b0 of \d+ outfalls spilled under mesh", " ".join(page.list_texts("h3")))


def test_a_site_whose_log_never_arrived_is_unknown(page, city_copy, tmp_path):
    append_table(city_copy / "heavy.toml", "fault", kind="radio_loss", start_s=1800, duration_s=10**7,
                 fraction=1, value=1)
    result = run_program("run", city_copy / "heavy.toml", "--out", tmp_path / "run", "--duration-h", 6)
    assert result.returncode == 1
    open_report(page, tmp_path / "run", "--no-baselines")
    page.search_asset(find_pump_station(city_copy)[0])
    assert page.read_table("#asset-status")[0] == ["Mode", "unknown: no record"]
    assert re.search("Sites in fallback: (unknown|at least)", page.read_text(".outages"))
    assert "Log not received" in page.read_text(".alert")
    assert re.search("This run broke P2. A site's log had not reached the historian"
                     ".*lower bounds.*add a gateway",
                     page.read_text("#answer > :first-child"))


def test_the_map_marks_the_pump_that_is_locked_out_and_only_until_its_release(page, city_copy, tmp_path):
    site, _, second_pump = find_pump_station(city_copy)
    for order in ({"action": "lockout", "time_s": 60, "by": "crew"},
                  {"action": "release", "time_s": 20_700, "by": "foreman", "owner": "crew"}):
        append_table(city_copy / "heavy.toml", "operator", asset=second_pump, **order)
    open_report(page, run_storm(city_copy, tmp_path / "run"), "--no-baselines")
    page.search_asset(site)

    def list_red_marks():
        colours = [page.read_map_colour(x_px, -4) for x_px in (-7, 26)]
        return [red > 1.5 * green for red, green, _, _ in colours]
    assert list_red_marks() == [False, True]
    page.find("#time").send_keys(Keys.END)
    assert list_red_marks() == [False, False]
    assert [row[-1] for row in page.read_table(".orders")] == ["done", "removed by foreman"]
    page.click_map(19, 0)
    assert page.read_text("#asset-facts strong") == f"pump {second_pump}"


def test_the_report_and_the_comparison_name_the_node_that_floods_more_than_under_passive(page, tmp_path):
    city_copy = shutil.copytree(Path(__file__).with_name("seized_gate"), tmp_path / "city")
    directory = run_storm(city_copy, city_copy / "run")
    worst = max(read_rows(directory / "nodes.csv"), key=lambda row: float(row["flood_m3"]))
    run_successfully("report", directory)
    run_successfully("compare", city_copy / "heavy.toml", "--out", city_copy / "all", "--duration-h", 6)
    for path in (directory / "report.html", city_copy / "all/comparison.html"):
        page.open(path.as_uri())
        assert re.search(f"mesh causes more flooding at .*, most at {worst['node']} ",
                         page.read_text(".harm"))
        harms = [row[:3] for row in page.read_table(".harms")]
        assert [worst["node"], "mesh", "street flooding, m³"] in harms
        assert page.read_text(".captured").startswith("Captured in 2026: ")
        assert re.search(f"Policy mesh does harm: adds [\\d.,]+ m³ of flooding, most at {worst['node']} ",
                         page.read_text("#answer .alert"))
        assert ["mesh", "harm"] in [row[::2] for row in page.read_table(".verdicts") if "flood" in row[1]]
        floods = {row[0]: row for row in page.read_table(".floods")}
        mesh_column = page.list_texts(".floods th").index("mesh, m³")
        assert floods[worst["node"]][mesh_column] == format_m3(1e6 * float(worst["flood_m3"]))
    assert "mesh" not in page.read_text("h1") and "harm" in page.list_texts(".policies .badge")

    page.open((directory / "report.html").as_uri() + "?time_s=0")
    flooded_nodes = [row["node"] for row in read_rows(directory / "nodes.csv") if float(row["flood_m3"]) > 0]
    assert sorted(row[0] for row in page.read_table(".floods") if row[1] != "0") == sorted(flooded_nodes)
    page.find(".floods td button").click()
    assert page.read_text("#asset-name") == worst["node"]
    assert [worst["node"], "street"] in [row[:2] for row in page.read_table(".spilling")]
