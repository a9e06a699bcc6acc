"""What the report of a storm says, and how it is operated, on screens of each size and on paper."""

import csv
import datetime
import itertools
import math
import re

import pytest
from browser import PHONE_SIZE, TABLET_SIZE
from conftest import (GATE_NAME, OUTFALL_NAME, SITE_NAME, find_pump_station, format_m3,
                      query_historian, read_rows, read_water, run_storm)
from selenium.webdriver.common.keys import Keys


@pytest.fixture
def report(page, mesh_run):
    page.open((mesh_run / "report.html").as_uri())
    return page


@pytest.fixture(scope="module")
def waters(mesh_run, city_directory, tmp_path_factory):
    """Under mesh, local and passive."""
    runs = [run_storm(city_directory, tmp_path_factory.mktemp(name), name) for name in ("local", "passive")]
    return [read_water(run) for run in (mesh_run, *runs)]


def test_the_answer_agrees_with_separate_runs_of_local_and_passive(report, waters):
    name = OUTFALL_NAME
    spill = format_m3(waters[0]["river_spill_ml"])
    assert re.fullmatch(f"Policy mesh spilled {spill} m³ to the river: .* less than passive, .* local",
                        report.read_text("h1"))
    stored = format_m3(waters[0]["final_storage_ml"] - waters[2]["final_storage_ml"])
    assert f"still stored {stored} m³ more than under passive" in report.read_text("h1 + .note")
    expected_row = [name] + [format_m3(water["outfalls_ml"][name]) for water in waters]
    assert expected_row in report.read_table(".outfalls")
    assert report.read_table(".balance")[2][:2] == ["River spill", spill]
    assert report.list_texts(".promises .badge") == ["held"] * 4 and report.list_texts(".alert") == []
    assert report.run_script("return performance.getEntriesByType('resource')") == []
    assert {"Fallback", "Grant", "12/24 count"} <= set(report.list_texts(".glossary dt"))


def test_each_spill_of_the_csv_is_listed(report, mesh_run):
    starts = [row["start_utc"].replace("T", " ").rstrip("Z") for row in read_rows(mesh_run / "spills.csv")]
    assert [row[1] for row in report.read_table(".single-spills")] == sorted(starts) != []


def test_the_summary_gives_the_verdict_on_harm_and_each_policys_wear(report):
    values = dict(zip(report.list_texts(".tile .label"), report.list_texts(".tile .value")))
    assert values["harm"] == "none"
    assert report.list_texts(".equipment th") == ["", "mesh", "local", "passive"]


def test_the_spills_sort_by_the_clicked_column_in_either_direction(report, mesh_run):
    volumes_m3 = sorted(float(row["volume_m3"]) for row in read_rows(mesh_run / "spills.csv"))
    expected = [format_m3(1e6 * volume_m3) if volume_m3 >= 1 else "<1" for volume_m3 in volumes_m3]
    for order, texts in (("descending", expected[::-1]), ("ascending", expected)):
        report.find(".single-spills th:nth-child(4) button").click()
        assert [row[3] for row in report.read_table(".single-spills")] == texts != texts[::-1]
        assert report.list_texts(f".single-spills th[aria-sort={order}]") == ["Volume, m³"]


def test_the_search_is_the_first_tab_stop_and_the_slider_precedes_the_lists(report):
    assert report.list_tab_stops(1) == ["search"]
    report.run_script("document.querySelector('#map').focus()")
    assert "time" in report.list_tab_stops(5)


def test_the_slider_moves_the_map_and_a_click_selects_a_site(report):
    peak_image = report.read_map_image()
    report.find("#time").send_keys(Keys.HOME)
    start = report.read_text("#clock")
    assert start.endswith(" 00:00:00 UTC") and report.read_map_image() != peak_image
    report.find("#play").click()
    report.wait_until(lambda: report.read_text("#clock") != start)
    report.find("#play").click()

    report.search_asset(SITE_NAME)
    report.click_map(0, 20)
    assert report.read_text("#asset-name") != SITE_NAME
    report.click_map()
    assert report.read_text("#asset-name") == SITE_NAME


def test_a_command_is_explained_by_its_level_pressures_and_grant(report, mesh_run):
    time_ms, value = query_historian(
        mesh_run,
        "SELECT time_ms, value FROM records WHERE kind = 'command' AND reason = 'mesh' AND site = ?",
        SITE_NAME)[-1]
    report.open(f"{(mesh_run / 'report.html').as_uri()}?time_s={math.ceil(time_ms / 120_000) * 120}")
    report.search_asset(SITE_NAME)
    time = str(datetime.timedelta(seconds=time_ms // 1000))
    pattern = (rf"{time} UTCmesh{re.escape(GATE_NAME)} (?:to|stays at) ([\d.]+)%.*Level ([\d.]+) m.* "
               r"Pressure here (\d+)%, downstream (\d+)%. Grant ([\d.,]+) L/s")
    match = next(filter(None, (re.search(pattern, text) for text in report.list_texts(".events li"))))
    percent, depth_m, own, downstream, grant_lps = (float(text.replace(",", "")) for text in match.groups())

    def read_trace(name, key, column):
        with open(mesh_run / "trace" / name, newline="", errors="replace") as file:
            return [float(row[column]) for row in csv.DictReader(file)
                    if row[key] == SITE_NAME and int(row["time_ms"]) <= time_ms][-1]
    assert percent == pytest.approx(100 * value, abs=0.0051) and own + downstream > 0
    assert depth_m == pytest.approx(read_trace("actuations.csv", "site", "true_depth_m"), abs=0.06)
    assert grant_lps == pytest.approx(read_trace("holdings.csv", "branch", "flow_lps"), rel=0.01, abs=0.6)


def test_the_keyboard_finds_a_partial_name_and_a_reload_keeps_the_selection(report, city_directory):
    site, first_pump, second_pump = find_pump_station(city_directory)
    report.find("#time").send_keys(Keys.END)
    clock = report.read_text("#clock")
    report.find("#search").send_keys(first_pump[1:-1].lower())
    assert report.list_texts("#suggestions span") == [first_pump, second_pump]
    report.press_keys(Keys.DOWN, Keys.ENTER)
    assert report.driver.switch_to.active_element == report.find("#asset-panel")

    report.reload()
    assert (report.read_text("#asset-name"), report.read_text("#clock")) == (site, clock)
    assert report.read_text("#asset-facts strong") == f"pump {second_pump}"
    report.search_asset(site)
    report.press_keys(Keys.ESCAPE)
    assert not report.find("#asset-panel").is_displayed()
    report.press_keys("no such name")
    assert "No name contains" in report.read_text("#search-status")


@pytest.mark.parametrize("size", [PHONE_SIZE, TABLET_SIZE])
def test_a_small_screen_shows_the_slider_the_promises_and_the_selected_site(page, mesh_run, size):
    page.open((mesh_run / "report.html").as_uri(), size)
    page.search_asset(SITE_NAME)
    assert not page.has_horizontal_overflow() and page.list_boxes("header .subtitle")[0]["width"] > 300
    [slider], [panel] = page.list_boxes("#time"), page.list_boxes("#asset-panel")
    assert slider["width"] >= 200 and slider["bottom"] < panel["top"] < size[1] - 200
    assert [box["right"] < size[0] for box in page.list_boxes(".promises .badge")] == [True] * 4


def test_a_phone_has_large_buttons_and_whole_tables(page, mesh_run):
    page.open((mesh_run / "report.html").as_uri(), PHONE_SIZE)
    page.assert_usable_by_touch()


def test_a_link_to_a_gate_opens_at_its_panel(report):
    report.find("nav [href='#spills']").click()
    report.search_asset(GATE_NAME)
    url = report.driver.current_url
    report.driver.get("about:blank")
    for load_page in (lambda: report.open(url)), report.reload:
        load_page()
        assert 0 < report.list_boxes("#asset-name")[0]["top"] < 400


def test_back_from_a_spill_returns_to_its_row_and_the_earlier_selection(report):
    report.search_asset(SITE_NAME)
    report.find("#time").send_keys(Keys.HOME)
    selection = report.read_text("#asset-name, #clock")
    report.find("nav [href='#spills']").click()
    report.find(".single-spills td button").click()
    assert report.read_text("#asset-name") != SITE_NAME
    report.driver.back()
    report.wait_until(lambda: report.read_text("#asset-name, #clock") == selection)
    report.wait_until(lambda: 0 < report.list_boxes(".single-spills td button")[0]["top"] < 800)


def test_a_printout_has_the_rows_that_the_screen_scrolls_to_and_no_overlapping_charts(report, tmp_path):
    report.run_script("const body = document.querySelector('.logged-spills tbody');"
                      "for (let index = 0; index < 60; ++index) {"
                      "  body.appendChild(body.rows[0].cloneNode(true)).cells[0].textContent = `row${index}`;"
                      "}"
                      "matchMedia('print').onchange = ({ matches }) => matches && (window.printedBoxes ="
                      "  [...document.querySelectorAll('canvas:not([hidden] *)')]"
                      "    .map((canvas) => canvas.getBoundingClientRect().toJSON()))")
    text = report.print_to_pdf(tmp_path / "report.pdf")
    assert re.findall(r"row(\d+) .* 100\.0%", text) == list(map(str, range(60)))
    # Firefox prints a copy of the document, whose layout no script can read.
    if report.driver.name != "firefox":
        for first, second in itertools.combinations(report.run_script("return window.printedBoxes"), 2):
            assert first["right"] <= second["left"] or first["bottom"] <= second["top"]
