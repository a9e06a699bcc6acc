"""The field programs by themselves."""

import csv
import datetime
import json
import re
import resource
import shutil
import signal
import subprocess
import time
import urllib.request

import pytest
from conftest import (FIRST_CLOCK_EPOCH, GATE_SITES, PROGRAM, TIMEOUT_S, Pilot, list_keys, replace_text,
                      run_program, wait_until)


def test_a_site_shares_one_key_with_each_neighbour_and_none_with_any_other_site(pilot):
    pilot.commission()
    root_key = list_keys(pilot.deployment / "root.key")
    assert len(root_key) == 1 and not root_key & list_keys(pilot.get_config_path("historian"))
    for site in pilot.list_sites():
        keys = list_keys(pilot.get_config_path(site))
        assert pilot.get_config_path(site).stat().st_mode & 0o077 == 0 and not keys & root_key
        linked_ids = {link["id"] for link in pilot.read_config(site)["links"]}
        for other in set(pilot.list_sites()) - {site}:
            is_neighbour = pilot.read_config(other)["program"]["id"] in linked_ids
            assert len(keys & list_keys(pilot.get_config_path(other))) == int(is_neighbour)


def test_commission_refuses_to_replace_a_deployment_and_writes_nothing_for_bad_settings(pilot):
    pilot.commission()
    root_key = list_keys(pilot.deployment / "root.key")
    assert run_program("commission", pilot.scenario, "--out", pilot.deployment).returncode == 2
    assert list_keys(pilot.deployment / "root.key") == root_key

    replace_text(pilot.path / "field.toml", "^actuators.G_N3.downstream_level.*", "")
    result = run_program("commission", pilot.scenario, "--field", pilot.path / "field.toml",
                         "--out", pilot.path / "other")
    assert result.returncode == 2 and not (pilot.path / "other").exists()
    assert "field.toml: sites.N3.modbus.actuators.G_N3.downstream_level is missing" in result.stderr


def test_a_spill_is_reported_under_its_real_date(pilot):
    pilot.commission("shadow", speed=1)
    pilot.start_program("historian")
    pilot.start_plc("R2")
    pilot.start_program("R2", options=[])
    pilot.plcs["R2"].wait_for_reads(2)
    spill_time = time.time()
    pilot.add_spill("R2", 1500)
    pilot.run_command("report")
    with open(pilot.deployment / "spills.csv", newline="") as file:
        rows = {row["outfall"]: row for row in csv.DictReader(file)}
    assert float(rows["CSO_R2"]["volume_m3"]) == 1.5
    reported_time = datetime.datetime.fromisoformat(rows["CSO_R2"]["end_utc"]).timestamp()
    assert spill_time - 10 <= reported_time <= time.time()
    assert rows["CSO_R6"]["volume_m3"] == "", "a silent site's spills are unknown"


def test_the_dashboard_shows_a_deployments_spills_and_orders(running_pilot):
    pilot = running_pilot
    pilot.send_order("override", "G_N3", "--setting", 0.4, "--for-s", 86_400)
    wait_until(lambda: abs(pilot.plcs["N3"].gates[0].position - 0.4) < 0.001)
    pilot.add_spill("R6", 2000)
    watch = pilot.processes["watch"] = subprocess.Popen([PROGRAM, "watch", pilot.deployment, "--port", "0"],
                                                        stdout=subprocess.PIPE, text=True)
    url = watch.stdout.readline().split()[-1]

    def read_page(path):
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url + path) as response:
            return response.read().decode()
    wait_until(lambda: json.loads(read_page("api/state"))["phase"] == "running")
    assert [order["author"] for order in json.loads(read_page("api/state"))["orders"]] == ["alice"]
    assert re.search(r'"CSO_R6".* 2$', read_page("metrics"), re.MULTILINE)
    pilot.run_command("report")
    for page in read_page(""), (pilot.deployment / "report.html").read_text():
        plan = json.loads(re.search('type="application/json">(.*?)</script>', page)[1])["storage"]
        assert {"N3", "R2"} <= {site["site"] for site in plan["sites"] if site["reason"]}


def test_new_sites_need_no_last_epoch_and_may_start_before_the_historian(pilot):
    pilot.commission()
    for site in pilot.list_sites():
        pilot.start_plc(site)
        pilot.start_program(site, options=[])
    pilot.start_program("historian")
    wait_until(lambda: pilot.list_sites_with("boot") == pilot.list_sites())
    for site in GATE_SITES:
        wait_until(lambda: pilot.plcs[site].gates[0].is_driven)
    pilot.add_spill("R6", 100)
    pilot.send_order("lockout", "G_N7")
    assert pilot.plcs["N7"].gates[0].is_locked_out
    assert not pilot.query("SELECT * FROM conflicts")


def test_p2_a_shadow_site_with_a_new_disk_reuses_no_epoch(pilot):
    pilot.commission("shadow")
    pilot.start_plc("R2")
    pilot.start_program("R2")
    pilot.start_program("historian")
    wait_until(lambda: pilot.list_sites_with("boot"))
    pilot.add_spill("R2", 100)
    pilot.kill_program("R2")
    shutil.rmtree(pilot.path / "R2")
    pilot.start_program("R2")
    pilot.add_spill("R2", 200)
    (first_epoch,), (second_epoch,) = pilot.query("SELECT epoch FROM records WHERE kind = 'boot'")
    assert first_epoch == 1 and second_epoch >= FIRST_CLOCK_EPOCH
    assert pilot.query("SELECT epoch FROM records WHERE kind = 'gap'") == [(1,), (2,), (3,), (4,), (5,)]


def test_p2_a_shadow_site_and_the_historian_with_new_disks_reuse_no_epoch(pilot):
    pilot.commission("shadow")
    pilot.start_everything()
    pilot.add_spill("R2", 100)
    pilot.add_spill("R6", 100)
    # A record is acknowledged, and so has its second copy, within this many of the site's samples.
    pilot.plcs["R2"].wait_for_reads(200)
    for name in ("historian", "R2"):
        pilot.kill_program(name)
    shutil.rmtree(pilot.path / "R2")
    for path in pilot.deployment.glob("historian.sqlite*"):
        path.unlink()
    pilot.start_program("R2")
    pilot.start_program("historian")
    wait_until(lambda: pilot.read_log("R2").count("booted") == 2)
    assert pilot.read_log("R2").count("epoch 1\n") == 1
    pilot.wait_for_reading("R2")
    pilot.plcs["R2"].start_spill(200)
    wait_until(lambda: pilot.sum_spill_ml("R2") == 300_000)
    epochs = pilot.query("SELECT epoch FROM records WHERE kind = 'boot' AND site = 'R2'")
    assert len(epochs) == 2 and epochs[0] == (1,) and epochs[1] >= (FIRST_CLOCK_EPOCH,)
    assert not pilot.query("SELECT * FROM conflicts")


@pytest.mark.parametrize("mode", ["shadow", "mesh"])
def test_p2_a_site_without_a_count_boots_only_once_the_historian_answers(pilot: Pilot, mode: str) -> None:
    pilot.commission(mode)
    pilot.start_plc("R2")
    pilot.start_program("R2", options=[])
    pilot.wait_for_log("R2", "the site waits for the historian or --last-epoch")
    assert "booted" not in pilot.read_log("R2")
    pilot.start_program("historian")
    pilot.wait_for_log("R2", "booted into epoch 1\n")


def test_p2_a_new_controller_that_goes_live_does_not_repeat_the_epoch_of_shadow_mode(pilot):
    pilot.commission("shadow")
    pilot.start_plc("R2")
    pilot.start_program("R2")
    pilot.start_program("historian")
    wait_until(lambda: pilot.list_sites_with("boot"))
    for name in ("R2", "historian"):
        pilot.kill_program(name)
    shutil.rmtree(pilot.path / "R2")
    pilot.edit_sites(",shadow$", ",mesh")
    pilot.apply_scenario("--offline")
    for name in ("historian", "R2"):
        pilot.start_program(name)
    wait_until(lambda: pilot.read_log("R2").count("booted") >= 2)
    assert pilot.read_log("R2").count("epoch 1\n") == 1
    pilot.add_spill("R2", 100)


def test_a_bad_configuration_names_its_file_and_key_and_the_running_one_stays(pilot):
    pilot.commission()
    plc = pilot.start_plc("R2")
    pilot.start_program("R2")
    wait_until(lambda: plc.gates[0].is_driven)
    path = pilot.get_machine_path("R2")
    replace_text(path, "^max_depth_m = .*", "max_depth_m = -1")
    pilot.processes["R2"].send_signal(signal.SIGHUP)
    pilot.wait_for_log("R2", "version 1 stays in force")
    assert re.search(r"controller\.toml:\d+: site\.max_depth_m is -1", pilot.read_log("R2"))
    plc.wait_for_reads(100)
    assert plc.gates[0].last_key[0] == 1
    result = subprocess.run([f"{PROGRAM}-controller", "--config", path], text=True, capture_output=True)
    assert result.returncode == 2 and "site.max_depth_m" in result.stderr

    replace_text(path, "^max_depth_m = .*", "max_depth_m = 3.1")
    pilot.processes["R2"].send_signal(signal.SIGHUP)
    wait_until(lambda: plc.gates[0].last_key[0] == 2)
    pilot.processes["R2"].terminate()
    assert pilot.processes["R2"].wait(TIMEOUT_S) == 0


def test_p1_a_controller_that_cannot_write_its_disk_hands_over_to_the_plc_and_recovers(pilot):
    pilot.commission()
    plc = pilot.start_plc("R2")
    pilot.start_program("R2")
    wait_until(lambda: plc.gates[0].is_driven)
    limits = resource.prlimit(pilot.processes["R2"].pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pilot.processes["R2"].pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    plc.total_litres = 100
    wait_until(lambda: not plc.gates[0].is_driven)
    resource.prlimit(pilot.processes["R2"].pid, resource.RLIMIT_FSIZE, limits)
    wait_until(lambda: plc.gates[0].is_driven)
    assert plc.gates[0].last_key[0] == 1


def test_the_report_shows_a_failed_plc(running_pilot, fetch_dashboard):
    running_pilot.stop_plc("R2")
    wait_until(lambda: 'stormmesh_sites{mode="plc_failure"} 1' in fetch_dashboard("/metrics"))
    running_pilot.run_command("report")
    page_text = (running_pilot.deployment / "report.html").read_text()
    sites = json.loads(re.search(r'id="data"[^>]*>(.*?)</script>', page_text, re.DOTALL)[1])["sites"]
    [site] = [site for site in sites if site["mode"] == "plc_failure"]
    assert site["name"] == "R2" and "plc_failure" in site["alarms"]
