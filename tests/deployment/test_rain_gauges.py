"""One controller with a rain gauge's counter on pymodbus, the historian and the dashboard."""

import csv
import itertools
import json
import subprocess
import time

from conftest import GATE_SITES, PROGRAM, TIMEOUT_S, Pilot, replace_text, wait_until

COUNTER_ADDRESS = 30
GAUGE_LINE = f'rain_gauge = {{ counter = {{ address = {COUNTER_ADDRESS}, table = "input" }}, tip_mm = 0.2 }}'


def map_gauge(path):
    """In place of the example's gauges."""
    replace_text(path, r"^rain_gauge = .*\n", "")
    replace_text(path, r"^(\[sites\.R2\.modbus\])$", rf"\1\n{GAUGE_LINE}")


def set_tip_count(plc, tip_count):
    plc.store["i"].setValues(COUNTER_ADDRESS, [tip_count])
    plc.wait_for_reads()


def check_site(pilot):
    return subprocess.run([f"{PROGRAM}-controller", "--config", pilot.get_config_path("R2"), "--check"],
                          capture_output=True, text=True, timeout=TIMEOUT_S, check=True).stdout


def test_check_shows_the_gauge_that_apply_has_added(pilot):
    pilot.commission()
    counters = pilot.start_plc("R2").store["i"]
    assert "rain" not in check_site(pilot)
    map_gauge(pilot.deployment / "field.toml")
    output = pilot.apply_scenario("--offline")
    assert "field.toml maps 1." in output and "has_rain_gauge" in output
    counters.setValues(COUNTER_ADDRESS, [1234])
    assert "rain gauge: total 246.800 mm" in check_site(pilot)
    counters.setValues(COUNTER_ADDRESS, [0xFFFF])
    assert "rain gauge: no reading" in check_site(pilot)


def test_rain_reaches_the_view_and_the_dashboard_and_a_restart_books_none(pilot, fetch_dashboard):
    def wait_for_gauge(state, rain_mm):
        def has_arrived():
            gauges = json.loads(fetch_dashboard("/api/state"))["rain_gauges"]
            return [(gauge["state"], gauge.get("last_hour_mm")) for gauge in gauges] == [(state, rain_mm)]
        wait_until(has_arrived)

    map_gauge(pilot.path / "field.toml")
    pilot.commission()
    plc = pilot.start_plc("R2")
    plc.store["i"].setValues(COUNTER_ADDRESS, [5000])
    pilot.start_program("historian")
    pilot.start_program("R2")
    wait_until(lambda: pilot.list_sites_with("rain"))
    for tip_count in [5010, 0, 5]:
        set_tip_count(plc, tip_count)
    wait_for_gauge("counting", 3)
    assert pilot.query("SELECT site, round(sum(rain_mm), 3) FROM rain GROUP BY site") == [("R2", 3)]

    set_tip_count(plc, 0xFFFF)
    wait_for_gauge("dead", 3)
    alarms = json.loads(fetch_dashboard("/api/state"))["alarms"]
    assert "rain_gauge_fault" in [alarm["alarm"] for alarm in alarms]


def test_rain_that_was_counted_in_a_long_outage_is_not_the_last_hours(pilot, fetch_dashboard):
    def read_heartbeat_ms():
        return pilot.query("SELECT time_ms FROM heartbeat")[0][0]

    map_gauge(pilot.path / "field.toml")
    pilot.commission(speed=200)
    plc = pilot.start_plc("R2")
    plc.store["i"].setValues(COUNTER_ADDRESS, [5000])
    pilot.start_program("historian")
    pilot.start_program("R2")
    wait_until(lambda: pilot.list_sites_with("rain"))
    plc.refuses_requests = True
    plc.store["i"].setValues(COUNTER_ADDRESS, [5100])
    end_ms = read_heartbeat_ms() + 4_000_000
    wait_until(lambda: read_heartbeat_ms() > end_ms)
    plc.refuses_requests = False
    wait_until(lambda: pilot.query("SELECT 1 FROM rain WHERE rain_mm > 0"))
    [gauge] = wait_until(lambda: json.loads(fetch_dashboard("/api/state"))["rain_gauges"])
    assert (gauge["last_hour_mm"], gauge["is_lower_bound"]) == (0, True)


def test_heavy_rain_at_one_of_the_examples_gauges_revokes_the_permits_of_other_sites(
        running_pilot: Pilot) -> None:
    tip_counts = itertools.count(step=10)

    def add_rain_and_list_revoked_sites() -> set[str]:
        set_tip_count(running_pilot.plcs["N3"], next(tip_counts))
        return {site for site, in running_pilot.query(
            "SELECT site FROM records WHERE kind = 'permit' AND reason = 'revoked_by_rain'")}

    assert not add_rain_and_list_revoked_sites()
    wait_until(lambda: add_rain_and_list_revoked_sites() == set(GATE_SITES))


def test_a_revoked_and_removed_gauge_is_no_part_of_a_later_return(running_pilot: Pilot) -> None:
    pilot = running_pilot
    wait_until(lambda: pilot.list_sites_with("rain") == ["N3", "N7"])
    pilot.kill_program("N7")
    pilot.run_command("revoke", "N7")
    pilot.edit_sites(r"^N7,.*\n", "")
    pilot.apply_scenario()
    [(last_s,)] = pilot.query("SELECT max(time_ms) / 1000 FROM rain WHERE site = 'N7'")
    wait_until(lambda: pilot.query("SELECT 1 FROM heartbeat WHERE time_ms > ?", 1000 * last_s + 10_000))
    start_unix_s = pilot.read_config("historian")["program"]["calendar"]["start_unix_s"]
    pilot.run_command("report", "--from", time.strftime("%FT%TZ", time.gmtime(start_unix_s + last_s + 1)))
    with open(pilot.deployment / "daily_rain.csv") as file:
        assert {row["site"] for row in csv.DictReader(file)} == {"N3"}


def test_revoking_a_dead_gauge_changes_no_past_return(running_pilot: Pilot) -> None:
    def wait_for_duration(duration_s: int) -> str:
        end_s = pilot.query("SELECT time_ms / 1000 FROM heartbeat")[0][0] + duration_s
        wait_until(lambda: pilot.query("SELECT 1 FROM heartbeat WHERE time_ms > ?", 1000 * end_s))
        return time.strftime("%FT%TZ", time.gmtime(start_unix_s + end_s))

    def list_gauges(start: str, end: str) -> set[str]:
        pilot.run_command("report", "--from", start, "--to", end)
        with open(pilot.deployment / "daily_rain.csv") as file:
            return {row["site"] for row in csv.DictReader(file)}

    pilot = running_pilot
    start_unix_s = pilot.read_config("historian")["program"]["calendar"]["start_unix_s"]
    wait_until(lambda: pilot.list_sites_with("rain") == ["N3", "N7"])
    pilot.kill_program("N7")
    past_period = wait_for_duration(30), wait_for_duration(10)
    wait_for_duration(480)  # An outage is reported in this time.
    assert list_gauges(*past_period) == {"N3", "N7"}
    pilot.run_command("revoke", "N7")
    later_period = wait_for_duration(10), wait_for_duration(10)
    wait_for_duration(360)
    assert list_gauges(*past_period) == {"N3", "N7"}
    assert list_gauges(*later_period) == {"N3"}
