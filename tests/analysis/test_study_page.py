"""The page of `stormmesh study`."""

import json
import shutil

import pytest
from browser import PHONE_SIZE
from conftest import OUTFALL_NAME, format_m3, open_edited_page, read_rows, run_successfully

# The hour at which each storm starts, and its mm/h in each of three hours. The second floods streets.
STORMS = {2: [6, 8, 4], 40: [10, 90, 5], 80: [5, 7, 6]}
YEAR_S = 365.25 * 86400


def get_intensity_mm_per_h(hourly_intensities, minute):
    """It alternates about the hour's mean, as measured rain varies."""
    return hourly_intensities[minute // 60] + (1 if minute % 10 else -1) if minute < 180 else 0


def run_study(city_directory, directory, step_minutes, duration_h):
    city = shutil.copytree(city_directory, directory / "city")
    header = (city / "rain/heavy.csv").read_text().splitlines()[0]
    rows = [[60 * start_h + minute] + [get_intensity_mm_per_h(intensities, minute)] * header.count(",")
            for start_h, intensities in STORMS.items() for minute in range(0, 181, step_minutes)]
    (city / "rain/heavy.csv").write_text("\n".join([header, *(",".join(map(str, row)) for row in rows)]))
    run_successfully("study", city / "heavy.toml", "--out", directory, "--duration-h", duration_h,
                     "--segment-h", 24, "--jobs", 2)
    return directory


@pytest.fixture(scope="module")
def directory(city_directory, tmp_path_factory):
    return run_study(city_directory, tmp_path_factory.mktemp("study"), 5, 108)


@pytest.fixture
def study(directory):
    return json.loads((directory / "study.json").read_text())


def test_the_page_shows_each_outfall_of_annual_csv_and_fits_a_phone(page, directory, study):
    page.open((directory / "study.html").as_uri(), PHONE_SIZE)
    passive_ml, mesh_ml = (policy["water"]["river_spill_ml"] for policy in study["policies"].values())
    assert f"from {format_m3(passive_ml)} to {format_m3(mesh_ml)} m³ in 4.5 days" in page.read_text("h1")
    rows = [row for row in read_rows(directory / "annual.csv") if row["outfall"].endswith(OUTFALL_NAME)]
    assert [OUTFALL_NAME, *(f"{float(row['volume_m3']):,.0f}" for row in rows),
            *(row["count_12_24"] for row in rows)] in page.read_table(".outfalls")
    assert page.read_table(".capture")[0][3:] == [
        f"{policy['captured_fraction']:.1%}" for policy in study["policies"].values()]
    assert not page.has_horizontal_overflow()
    assert "too coarse" not in page.read_text("#answer")


def test_the_worst_storm_comes_first_and_the_floods_are_counted_by_node(page, directory, study):
    page.open((directory / "study.html").as_uri())
    worst = study["storms"][1]
    assert page.read_table(".storms")[0][1:5] == [
        "105.0", "90.0", *(format_m3(worst[policy]["river_spill_ml"]) for policy in ("passive", "mesh"))]
    floods = {row[0]: row[1] for row in page.read_table(".floods")}
    assert "1" in floods.values()
    assert floods == {node["name"]: str(node["passive"]["storm_count"]) for node in study["flooded_nodes"]}


def test_tanks_wear_and_the_mismatch_at_cuts_are_shown_apart_from_the_promises(page, directory, study):
    page.open((directory / "study.html").as_uri())
    assert study["equivalent_tanks"] and sorted(page.read_table(".tanks")) == sorted(
        [tank["outfall"], format_m3(tank["volume_ml"])] for tank in study["equivalent_tanks"])
    mesh = study["policies"]["mesh"]
    assert page.read_table(".wear")[0][2] == f"{mesh['control']['gate_move_count']:,}" != "0"
    assert sum(int(row[3].replace(",", "")) for row in page.read_table(".actuators")
               if row[1] == "gate moves") == mesh["control"]["gate_move_count"]
    assert ["P3", "held", "held"] in page.read_table(".audits")
    assert page.read_table(".cuts")[0][2] == str(mesh["cuts"]["count"]) != "0"
    assert "P3 does not cover this water" in page.read_text("#method")


def test_a_decade_shows_yearly_rates_return_periods_harm_and_a_broken_promise(page, directory, study):
    study["duration_s"] = 10 * YEAR_S
    study["flooded_nodes"] = [{"name": "J1", "passive": {"storm_count": 2, "street_ml": 8e6},
                               "mesh": {"storm_count": 4, "street_ml": 9e6}}]
    for storm in study["storms"]:
        storm["harms"] = []
    study["storms"][2]["harms"] = ["adds 9 m3 of flooding"]
    study["policies"]["mesh"]["promises"]["P4"].update(
        verdict="BROKEN", violation_count=1, segments=[{"name": "mesh-0-39", "start_s": 0, "example": "x"}])
    open_edited_page(page, directory / "study.html", study)
    mesh_ml = study["policies"]["mesh"]["water"]["river_spill_ml"]
    assert page.read_text("h1").endswith(f"to {format_m3(mesh_ml / 10)} m³ a year")
    assert page.read_table(".floods") == [["J1", "2", "4", "5.0", "2.5", "8", "9"]]
    assert "floods are more frequent at 1 node" in page.read_text("#answer")
    assert [row[1:] for row in page.read_table(".harmful-storms")] == [["7 mm/h", "adds 9 m³ of flooding"]]
    assert page.list_texts(".alert strong")[0] == "P4 was broken under mesh, in 1 segment."


def test_hourly_rain_is_said_to_be_too_coarse(page, city_directory, tmp_path):
    page.open((run_study(city_directory, tmp_path, 60, 8) / "study.html").as_uri())
    assert "too coarse to show cloudbursts. Its time step is up to 60 min" in page.read_text("#answer")
