"""Expected failures, for the README's known issues. Each `assert` checks the set-up, and holds today."""

import csv
import json
from collections.abc import Callable
from datetime import datetime, timezone

import pytest

from conftest import Pilot, replace_text, wait_until

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")


def test_an_old_file_stays_withdrawn_without_a_control_block_or_a_historian(pilot: Pilot) -> None:
    replace_text(pilot.path / "field.toml", r'(5022"\n.*\n)control_block = .*\n', r"\1")
    pilot.commission()
    pilot.start_everything()
    old_text = pilot.get_machine_path("I1").read_text()
    assert "control_block" not in old_text
    pilot.edit_sites("^I1,,2.77", "I1,,2.5")
    pilot.apply_scenario()
    new_version = pilot.read_running_config("I1")["program"]["version"]
    wait_until(lambda: (new_version,) in pilot.query(
        "SELECT version FROM config_versions JOIN sites USING(site_id) WHERE name = 'I1'"))
    for name in ("I1", "historian"):
        pilot.kill_program(name)
    pilot.get_machine_path("I1").write_text(old_text)
    pilot.start_program("I1")
    wait_until(lambda: "booted into epoch" in pilot.read_log("I1")[pilot.log_offsets["I1"]:])
    pilot.plcs["I1"].wait_for_reads(100)
    warning = "is withdrawn; run `stormmesh apply`"
    is_withdrawn = warning in pilot.read_log("I1")

    pilot.start_program("historian")
    pilot.wait_for_log("I1", warning)
    if not is_withdrawn:
        pytest.fail("I1 runs its withdrawn file until a historian answers")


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
    if "CSO_R2" in names:
        pytest.fail(f"the return from {period_start} lists {names}")


def test_the_dashboard_does_not_list_the_old_name_of_an_outfall_as_unknown(
        running_pilot: Pilot, fetch_dashboard: Callable[[str], str]) -> None:
    def list_known_names() -> set[str]:
        """Empty until the dashboard has a current reading under the new name."""
        state = json.loads(fetch_dashboard("/api/state"))
        known_names = {name for index, name in enumerate(names) if index not in state["unknown_outfalls"]}
        return known_names if state["phase"] == "running" and "CSO_NEW" in known_names else set()

    running_pilot.wait_for_reading("R2")
    rename_outfall(running_pilot, has_meter=True)
    running_pilot.wait_for_reading("R2")
    page = fetch_dashboard("/")
    nodes, _ = json.JSONDecoder().raw_decode(page, page.index('[{"name":', page.index('"nodes":[{"name":')))
    names = [node["name"] for node in nodes]
    assert "CSO_NEW" in names
    if "CSO_R2" in set(names) - wait_until(list_known_names):
        pytest.fail("CSO_R2 stays in unknown_outfalls")
