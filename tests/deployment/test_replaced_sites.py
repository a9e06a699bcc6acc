"""A site that replaces another, or returns after its removal."""

import contextlib
import json
import re
import signal
import sqlite3

import pytest

from conftest import TIMEOUT_S, Pilot, replace_text, run_program, wait_until
from plc_program import SET
from plcs import compute_test_stamp


def rename_site(pilot, old_name, new_name, port_suffix):
    for path in (pilot.path / "city.inp", pilot.path / "sites.csv", pilot.deployment / "field.toml"):
        replace_text(path, rf"\b{old_name}\b", new_name)
    address = pilot.read_config(old_name)["program"]["address"]
    replace_text(pilot.deployment / "field.toml", address, f"{address[:-2]}{port_suffix}")


def wait_for_catch_up(pilot):
    """Reads the store of the running historian, which may be installed outside the deployment."""
    uri = f"file:{pilot.get_machine_path('historian').parent}/historian.sqlite?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=TIMEOUT_S)) as database:
        wait_until(lambda: not database.execute("SELECT 1 FROM lacking_sites").fetchall())


@pytest.mark.parametrize("is_store_local", [True, False])
def test_a_gate_passes_to_another_site_only_without_a_lockout(running_pilot, is_store_local):
    pilot = running_pilot
    if not is_store_local:
        pilot.kill_program("historian")
        for path in list(pilot.deployment.glob("historian.sqlite*")):
            path.unlink()
        pilot.get_machine_path = lambda name: pilot.path / name / "installed.toml"
        pilot.start_program("historian")
    pilot.send_order("lockout", "G_R6")
    rename_site(pilot, "R6", "R6B", 17)
    assert "G_R6 cannot pass from site 'R6' to 'R6B'" in pilot.apply_scenario(
        expected_status=2 if is_store_local else 1)
    pilot.send_order("release", "G_R6")
    wait_for_catch_up(pilot)
    pilot.apply_scenario("--wait-s", 10, expected_status=1)
    assert "NOT in force" in pilot.run_command("lockout", "G_R6", "--by", "alice", expected_status=2)
    pilot.plcs["R6"].program.test_stamp = compute_test_stamp("R6B", 1)
    pilot.start_program("R6B")
    pilot.apply_scenario()
    pilot.kill_program("R6")
    pilot.send_order("lockout", "G_R6")


def test_a_gate_does_not_pass_to_another_site_during_a_catch_up(running_pilot):
    pilot = running_pilot
    pilot.kill_program("R6")
    pilot.kill_program("historian")
    pilot.start_program("historian")
    wait_until(lambda: ("R6",) in pilot.query("SELECT name FROM lacking_sites JOIN sites USING(site_id)"))
    rename_site(pilot, "R6", "R6B", 17)
    assert "may lack its orders" in pilot.apply_scenario("--wait-s", 2, expected_status=2)


def test_a_gate_passes_to_another_site_once_every_gateway_is_revoked(pilot):
    pilot.edit_sites("true", "false")
    pilot.edit_sites("^(R6,.*)false", r"\1true")
    pilot.commission()
    pilot.start_everything()
    pilot.run_command("revoke", "R6")
    pilot.kill_program("historian")
    pilot.start_program("historian")
    wait_until(lambda: pilot.query("SELECT 1 FROM heartbeat, sites WHERE is_catching_up AND is_retired"))
    rename_site(pilot, "R6", "R6B", 17)
    assert "R6B: new site" in pilot.apply_scenario("--dry-run")


def test_a_store_that_the_historian_does_not_use_blocks_no_change(running_pilot):
    pilot = running_pilot
    pilot.kill_program("historian")
    with contextlib.closing(sqlite3.connect(pilot.deployment / "historian.sqlite")) as database, database:
        database.execute("UPDATE heartbeat SET is_catching_up = 1")
    pilot.get_machine_path = lambda name: pilot.path / name / "installed.toml"
    pilot.start_program("historian")
    rename_site(pilot, "R6", "R6B", 17)
    wait_until(lambda: run_program("apply", pilot.deployment, pilot.scenario, "--dry-run").returncode == 0)


def test_a_release_reaches_the_retired_site_that_has_the_lockout(running_pilot):
    pilot = running_pilot
    pilot.send_order("lockout", "G_N3")
    for site in ("N3", "R6"):
        pilot.run_command("revoke", site)
    pilot.kill_program("historian")
    # As if the later site had once driven that gate.
    replace_text(pilot.get_config_path("historian"), r'"G_R6"', '"G_R6", "G_N3"')
    pilot.start_program("historian")
    wait_until(lambda: run_program("release", pilot.deployment, "G_N3", "--by", "alice", "--wait-s", 2)
               and len(pilot.query("SELECT 1 FROM orders")) > 1)
    assert len(pilot.query("SELECT DISTINCT site_id FROM orders")) == 1


def test_a_gap_ends_the_log_of_a_site_that_is_revoked_after_its_return(running_pilot):
    pilot = running_pilot
    sites_text = (pilot.path / "sites.csv").read_text()
    pilot.edit_sites("^N9,.*\n", "")
    pilot.apply_scenario()
    pilot.kill_program("N9")
    (pilot.path / "sites.csv").write_text(sites_text)
    pilot.apply_scenario("--wait-s", 10, expected_status=1)
    pilot.run_command("revoke", "N9")
    wait_until(lambda: "N9" in pilot.list_sites_with("gap"))


def test_a_site_that_is_added_again_is_awaited_until_its_next_removal(running_pilot, fetch_dashboard):
    pilot = running_pilot
    site_index = pilot.read_config("R6")["site"]["site"]
    sites_text = (pilot.path / "sites.csv").read_text()
    pilot.edit_sites("^R6,.*\n", "")
    pilot.apply_scenario()
    pilot.kill_program("R6")
    (pilot.path / "sites.csv").write_text(sites_text)
    pilot.apply_scenario("--wait-s", 10, expected_status=1)
    wait_until(lambda: site_index in json.loads(fetch_dashboard("/api/state"))["missing_sites"])
    assert json.loads(fetch_dashboard("/api/state"))["sites"][site_index]["mode"] != "retired"
    pilot.edit_sites("^R6,.*\n", "")
    pilot.start_program("R6")
    pilot.apply_scenario()
    wait_until(lambda: json.loads(fetch_dashboard("/api/state"))["sites"][site_index]["mode"] == "retired")
    assert not pilot.query("SELECT 1 FROM records WHERE site = 'R6' AND kind = 'gap'")


def test_a_gateway_stays_until_a_successor_that_waits_for_it_runs(pilot):
    pilot.edit_sites("true", "false")
    sites_text = (pilot.path / "sites.csv").read_text()
    pilot.edit_sites("^(R2,.*)false", r"\1true")
    pilot.edit_sites("^I1,.*\n", "")
    pilot.commission()
    pilot.start_everything()
    (pilot.path / "sites.csv").write_text(sites_text)
    pilot.edit_sites("^(I1,.*)false", r"\1true")
    for options in (["--dry-run"], []):
        assert "Keep `gateway` true for 'R2'" in pilot.apply_scenario(*options, expected_status=2)
    assert not pilot.get_config_path("I1").exists()
    pilot.edit_sites("^(R2,.*)false", r"\1true")
    pilot.apply_scenario("--wait-s", 1, expected_status=1)
    pilot.start_plc("I1")
    pilot.start_program("I1")
    pilot.apply_scenario()
    pilot.edit_sites("^(R2,.*)true", r"\1false")
    pilot.apply_scenario()
    assert [pilot.read_running_config(name)["site"]["is_gateway"] for name in ("I1", "R2")] == [True, False]


@pytest.mark.parametrize("pattern, replacement", [("^N3,G_N3,2.34", "N3,G_N3,2.2"),
                                                  ("^(N3,.*)mesh", r"\1shadow")])
def test_a_site_with_an_old_image_does_not_drive_with_a_withdrawn_limit(running_pilot, pattern, replacement):
    pilot = running_pilot
    old_text = pilot.get_machine_path("N3").read_text()
    pilot.edit_sites(pattern, replacement)
    pilot.apply_scenario()
    new_site = pilot.read_running_config("N3")["site"]
    pilot.kill_program("N3")
    pilot.get_machine_path("N3").write_text(old_text)
    gate, commands = pilot.plcs["N3"].gates[0], []
    apply_command = gate.apply_command
    gate.apply_command = lambda command, time_ms: commands.append(command) or apply_command(command, time_ms)
    pilot.start_program("N3")
    pilot.wait_for_log("N3", "is withdrawn; run `stormmesh apply`, so the site runs in shadow mode")
    [epoch, *_] = wait_until(
        lambda: re.findall(r"booted into epoch (\d+)", pilot.read_log("N3")[pilot.log_offsets["N3"]:]))
    pilot.plcs["N3"].wait_for_reads(100)
    if new_site["mode"] == "mesh":
        pilot.send_order("lockout", "G_N3")
    assert not [command for command in commands if command.kind == SET and command.key_epoch >= int(epoch)]

    # It exits 1 while a site is in shadow mode against its file.
    pilot.apply_scenario()
    assert pilot.read_running_config("N3")["site"] == new_site


def test_a_site_with_an_old_image_from_shadow_mode_takes_lockouts_and_does_not_drive(pilot: Pilot) -> None:
    pilot.commission("shadow")
    pilot.start_everything()
    old_text = pilot.get_machine_path("N3").read_text()
    pilot.edit_sites(",shadow$", ",local")
    pilot.apply_scenario()
    new_site = pilot.read_running_config("N3")["site"]
    pilot.kill_program("N3")
    pilot.get_machine_path("N3").write_text(old_text)
    pilot.start_program("N3")
    pilot.send_order("lockout", "G_N3")
    [gate] = pilot.plcs["N3"].gates
    assert gate.is_locked_out and not gate.is_driven
    assert "is withdrawn; run `stormmesh apply`" in pilot.read_log("N3")

    pilot.apply_scenario()
    assert pilot.read_running_config("N3")["site"] == new_site
    pilot.send_order("release", "G_N3")


def test_a_site_without_a_control_block_learns_from_the_historian_that_its_file_is_withdrawn(
        pilot: Pilot) -> None:
    def list_alarm_epochs() -> list[tuple[int]]:
        return pilot.query("SELECT epoch FROM records WHERE site = 'I1' AND kind = 'alarm' AND "
                           "reason = 'plc_defect'")

    replace_text(pilot.path / "field.toml", r'(5022"\n.*\n)control_block = .*\n', r"\1")
    pilot.commission()
    pilot.start_everything()
    old_text = pilot.get_machine_path("I1").read_text()
    assert "control_block" not in old_text
    pilot.edit_sites("^I1,,2.77", "I1,,2.5")
    pilot.apply_scenario()
    new_config = pilot.read_running_config("I1")
    wait_until(lambda: (new_config["program"]["version"],) in pilot.query(
        "SELECT version FROM config_versions JOIN sites USING(site_id) WHERE name = 'I1'"))
    assert not list_alarm_epochs()
    for name in ("I1", "historian"):
        pilot.kill_program(name)
    pilot.get_machine_path("I1").write_text(old_text)
    for name in ("I1", "historian"):
        pilot.start_program(name)
    pilot.wait_for_log("I1", "is withdrawn; run `stormmesh apply`")
    wait_until(list_alarm_epochs)

    pilot.apply_scenario()
    assert pilot.read_running_config("I1") == new_config
    wait_until(lambda: max(pilot.query("SELECT epoch FROM records WHERE site = 'I1'")) >
               max(list_alarm_epochs()))


def test_a_reload_of_an_old_file_lowers_no_retained_version(running_pilot: Pilot) -> None:
    pilot = running_pilot
    old_text = pilot.get_machine_path("N3").read_text()
    pilot.edit_sites("^N3,G_N3,2.34", "N3,G_N3,2.2")
    pilot.apply_scenario()
    stamp = pilot.plcs["N3"].program.test_stamp
    pilot.get_machine_path("N3").write_text(old_text)
    pilot.processes["N3"].send_signal(signal.SIGHUP)
    pilot.wait_for_log("N3", "is withdrawn; run `stormmesh apply`")
    assert pilot.plcs["N3"].program.test_stamp == stamp
    pilot.apply_scenario()
    assert pilot.read_running_config("N3")["site"]["max_depth_m"] == pytest.approx(2.2)


def test_apply_lowers_no_version_after_a_recovery_from_an_old_copy_of_the_directory(pilot: Pilot) -> None:
    pilot.commission()
    record_path = pilot.deployment / "deployment.toml"
    old_record = record_path.read_text()
    for depth_m in (2.6, 2.5):
        pilot.edit_sites(r"^I1,,[\d.]+", f"I1,,{depth_m}")
        pilot.apply_scenario("--offline")
    previous_version = pilot.read_config("I1")["program"]["version"]
    assert previous_version > pilot.read_config("historian")["program"]["version"]
    record_path.write_text(old_record)
    pilot.edit_sites(r"^I1,,[\d.]+", "I1,,2.4")
    pilot.apply_scenario("--offline")
    assert pilot.read_config("I1")["program"]["version"] > previous_version


@pytest.mark.parametrize("site", ["I1", "N3"])
def test_apply_returns_a_site_to_control_whose_withdrawn_file_is_that_of_the_directory(
        running_pilot: Pilot, site: str) -> None:
    pilot = running_pilot
    old_text = pilot.get_machine_path(site).read_text()
    old_sites_text = (pilot.path / "sites.csv").read_text()
    pilot.edit_sites(rf"^({site},\w*),[\d.]+", r"\1,2.2")
    pilot.apply_scenario()
    wait_until(lambda: pilot.query("SELECT version FROM config_versions JOIN sites USING(site_id) "
                                   "WHERE name = ?", site))
    pilot.kill_program(site)
    for path in (pilot.get_machine_path(site), pilot.get_config_path(site)):
        path.write_text(old_text)
    (pilot.path / "sites.csv").write_text(old_sites_text)
    pilot.start_program(site)
    pilot.wait_for_log(site, "is withdrawn; run `stormmesh apply`")
    warning_count = pilot.read_log(site).count("is withdrawn")

    assert f"{site}: a new version" in pilot.apply_scenario()
    wait_until(lambda: "booted into epoch" in pilot.read_log(site).rpartition("is in force")[2])
    pilot.plcs[site].wait_for_reads()
    assert pilot.read_log(site).count("is withdrawn") == warning_count
    assert "No changes." in pilot.apply_scenario()
