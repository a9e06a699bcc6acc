"""What a Sparkplug host sees of the sites, through a real broker."""

import time

from cluster.conftest import wait_until
from deployment.conftest import replace_text
from peers.test_several_historians import add_historian, start_historian, wait_until_caught_up
from sparkplug_host import BAD, GOOD, STALE


def wait_for_all_sites(host, pilot):
    host.wait_until(lambda: host.list_reporting_sites() == pilot.list_sites())


def test_levels_positions_modes_spills_rain_and_alarms_arrive_by_name(running_pilot, host, start_bridge):
    pilot, start_s = running_pilot, time.time()
    start_bridge()
    wait_for_all_sites(host, pilot)
    host.wait_for_reading("R2", "Actuators/G_R2/Position", 100)
    host.wait_for_reading("", "Outfalls/CSO_R2/Volume", 0)
    host.wait_for_reading("", "Outfalls/CSO_R2/Spilling", False)
    birth = next(message for message in host.messages if message.device == "R2").metrics
    assert birth["Level"]["properties"]["engUnit"]["value"] == "m"
    assert birth["Alarms/spill"]["properties"]["priority"]["value"] == "high"

    pilot.send_order("override", "G_R2", "--setting", 0.4, "--for-s", 86_400)
    host.wait_for_reading("R2", "Mode", "override")
    host.wait_for_reading("R2", "Actuators/G_R2/Position", 40)
    assert abs(host.get_reading("R2", "Level")[0] - pilot.plcs["R2"].level_m) < 0.05
    assert start_s - 10 < host.get_reading("R2", "Sample Time")[0] / 1000 < time.time() + 10

    pilot.wait_for_reading("R2")
    pilot.plcs["R2"].pending_steps_litres.extend([1] * 100_000)
    host.wait_for_reading("", "Outfalls/CSO_R2/Spilling", True)
    host.wait_for_reading("R2", "Alarms/spill", True)
    host.wait_for_reading("", "Alarm Counts/high", 1)
    pilot.plcs["R2"].pending_steps_litres[1:] = []
    host.wait_until(lambda: host.get_reading("", "Outfalls/CSO_R2/Volume")
                    == (pilot.plcs["R2"].total_litres / 1000, GOOD))
    host.wait_for_reading("", "Outfalls/CSO_R2/Spilling", False)
    assert host.get_reading("", "Outfalls/CSO_R6/Volume")[0] == 0

    host.wait_for_reading("N3", "Rain/Last Hour", 0)
    pilot.plcs["N3"].store["i"].setValues(30, [2])
    host.wait_for_reading("N3", "Rain/Last Hour", 0.4)
    assert "Rain/Last Hour" not in host.metrics["R2"]
    assert host.count_messages("NBIRTH") == 1


def test_a_failed_plc_is_bad_and_a_dead_site_is_stale_until_it_returns(running_pilot, host, start_bridge):
    pilot = running_pilot
    start_bridge()
    wait_for_all_sites(host, pilot)
    pilot.stop_plc("R6")
    pilot.kill_program("N3")
    host.wait_for_reading("R6", "Alarms/plc_failure", True)
    assert host.get_reading("R6", "Level") == host.get_reading("R6", "Actuators/G_R6/Position") == (None, BAD)
    assert host.get_reading("R6", "Alarms/high_level") == (False, STALE)
    assert host.get_reading("", "Outfalls/CSO_R6/Spilling") == (None, STALE)

    host.wait_until(lambda: host.get_reading("", "Reachability/N3") == ("down", GOOD)
                    and host.get_reading("", "Reachability/N4") == ("cut_off", GOOD)
                    and not host.online & {"N3", "N4"})
    assert {host.get_reading("N3", name)[1] for name in host.metrics["N3"]} == {STALE}
    pilot.start_program("N3")
    pilot.start_plc("R6")
    wait_for_all_sites(host, pilot)
    host.wait_until(lambda: host.get_reading("N3", "Level")[1] == host.get_reading("R6", "Level")[1] == GOOD)


def test_all_is_stale_without_a_historian_and_no_total_falls_with_its_disk(running_pilot, host, start_bridge):
    pilot = running_pilot
    start_bridge()
    pilot.add_spill("R2", 500)
    wait_for_all_sites(host, pilot)
    host.wait_for_reading("", "Outfalls/CSO_R2/Volume", 0.5)
    first_index = len(host.messages)
    pilot.kill_program("historian")
    host.wait_for_reading("", "Historian/Phase", "stalled")
    host.wait_until(lambda: host.online == {""})
    good_names = {name for device, metrics in host.metrics.items() for name in metrics
                  if host.get_reading(device, name)[1] != STALE}
    assert good_names == {"bdSeq", "Node Control/Rebirth", "Historian/Phase"}

    for path in pilot.deployment.glob("historian.sqlite*"):
        path.unlink()
    host.wait_for_reading("", "Historian/Phase", "waiting")
    assert host.get_reading("", "Outfalls/CSO_R2/Volume") == (0.5, STALE)
    pilot.start_program("historian")
    wait_for_all_sites(host, pilot)
    host.wait_for_reading("", "Outfalls/CSO_R2/Volume", 0.5)
    volumes = [message.metrics.get("Outfalls/CSO_R2/Volume") for message in host.messages[first_index:]]
    assert {volume["value"] for volume in volumes if volume} <= {0.5, None}
    assert host.count_messages("NBIRTH") == 1


def test_a_second_historian_feeds_the_bridge_when_the_first_is_destroyed(pilot, host, start_bridge):
    add_historian(pilot.path / "field.toml")
    pilot.commission()
    start_historian(pilot, "historian-2")
    pilot.start_everything()
    wait_until_caught_up(pilot, "historian-2")
    start_bridge()
    pilot.add_spill("R2", 500)
    host.wait_for_reading("", "Outfalls/CSO_R2/Volume", 0.5)
    pilot.kill_program("historian")
    for path in pilot.deployment.glob("historian.sqlite*"):
        path.unlink()
    pilot.plcs["R2"].start_spill(200)
    host.wait_for_reading("", "Outfalls/CSO_R2/Volume", 0.7)
    host.wait_for_reading("", "Historian/Alarms/historian_down", True)
    wait_for_all_sites(host, pilot)
    assert host.count_messages("NBIRTH") == 1


def test_a_site_that_apply_removes_is_a_rebirth(running_pilot, host, start_bridge):
    pilot = running_pilot
    start_bridge()
    wait_for_all_sites(host, pilot)
    pilot.edit_sites("^N9,.*\n", "")
    pilot.apply_scenario()
    host.wait_until(lambda: "N9" not in host.metrics and "N8" in host.online)
    assert "Reachability/N9" not in host.metrics[""]
    assert any((message.type, message.device) == ("DDEATH", "N9") for message in host.messages)


def test_names_with_wildcards_and_separators_stay_one_level(pilot, host, start_bridge):
    for name in ("city.inp", "sites.csv"):
        replace_text(pilot.path / name, r"\bN4\b", "Å+/#%4")
    replace_text(pilot.path / "field.toml", r"\bN4\b", '"Å+/#%4"')
    for name in ("city.inp", "sites.csv", "field.toml"):
        replace_text(pilot.path / name, r"\bG_R2\b", '"G/R2"' if name == "field.toml" else "G/R2")
    pilot.commission()
    start_bridge()
    host.wait_until(lambda: host.count_messages("DDEATH") == 10)
    assert host.get_reading("Å%2B%2F%23%254", "Level") == (None, STALE)
    assert host.get_reading("R2", "Actuators/G%2FR2/Position") == (None, STALE)
    assert host.get_reading("", "Historian/Phase") == ("waiting", GOOD)


def test_a_cluster_is_published_with_utc_timestamps(workspace, host, start_bridge):
    start_s = time.time()
    launcher = workspace.launch(speed=30, duration_h=6)
    wait_until((launcher.directory / "run.json").exists)
    start_bridge(launcher.directory)
    host.wait_until(lambda: len(host.list_reporting_sites()) == 24)
    for device in host.list_reporting_sites():
        assert start_s - 10 < host.get_reading(device, "Sample Time")[0] / 1000 < time.time() + 10
