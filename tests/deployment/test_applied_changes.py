"""`watch`, `report` and `export` follow what `apply` has changed, and nothing else."""

import csv
import json
import re
import shutil

from conftest import replace_text, wait_until


def read_spill_volumes(pilot, outfall):
    """An unknown volume is an empty string."""
    pilot.run_command("report")
    with open(pilot.deployment / "spills.csv") as file:
        return [row["volume_m3"] for row in csv.DictReader(file) if row["outfall"] == outfall]


def read_counter(metrics, name):
    """Skips the series of alarms, which have an `outfall` label too."""
    match = re.search(rf"^stormmesh_(?!\w*alarm)\S*{name}\S* (\S+)$", metrics, re.MULTILINE)
    return match and float(match[1])


def read_phase(fetch_dashboard):
    return json.loads(fetch_dashboard("/api/state"))["phase"]


def set_network_key(pilot, key, names):
    text = re.sub(rf"^{key} = .*\n", "", pilot.scenario.read_text(), flags=re.MULTILINE)
    pilot.scenario.write_text(text)
    replace_text(pilot.scenario, r"^\[network\]$", f"[network]\n{key} = {json.dumps(names)}")


def test_a_spill_counts_in_the_class_that_its_node_had_at_the_time(pilot, fetch_dashboard):
    for site in ("R2", "R6"):
        replace_text(pilot.path / "field.toml", rf"^totalisers\.CSO_{site} ", f"totalisers.{site} ")
    pilot.commission()
    pilot.start_everything()

    def apply_overflows(names):
        set_network_key(pilot, "overflows", names)
        pilot.apply_scenario()

    def read_counters():
        metrics = fetch_dashboard("/metrics")
        return read_counter(metrics, "flood_cubic"), read_counter(metrics, 'outfall="R2"')

    pilot.add_spill("R2", 1000)
    wait_until(lambda: read_counters() == (1, None))
    apply_overflows(["R2"])
    pilot.add_spill("R2", 2000)
    assert list(filter(None, read_spill_volumes(pilot, "R2"))) == ["2.000000"]
    wait_until(lambda: read_counters() == (1, 2))

    apply_overflows([])
    pilot.add_spill("R2", 4000)
    assert list(filter(None, read_spill_volumes(pilot, "R2"))) == ["2.000000"]
    wait_until(lambda: read_counters() == (5, None))
    pilot.kill_program("watch")
    wait_until(lambda: read_counters() == (5, None))


def test_a_rise_during_the_boot_after_a_change_of_class_is_not_measured(pilot):
    replace_text(pilot.path / "field.toml", r"^totalisers\.CSO_R2 ", "totalisers.R2 ")
    pilot.commission()
    pilot.start_everything()
    pilot.add_spill("R2", 1000)
    pilot.kill_program("R2")
    pilot.kill_program("historian")
    set_network_key(pilot, "overflows", ["R2"])
    pilot.apply_scenario("--offline")
    shutil.copy(pilot.get_config_path("R2"), pilot.get_machine_path("R2"))
    pilot.plcs["R2"].total_litres += 2000
    for name in ("historian", "R2"):
        pilot.start_program(name)
    pilot.wait_for_reading("R2")
    assert pilot.sum_spill_ml("R2") == 1_000_000
    assert pilot.query("SELECT sum(suspect_volume_ml) FROM records") == [(2_000_000,)]
    assert read_spill_volumes(pilot, "R2") == [""]


def test_a_change_of_class_moves_no_register_of_the_standard_map(pilot):
    replace_text(pilot.path / "field.toml", r"^(level|actuators|totalisers)\b.*", "")
    pilot.commission()

    def read_addresses():
        points = pilot.read_config("R2")["modbus"]["totalisers"]
        return {node: point["address"] for node, point in points.items()}

    addresses = read_addresses()
    set_network_key(pilot, "overflows", ["R2"])
    set_network_key(pilot, "other_outfalls", ["CSO_R2"])
    pilot.apply_scenario("--offline")
    del addresses["CSO_R2"]  # Its water is no longer spill.
    assert read_addresses() == addresses
    config = pilot.read_config("R2")
    river_indices = config["site"]["log"]["is_river_totaliser"]
    assert [config["totaliser_names"][index] for index in river_indices] == ["R2"]
    assert "No changes." in pilot.apply_scenario("--offline")


def test_the_statuses_of_the_radio_can_be_changed(pilot):
    pilot.commission()
    pilot.scenario.write_text(pilot.scenario.read_text() + '\n[radio]\nstatuses = "on_change"\n')
    pilot.apply_scenario("--offline")
    assert pilot.read_config("R2")["site"]["log"]["reports_on_change"]


def test_an_edit_that_was_not_applied_changes_no_output(running_pilot, fetch_dashboard):
    pilot = running_pilot

    def export_classes():
        pilot.run_command("export", "--format", "geojson")
        path, = pilot.deployment.glob("export/*.geojson")
        features = json.loads(path.read_text())["features"]
        return [feature["properties"].get("discharges_to") for feature in features]

    pilot.add_spill("R2", 6000)
    classes = export_classes()
    set_network_key(pilot, "other_outfalls", ["CSO_R2"])
    pilot.apply_scenario(expected_status=2)
    assert export_classes() == classes
    pilot.scenario.unlink()
    wait_until(lambda: read_counter(fetch_dashboard("/metrics"), 'outfall="CSO_R2"') == 6)


def test_a_damaged_network_file_is_refused_until_the_next_apply(pilot):
    pilot.commission()
    path = pilot.deployment / "network.bin"
    content = path.read_bytes()
    for damaged_content in (b"", content[:-1], b"\2" + content[1:], content.replace(b"CSO_R2", b"CSO_R3")):
        path.write_bytes(damaged_content)
        output = pilot.run_command("watch", "--port", 0, expected_status=2)
        assert "network.bin: the file is damaged" in output
    pilot.apply_scenario("--offline")
    assert path.read_bytes() == content


def test_an_unmapped_meter_is_unknown_long_before_its_reading_is_too_old(running_pilot, fetch_dashboard):
    pilot = running_pilot
    pilot.add_spill("R2", 1000)
    wait_until(lambda: read_counter(fetch_dashboard("/metrics"), 'outfall="CSO_R2"') == 1)
    replace_text(pilot.deployment / "field.toml", r"^totalisers\.CSO_R2 = .*", "")
    pilot.apply_scenario()
    wait_until(lambda: pilot.query("SELECT 1 FROM records, heartbeat WHERE site = 'R2' AND epoch = 2 "
                                   "AND heartbeat.time_ms > records.time_ms + 180000"))
    assert read_spill_volumes(pilot, "CSO_R2")[-2:] == ["1.000000", ""]
    wait_until(lambda: read_counter(fetch_dashboard("/metrics"), 'outfall="CSO_R2"') is None)


def test_a_meter_that_has_never_given_a_reading_is_unknown(pilot, fetch_dashboard):
    pilot.commission()
    path = pilot.get_machine_path("R6")
    shutil.copytree(pilot.get_config_path("R6").parent, path.parent)
    replace_text(path, r"^CSO_R6 = .*", "")
    replace_text(path, r"^is_river_totaliser = .*", "is_river_totaliser = []")
    pilot.start_everything()
    wait_until(lambda: read_phase(fetch_dashboard) == "running")
    site_index = pilot.read_config("R6")["site"]["site"]
    wait_until(lambda: site_index not in json.loads(fetch_dashboard("/api/state"))["missing_sites"])
    spills = json.loads(fetch_dashboard("/api/state"))["spills"]
    assert [spill["has_unknown_volume"] for spill in spills if spill["site"] == site_index] == [True]


def test_the_dashboard_works_while_a_dead_site_blocks_a_rollout(running_pilot, fetch_dashboard):
    pilot = running_pilot
    pilot.kill_program("N9")
    pilot.edit_sites("^(N9,.*)false", r"\1true")
    assert "historian updated" in pilot.apply_scenario("--wait-s", 10, expected_status=1)
    wait_until(lambda: pilot.query("SELECT 1 FROM sites WHERE name = 'N9' AND is_gateway"))
    assert read_phase(fetch_dashboard) != "waiting"
