"""The return of a period that precedes the rename of an outfall."""

import csv
from datetime import datetime, timezone

from conftest import Pilot, replace_text, wait_until


def test_a_rename_in_an_outage_leaves_an_earlier_period_incomplete(running_pilot: Pilot) -> None:
    def wait_for_duration(duration_ms: int) -> int:
        end_ms: int = pilot.query("SELECT time_ms FROM heartbeat")[0][0] + duration_ms
        wait_until(lambda: pilot.query("SELECT 1 FROM heartbeat WHERE time_ms > ?", end_ms))
        return end_ms

    def read_completeness(edge_option: str) -> dict[str, str]:
        pilot.run_command("report", edge_option, edge)
        with open(pilot.deployment / "return.csv") as file:
            return {row["outfall"]: row["complete"] for row in csv.DictReader(file)
                    if row["outfall"] in ("CSO_R2", "CSO_NEW")}

    pilot, plc = running_pilot, running_pilot.plcs["R2"]
    pilot.wait_for_reading("R2")
    wait_for_duration(30_000)
    plc.refuses_requests = True
    start_unix_s = pilot.read_config("historian")["program"]["calendar"]["start_unix_s"]
    edge_s = start_unix_s + wait_for_duration(240_000) // 1000
    edge = f"{datetime.fromtimestamp(edge_s, timezone.utc):%FT%TZ}"
    wait_for_duration(30_000)
    plc.total_litres += 3000
    for path in (*pilot.path.glob("*.inp"), pilot.deployment / "field.toml"):
        replace_text(path, "CSO_R2", "CSO_NEW")
    pilot.apply_scenario()
    assert read_completeness("--to") == {"CSO_R2": "false"}
    plc.refuses_requests = False
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE kind = 'overflow' AND asset = 'CSO_NEW'"))
    assert read_completeness("--to") == {"CSO_R2": "false"}
    wait_for_duration(30_000)
    assert read_completeness("--from") == {"CSO_R2": "false", "CSO_NEW": "false"}
