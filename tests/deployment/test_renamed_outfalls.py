"""The return of a period that precedes the rename of an outfall."""

import csv
import json
import re
from collections.abc import Callable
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


def rename_outfall(pilot: Pilot, has_meter: bool) -> int:
    """Renames CSO_R2 to CSO_NEW, and returns `time_ms` of the first record under the new name."""
    for path in (*pilot.path.glob("*.inp"), *([pilot.deployment / "field.toml"] if has_meter else [])):
        replace_text(path, "CSO_R2", "CSO_NEW")
    pilot.apply_scenario()
    return int(wait_until(lambda: pilot.query(
        "SELECT time_ms FROM records WHERE asset = 'CSO_NEW' ORDER BY epoch, sequence LIMIT 1"))[0][0])


def test_a_later_return_omits_the_old_name_of_an_outfall_without_a_meter(pilot: Pilot) -> None:
    replace_text(pilot.path / "field.toml", r"^totalisers\.CSO_R2 = .*", "")
    pilot.commission()
    pilot.start_everything()
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE asset = 'CSO_R2'"))
    time_ms = rename_outfall(pilot, has_meter=False)
    start_unix_s = pilot.read_config("historian")["program"]["calendar"]["start_unix_s"]
    period_start = datetime.fromtimestamp(start_unix_s + time_ms // 1000, timezone.utc)
    pilot.run_command("report", "--from", f"{period_start:%FT%TZ}")
    with open(pilot.deployment / "return.csv") as file:
        names = [row["outfall"] for row in csv.DictReader(file)]
    assert "CSO_NEW" in names
    assert "CSO_R2" not in names
    pilot.run_command("report")
    assert "\nCSO_R2," in (pilot.deployment / "return.csv").read_text()


def test_the_dashboard_does_not_list_the_old_name_of_an_outfall_as_unknown(
        running_pilot: Pilot, fetch_dashboard: Callable[[str], str]) -> None:
    def list_known_names() -> set[str]:
        """Empty until the dashboard has a current reading under the new name."""
        state = json.loads(fetch_dashboard("/api/state"))
        known_names = {name for index, name in enumerate(names) if index not in state["unknown_outfalls"]}
        return known_names if state["phase"] == "running" and "CSO_NEW" in known_names else set()

    running_pilot.add_spill("R2", 5000)
    rename_outfall(running_pilot, has_meter=True)
    running_pilot.wait_for_reading("R2")
    page = fetch_dashboard("/")
    nodes, _ = json.JSONDecoder().raw_decode(page, page.index('[{"name":', page.index('"nodes":[{"name":')))
    names = [node["name"] for node in nodes]
    assert "CSO_NEW" in names
    assert "CSO_R2" not in set(names) - wait_until(list_known_names)
    spills = json.loads(fetch_dashboard("/api/state"))["spills"]
    assert [(spill["total_ml"], spill["has_unknown_volume"], spill["is_spilling"]) for spill in spills
            if names[spill["node"]] == "CSO_R2"] == [(5_000_000, False, False)]
    running_pilot.plcs["R2"].pending_steps_litres.extend([1] * 100_000)
    assert wait_until(lambda: re.findall(r'active_alarm{alarm="spill",site="R2",outfall="([^"]*)"',
                                         fetch_dashboard("/metrics"))) == ["CSO_NEW"]


def test_a_name_without_a_reading_or_an_unknown_interval_has_no_row(running_pilot: Pilot) -> None:
    pilot = running_pilot
    pilot.wait_for_reading("R2")
    [(read_ms,)] = pilot.query("SELECT max(time_ms) FROM records WHERE asset = 'CSO_R2'")
    wait_until(lambda: pilot.query("SELECT 1 FROM heartbeat WHERE time_ms > ?", read_ms + 10_000))
    rename_outfall(pilot, has_meter=True)
    pilot.add_spill("R2", 20)
    [(read_ms,)] = pilot.query("SELECT max(time_ms) FROM records WHERE asset = 'CSO_R2'")
    start_unix_s = pilot.read_config("historian")["program"]["calendar"]["start_unix_s"]
    period_start = datetime.fromtimestamp(start_unix_s + read_ms // 1000 + 1, timezone.utc)
    pilot.run_command("report", "--from", f"{period_start:%FT%TZ}")
    with open(pilot.deployment / "return.csv") as file:
        rows = {row["outfall"]: row for row in csv.DictReader(file)}
    assert "CSO_NEW" in rows
    assert "CSO_R2" not in rows or rows["CSO_R2"]["complete"] == "false", rows["CSO_R2"]


def test_the_return_and_the_spills_have_one_coverage_up_to_the_present(running_pilot: Pilot) -> None:
    def read_coverage(name: str) -> set[str]:
        with open(pilot.deployment / name) as file:
            return {row["coverage_percent"] for row in csv.DictReader(file) if row["outfall"] == "CSO_R2"}

    pilot = running_pilot
    pilot.add_spill("R2", 5000)
    pilot.run_command("report")
    assert len(read_coverage("return.csv")) == 1
    assert read_coverage("return.csv") == read_coverage("spills.csv")


def test_a_return_without_a_rename_needs_no_network_file(running_pilot: Pilot) -> None:
    running_pilot.wait_for_reading("R2")
    (running_pilot.deployment / "network.bin").write_bytes(b"damaged")
    running_pilot.run_command("report")
