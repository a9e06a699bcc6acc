"""The alarm of a spill that only the meter has seen."""

import json
from collections.abc import Callable

import pytest

from conftest import Pilot, replace_text, wait_until


class MissingAlarm(Exception):
    pass


def test_a_spill_in_an_outage_of_the_controller_is_listed_as_returned(
        running_pilot: Pilot, fetch_dashboard: Callable[[str], str]) -> None:
    def list_spill_states() -> list[str]:
        alarms = json.loads(fetch_dashboard("/api/state"))["alarms"]
        return [alarm["state"] for alarm in alarms if alarm["alarm"] == "spill"]

    pilot = running_pilot
    pilot.wait_for_reading("R2")
    pilot.kill_program("R2")
    pilot.plcs["R2"].total_litres += 3000
    pilot.start_program("R2")
    wait_until(lambda: pilot.sum_spill_ml("R2") == 3_000_000)
    assert wait_until(list_spill_states) == ["returned"]
    wait_until(lambda: 'returned_alarm_age_seconds{alarm="spill",site="R2"' in fetch_dashboard("/metrics"))


@pytest.mark.xfail(strict=True, raises=MissingAlarm, reason="README.md, Known issues")
def test_a_flood_in_an_outage_of_the_controller_is_listed(
        pilot: Pilot, fetch_dashboard: Callable[[str], str]) -> None:
    def wait_for_duration(duration_ms: int) -> None:
        end_ms = pilot.query("SELECT time_ms FROM heartbeat")[0][0] + duration_ms
        wait_until(lambda: pilot.query("SELECT 1 FROM heartbeat WHERE time_ms > ?", end_ms))

    replace_text(pilot.path / "field.toml", r"^totalisers\.CSO_R2 ", "totalisers.R2 ")
    pilot.commission()
    pilot.start_everything()
    pilot.wait_for_reading("R2")
    pilot.kill_program("R2")
    pilot.plcs["R2"].total_litres += 3000
    wait_for_duration(300_000)
    pilot.start_program("R2")
    wait_until(lambda: pilot.sum_spill_ml("R2") == 3_000_000)
    wait_for_duration(120_000)
    if all(alarm["alarm"] != "flood" for alarm in json.loads(fetch_dashboard("/api/state"))["alarms"]):
        raise MissingAlarm("R2 has booked 3 m3 of flooding, and has no alarm `flood`")
