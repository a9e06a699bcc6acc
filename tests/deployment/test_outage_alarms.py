"""The alarm of a spill that only the meter has seen."""

import json
from collections.abc import Callable

from conftest import Pilot, wait_until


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
