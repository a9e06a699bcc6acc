"""What the report and the dashboard say about storage and rain permits agrees with `check` and the log."""

import json
import re
import shutil
from datetime import datetime

import pytest
from browser import PHONE_SIZE
from conftest import append_table, format_m3, open_report, query_historian, read_water, run_successfully
from dashboard import start_watcher

# In steps of 5 minutes: a shower that fills the storage, and then a cloudburst.
RAIN_MM_PER_H = [8] * 12 + [20, 40, 90, 90, 30, 0]
LAST_PERMITS_QUERY = "SELECT site, reason FROM records WHERE kind = 'permit'"


def run_town(scenario_path, directory):
    run_successfully("run", scenario_path, "--out", directory, "--duration-h", 3, "--threads", 1)
    return directory


@pytest.fixture(scope="session")
def town_scenario(tmp_path_factory):
    city = tmp_path_factory.mktemp("permits") / "city"
    run_successfully("generate", "--sites", 40, "--seed", 90000, "--storm-kinds", "cells", "--out", city)
    header = (city / "rain/cells.csv").read_text().splitlines()[0]
    rows = [f"{5 * index}" + f",{rate}" * header.count(",") for index, rate in enumerate(RAIN_MM_PER_H)]
    (city / "rain/cells.csv").write_text("\n".join([header, *rows, ""]))
    return city / "cells.toml"


@pytest.fixture(scope="session")
def town_run(town_scenario):
    directory = run_town(town_scenario, town_scenario.parent / "run")
    run_successfully("report", directory, "--quiet")
    return directory


def read_permit_sites(scenario_path):
    """By site that needs a permit: its revoking rain with the gauges, and the reason, from `check`."""
    lines = re.findall(r"'(\S+)' needs a permit, and hands over from (.+?)\. (.+)",
                       run_successfully("check", scenario_path).stdout)
    assert lines
    return {site: [rain, reason] for site, rain, reason in lines}


def list_permit_rows(page):
    return {row[0]: row for row in page.read_table(".storage-sites") if row[1] == "under a permit"}


def test_the_report_gives_the_reasons_of_check_and_the_revocations_of_the_log(page, town_scenario, town_run):
    page.open((town_run / "report.html").as_uri(), PHONE_SIZE)
    rows = list_permit_rows(page)
    assert {site: row[-2:] for site, row in rows.items()} == read_permit_sites(town_scenario)
    for site, row in rows.items():
        changes = query_historian(town_run, "SELECT time_ms, reason LIKE 'revoked%' FROM records "
                                            "WHERE kind = 'permit' AND site = ?", site)
        spans = list(zip([(0, 0), *changes], [*changes, (3 * 3_600_000, 0)]))
        assert int(row[3]) == sum(later[1] > earlier[1] for earlier, later in spans) > 0
        revoked_min = sum((later[0] - earlier[0]) * earlier[1] for earlier, later in spans) / 60_000
        assert abs(int(row[4].removesuffix(" min")) - revoked_min) <= 0.5
    assert not page.has_horizontal_overflow()
    page.assert_usable_by_touch()


def test_the_cost_of_the_permits_is_the_difference_from_unrestricted_storage(page, town_scenario, town_run,
                                                                             tmp_path):
    scenario_path = town_scenario.with_name(f"{tmp_path.name}.toml")
    scenario_path.write_text("control.design_storm_mm_per_h = 0\n" + town_scenario.read_text())
    spill_ml, unrestricted_ml = (read_water(directory)["river_spill_ml"]
                                 for directory in (town_run, run_town(scenario_path, tmp_path / "run")))
    assert spill_ml != unrestricted_ml
    page.open((town_run / "report.html").as_uri())
    direction = "less" if unrestricted_ml < spill_ml else "more"
    difference = format_m3(abs(spill_ml - unrestricted_ml))
    assert f"spilled {difference} m³ {direction}" in page.read_text(".permit-cost")
    [(site_count,)] = query_historian(
        town_run, "SELECT count(DISTINCT site) FROM records WHERE kind = 'permit' AND reason LIKE 'revoked%'")
    assert [[row[1], *row[3:5]] for row in page.read_table(".permit-storms")] == [
        [str(site_count), format_m3(spill_ml), format_m3(unrestricted_ml)]]
    assert "unrestricted" not in page.read_text("#answer")
    assert "leases: held · true flows: held · causes: held" in page.read_text("#promises")


def test_a_return_names_the_missing_permit_after_the_revocation(page, town_run):
    [(site, revoked_ms), *_] = query_historian(town_run, """
        SELECT permit.site, permit.time_ms FROM records AS permit
        JOIN records AS command USING (site, time_ms)
        WHERE permit.reason = 'revoked_by_rain' AND command.reason = 'hardware'
        ORDER BY permit.time_ms DESC""")
    frame_time_s = revoked_ms // 120_000 * 120 + 120
    page.open((town_run / "report.html").as_uri() + f"?asset=node:{site}&time_s={frame_time_s}")
    [*_, (state,)] = query_historian(town_run, "SELECT reason FROM records WHERE kind = 'permit' AND "
                                               "site = ? AND time_ms <= ?", site, 1000 * frame_time_s)
    assert dict(page.read_table("#asset-status"))["Rain permit"] == state.replace("_", " ")
    start_unix_s = json.loads((town_run / "run.json").read_text())["start_unix_s"]
    time = f"{datetime.utcfromtimestamp(start_unix_s + revoked_ms // 1000)} UTC"
    events = [text for text in page.list_texts(".events li") if text.startswith(time)]
    assert any("revoked by rainRain permitA gauge has shown" in text for text in events)
    assert any("own operationHanding over without a rain permit" in text for text in events)


def test_the_dashboard_shows_each_last_logged_permit(page, town_scenario, town_run):
    expected_states = {site: state.replace("_", " ")
                       for site, state in query_historian(town_run, LAST_PERMITS_QUERY)}
    with start_watcher(town_run) as watcher:
        page.open(watcher.url, PHONE_SIZE)
        rows = list_permit_rows(page)
        assert {site: row[-2:] for site, row in rows.items()} == read_permit_sites(town_scenario)
        assert {site: row[3] for site, row in rows.items()} == {site: expected_states[site] for site in rows}
        assert not page.has_horizontal_overflow()
        site = next(iter(rows))
        page.search_asset(site)
        permit = dict(page.read_table("#asset-status"))["Rain permit"]
        assert permit.startswith(f"{expected_states[site]} logged ")


def test_without_permits_the_report_says_what_gauges_would_gain(page, town_scenario, town_run, tmp_path):
    scenario_path = shutil.copytree(town_scenario.parent, tmp_path / "city") / town_scenario.name
    scenario_path.write_text("control.rain_permits = false\n" + scenario_path.read_text())
    open_report(page, run_town(scenario_path, tmp_path / "run"), "--no-baselines")
    sites = {row[0] for row in page.read_table(".storage-sites") if "rain_permits is false" in row[-1]}
    page_text = page.read_text("#permits")
    page.open((town_run / "report.html").as_uri())
    unsafe_sites = {row[0] for row in page.read_table(".storage-sites") if "no safe depth" in row[-1]}
    assert sites - unsafe_sites == read_permit_sites(town_scenario).keys()
    assert f"with gauges, would let {len(sites)} more sites store" in page_text


def test_a_crash_leaves_an_unknown_permit_and_an_unverified_end(page, town_scenario, tmp_path):
    scenario_path = shutil.copytree(town_scenario.parent, tmp_path / "city") / town_scenario.name
    site = next(iter(read_permit_sites(town_scenario)))
    append_table(scenario_path, "fault", kind="crash", start_s=1700, duration_s=200, sites=[site])
    directory = run_town(scenario_path, tmp_path / "run")
    open_report(page, directory, "--no-baselines")
    assert [row[:4] for row in page.read_table(".log-verification")] == [[site, "1", "0", "0"]]
    query = "SELECT reason FROM records WHERE kind = 'permit' AND site = ? AND time_ms <= 2400000"
    [*_, (last_state,)] = query_historian(directory, query, site)
    for time_s, state in (1800, "unknown"), (2400, last_state.replace("_", " ")):
        page.open((directory / "report.html").as_uri() + f"?asset=node:{site}&time_s={time_s}")
        assert dict(page.read_table("#asset-status"))["Rain permit"] == state


def test_a_damaged_plan_costs_only_its_own_part(page, town_run, tmp_path):
    directory = shutil.copytree(town_run, tmp_path / "run")
    (directory / "storage.json").write_text('{"format_version": 1, "sites": [{}]}')
    open_report(page, directory, "--no-baselines")
    assert "cannot say which sites store water" in page.read_text("#answer .notice")
    assert page.list_texts("#permits") == []
    with start_watcher(directory) as watcher:
        page.open(watcher.url)
        assert "storage.json" in page.read_text("#permits")
