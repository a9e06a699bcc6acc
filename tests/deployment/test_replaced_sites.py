"""A site that replaces another, or returns after its removal."""

import json

import pytest

from conftest import replace_text, wait_until


@pytest.mark.parametrize("is_store_local", [True, False])
def test_a_gate_passes_to_another_site_only_without_a_lockout(running_pilot, is_store_local):
    pilot = running_pilot
    if not is_store_local:
        pilot.kill_program("historian")
        pilot.get_machine_path = lambda name: pilot.path / name / "installed.toml"
        pilot.start_program("historian")
    pilot.send_order("lockout", "G_R6")
    for path in (pilot.path / "city.inp", pilot.path / "sites.csv", pilot.deployment / "field.toml"):
        replace_text(path, r"\bR6\b", "R6B")
    replace_text(pilot.deployment / "field.toml", pilot.read_config("R6")["program"]["address"],
                 pilot.read_config("R6")["program"]["address"][:-2] + "17")
    assert "G_R6 cannot pass from site 'R6' to 'R6B'" in pilot.apply_scenario(
        expected_status=2 if is_store_local else 1)
    pilot.send_order("release", "G_R6")
    pilot.apply_scenario("--wait-s", 2, expected_status=1)
    assert "NOT in force" in pilot.run_command("lockout", "G_R6", "--by", "alice", expected_status=2)
    pilot.start_program("R6B")
    pilot.apply_scenario()
    pilot.kill_program("R6")
    pilot.send_order("lockout", "G_R6")


def test_a_site_that_is_added_again_is_awaited_until_its_next_removal(running_pilot, fetch_dashboard):
    pilot = running_pilot
    site_index = pilot.read_config("R6")["site"]["site"]
    sites_text = (pilot.path / "sites.csv").read_text()
    pilot.edit_sites("^R6,.*\n", "")
    pilot.apply_scenario()
    pilot.kill_program("R6")
    (pilot.path / "sites.csv").write_text(sites_text)
    pilot.apply_scenario("--wait-s", 2, expected_status=1)
    wait_until(lambda: site_index in json.loads(fetch_dashboard("/api/state"))["missing_sites"])
    assert json.loads(fetch_dashboard("/api/state"))["sites"][site_index]["mode"] != "retired"
    pilot.edit_sites("^R6,.*\n", "")
    pilot.start_program("R6")
    pilot.apply_scenario()
    wait_until(lambda: json.loads(fetch_dashboard("/api/state"))["sites"][site_index]["mode"] == "retired")
    assert not pilot.query("SELECT 1 FROM records WHERE site = 'R6' AND kind = 'gap'")
