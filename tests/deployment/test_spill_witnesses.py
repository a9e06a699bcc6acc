"""An instrument that fails never reads as no spill, and hides no alarm that another instrument shows."""

import csv
import json
import re
import signal
from collections.abc import Callable

import pytest

from conftest import Pilot, replace_text, wait_until

# R2's crest is at 2 m.
LEVEL_OVER_CREST_M = 2.25
LEVEL_OUT_OF_RANGE_M = 60
Fetch = Callable[[str], str]


def start_site(pilot: Pilot, site: str = "R2", mode: str = "mesh"):
    pilot.commission(mode)
    plc = pilot.start_plc(site)
    pilot.start_program("historian")
    pilot.start_program(site)
    wait_until(lambda: pilot.list_sites_with("overflow"))
    return plc


def read_priority(fetch: Fetch, alarm: str) -> str | None:
    match = re.search(rf'stormmesh_active_alarm{{alarm="{alarm}",site="R2",.*priority="(\w+)"',
                      fetch("/metrics"))
    return match and match[1]


def is_outfall_unknown(fetch: Fetch) -> bool:
    """The three other outfalls have no running controller."""
    return len(json.loads(fetch("/api/state"))["unknown_outfalls"]) == 4


def read_return(pilot: Pilot) -> dict[str, str]:
    pilot.run_command("report")
    with open(pilot.deployment / "return.csv") as file:
        return next(row for row in csv.DictReader(file) if row["outfall"] == "CSO_R2")


def wait_for_doubtful_reading(pilot: Pilot) -> None:
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE reason = 'at_crest' AND is_lower_bound"))


@pytest.mark.parametrize("mode", ["shadow", "mesh"])
def test_a_stopped_plc_pages_and_its_time_stays_unknown(
        pilot: Pilot, fetch_dashboard: Fetch, mode: str) -> None:
    plc = start_site(pilot, mode=mode)
    plc.frozen_clock_ms = plc.read_clock_ms()
    wait_until(lambda: read_priority(fetch_dashboard, "plc_failure") == "medium")
    assert is_outfall_unknown(fetch_dashboard)
    plc.frozen_clock_ms = None
    wait_for_doubtful_reading(pilot)
    assert read_return(pilot)["complete"] == "false"
    assert mode == "mesh" or not plc.written_addresses


@pytest.mark.parametrize("mode", ["shadow", "mesh"])
def test_a_short_power_cut_of_the_whole_site_is_unknown_and_a_restart_of_the_controller_is_not(
        pilot: Pilot, mode: str) -> None:
    def restart_controller(has_power_cut: bool) -> int:
        """Returns whether the first reading of the new boot is a lower bound."""
        pilot.kill_program("R2")
        plc.program.program_start_count += has_power_cut
        pilot.start_program("R2")
        pilot.wait_for_reading("R2")
        return pilot.query("SELECT is_lower_bound FROM records WHERE kind = 'overflow' "
                           "ORDER BY epoch DESC, sequence LIMIT 1")[0][0]

    plc = start_site(pilot, mode=mode)
    assert [restart_controller(has_power_cut) for has_power_cut in (True, False)] == [1, 0]
    assert read_return(pilot)["complete"] == "false"


def test_an_invalid_position_is_unknown_and_not_the_last_valid_one(
        pilot: Pilot, fetch_dashboard: Fetch) -> None:
    def read_positions() -> list[list[int | None]]:
        sites = json.loads(fetch_dashboard("/api/state"))["sites"]
        return [site["position_percents"] for site in sites if "position_percents" in site]

    plc = start_site(pilot, mode="shadow")
    wait_until(lambda: read_positions() == [[100]])
    plc.gates[0].move = lambda *_: None
    plc.gates[0].position = 65.535
    wait_until(lambda: read_priority(fetch_dashboard, "suspect_sensor"))
    assert read_positions() == [[None]]
    assert pilot.query("SELECT position FROM levels ORDER BY time_ms DESC LIMIT 1") == [(None,)]


def test_a_count_that_stands_still_without_a_level_is_unknown_and_pages(
        pilot: Pilot, fetch_dashboard: Fetch) -> None:
    plc = start_site(pilot)
    wait_until(lambda: not is_outfall_unknown(fetch_dashboard))
    plc.level_m = LEVEL_OUT_OF_RANGE_M
    wait_until(lambda: read_priority(fetch_dashboard, "suspect_sensor") == "medium")
    assert is_outfall_unknown(fetch_dashboard)
    wait_for_doubtful_reading(pilot)
    assert read_return(pilot)["complete"] == "false"


def test_an_unmetered_spill_lasts_until_a_level_shows_its_end(pilot: Pilot, fetch_dashboard: Fetch) -> None:
    replace_text(pilot.path / "field.toml", r"^.*CSO_R2 = .*\n", "")
    plc = start_site(pilot)
    plc.level_m = LEVEL_OVER_CREST_M
    wait_until(lambda: read_priority(fetch_dashboard, "spill"))
    plc.level_m = LEVEL_OUT_OF_RANGE_M
    wait_until(lambda: is_outfall_unknown(fetch_dashboard))
    assert read_priority(fetch_dashboard, "spill") == "high"
    plc.level_m = 0.3
    wait_until(lambda: not read_priority(fetch_dashboard, "spill"))


def test_an_unmetered_spill_in_the_historians_outage_is_listed(pilot: Pilot, fetch_dashboard: Fetch) -> None:
    replace_text(pilot.path / "field.toml", r"^.*CSO_R2 = .*\n", "")
    plc = start_site(pilot)
    pilot.kill_program("historian")
    for level_m in (LEVEL_OVER_CREST_M, 0.3):
        plc.level_m = level_m
        plc.wait_for_reads(400)
    pilot.start_program("historian")
    wait_until(lambda: any((alarm["alarm"], alarm["state"]) == ("spill", "returned")
                           for alarm in json.loads(fetch_dashboard("/api/state"))["alarms"]))


def test_an_added_site_takes_over_its_unmetered_overflow(pilot: Pilot) -> None:
    replace_text(pilot.path / "field.toml", r"^.*CSO_R2 = .*\n", "")
    all_sites = (pilot.path / "sites.csv").read_text()
    pilot.edit_sites(r"^R2,.*\n", "")
    pilot.commission("shadow")
    (pilot.path / "sites.csv").write_text(all_sites)
    pilot.apply_scenario("--offline")
    config = pilot.read_config("R2")
    crest = config["site"]["overflow_crest"]
    assert (config["totaliser_names"][crest["totaliser_index"]], crest["has_meter"]) == ("CSO_R2", False)


def test_a_level_over_the_crest_raises_spill_beside_a_dead_meter(
        pilot: Pilot, fetch_dashboard: Fetch) -> None:
    start_site(pilot).level_m = LEVEL_OVER_CREST_M
    wait_until(lambda: read_priority(fetch_dashboard, "spill") == "high")


def test_a_restart_does_not_end_the_alarm_of_a_spill(pilot: Pilot, fetch_dashboard: Fetch) -> None:
    replace_text(pilot.path / "field.toml", r"(CSO_R2 = \{)", r"\1 refresh_s = 900,")
    plc = start_site(pilot)
    pilot.add_spill("R2", 1000)
    wait_until(lambda: read_priority(fetch_dashboard, "spill"))
    pilot.processes["R2"].send_signal(signal.SIGTERM)
    pilot.processes.pop("R2").wait()
    pilot.start_program("R2")
    pilot.wait_for_reading("R2")
    assert read_priority(fetch_dashboard, "spill") == "high"
    # The new boot's status may reach the dashboard after its first reading.
    wait_until(lambda: is_outfall_unknown(fetch_dashboard))
    assert read_priority(fetch_dashboard, "spill") == "high"
    plc.level_m = 0.3
    wait_until(lambda: not read_priority(fetch_dashboard, "spill"))


@pytest.mark.parametrize("mode", ["shadow", "mesh"])
def test_a_float_raises_high_level_beside_a_gauge_that_reads_low(pilot: Pilot, fetch_dashboard: Fetch,
                                                                 mode: str) -> None:
    start_site(pilot, mode=mode).program.is_float_active = True
    wait_until(lambda: read_priority(fetch_dashboard, "high_level") == "medium")


def test_a_level_over_the_rim_raises_flood(pilot: Pilot, fetch_dashboard: Fetch) -> None:
    plc = start_site(pilot)
    plc.level_m = pilot.read_config("R2")["site"]["sensor_range_m"] - 1.9  # The range ends 2 m over the rim.
    wait_until(lambda: read_priority(fetch_dashboard, "flood") == "high")
    plc.level_m = 0.3
    wait_until(lambda: not read_priority(fetch_dashboard, "flood"))
