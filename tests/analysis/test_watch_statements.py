"""What the dashboard's page says about outages, ages and readings agrees with the run."""

import re

from conftest import append_table, find_pump_station, query_historian, run_successfully
from dashboard import start_watcher


def run_scenario(scenario_path, duration_h):
    directory = scenario_path.parent.parent / "run"
    run_successfully("run", scenario_path, "--out", directory, "--duration-h", duration_h, "--threads", 1,
                     "--force")
    return directory


def test_a_relay_that_returns_leaves_no_other_site_listed_as_down(page, tmp_path):
    run_successfully("generate", "--sites", 100, "--seed", 5, "--out", tmp_path / "city")
    scenario_path = tmp_path / "city/heavy.toml"
    append_table(scenario_path, "fault", kind="crash", start_s=3000, duration_s=600, sites=["R2"])
    append_table(scenario_path, "fault", kind="historian_disk_loss", start_s=3300, duration_s=60)
    with start_watcher(run_scenario(scenario_path, 1.2)) as watcher:
        page.open(watcher.url)
        assert page.list_texts("[data-key^='down'] .alarm-assets .link") == ["R2"]
        assert page.read_text("[data-key^='down'] time").startswith("last heard ")


def test_an_alarm_keeps_its_age_when_the_historian_loses_its_disk(page, city_copy):
    scenario_path = city_copy / "heavy.toml"
    site = find_pump_station(city_copy)[0]
    append_table(scenario_path, "fault", kind="sensor_stuck", start_s=600, duration_s=80_000, sites=[site])
    append_table(scenario_path, "fault", kind="historian_disk_loss", start_s=3000, duration_s=60)
    directory = run_scenario(scenario_path, 1)
    [(raised_ms,)] = query_historian(directory, "SELECT max(time_ms) FROM records WHERE site = ? AND "
                                                "reason = 'suspect_sensor' AND is_raised", site)
    with start_watcher(directory) as watcher:
        [alarm] = [alarm for alarm in watcher.read_state()["alarms"] if alarm["alarm"] == "suspect_sensor"]
        assert 1000 * alarm["start_s"] == raised_ms < 1_500_000 < alarm["occurrences"][0]["raised_ms"]
        page.open(watcher.url)
        age_min = int(re.fullmatch(r"(\d+) min ago", page.read_text("[data-key^='suspect'] time"))[1])
        assert abs(60 * age_min - (watcher.read_state()["time_s"] - alarm["start_s"])) <= 60
        page.search_asset(site)
        assert re.fullmatch(r"unknown; the suspect sensor last read [\d.]+ m",
                            dict(page.read_table("#asset-status"))["Level"])


def test_an_open_page_names_the_run_that_replaces_its_own(page, city_copy):
    with start_watcher(run_scenario(city_copy / "heavy.toml", 0.1)) as watcher:
        page.open(watcher.url)
        run_scenario(city_copy / "cloudburst.toml", 0.1)
        page.wait_for_text(".subtitle", "cloudburst")
