"""Expected failures of the return. Each `assert` checks the set-up, and holds today."""

import csv
import time

import pytest

from conftest import Pilot, wait_until

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")


def test_revoking_a_cut_off_gauge_changes_no_past_return(running_pilot: Pilot) -> None:
    def wait_for_duration(duration_s: int) -> str:
        end_s = pilot.query("SELECT time_ms / 1000 FROM heartbeat")[0][0] + duration_s
        wait_until(lambda: pilot.query("SELECT 1 FROM heartbeat WHERE time_ms > ?", 1000 * end_s))
        return time.strftime("%FT%TZ", time.gmtime(start_unix_s + end_s))

    def list_gauges() -> set[str]:
        pilot.run_command("report", "--from", period_start, "--to", period_end)
        with open(pilot.deployment / "daily_rain.csv") as file:
            return {row["site"] for row in csv.DictReader(file)}

    pilot = running_pilot
    start_unix_s = pilot.read_config("historian")["program"]["calendar"]["start_unix_s"]
    wait_until(lambda: pilot.list_sites_with("rain") == ["N3", "N7"])
    for site in pilot.list_sites():
        pilot.kill_program(site)
    period_start, period_end = wait_for_duration(120), wait_for_duration(10)
    wait_for_duration(480)
    assert list_gauges() == {"N3", "N7"}
    pilot.run_command("revoke", "N7", "--wait-s", "5", expected_status=1)
    wait_until(lambda: pilot.query("SELECT 1 FROM sites WHERE name = 'N7' AND is_retired"))
    if "N7" not in list_gauges():
        pytest.fail(f"N7 has left the return from {period_start} to {period_end}")
