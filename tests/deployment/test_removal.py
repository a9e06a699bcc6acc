"""P2: `apply` removes a site only once the historian has its whole log."""

import threading

from conftest import replace_text, wait_until


def test_p2_a_site_whose_meter_moves_delivers_its_final_reading(running_pilot):
    pilot = running_pilot
    pilot.add_spill("R6", 100)
    is_finished = threading.Event()

    def run_spill():
        while not is_finished.wait(0.02):
            pilot.plcs["R6"].total_litres += 10
    threading.Thread(target=run_spill, daemon=True).start()
    wait_until(lambda: pilot.sum_spill_ml("R6") > 100_000)
    metered_ml = 1000 * pilot.plcs["R6"].total_litres
    pilot.edit_sites("^R6,.*\n", "")
    pilot.apply_scenario()
    is_finished.set()
    assert pilot.list_sites_with("final") == ["R6"]
    assert pilot.query("SELECT max(total_ml) FROM records WHERE site = 'R6'")[0][0] >= metered_ml


def test_a_removed_site_logs_no_reading_of_a_meter_that_it_no_longer_reads(running_pilot):
    pilot = running_pilot
    pilot.add_spill("R6", 100)
    replace_text(pilot.deployment / "field.toml", r"^totalisers\.CSO_R6 = .*", "")
    pilot.apply_scenario()
    pilot.edit_sites("^R6,.*\n", "")
    pilot.apply_scenario()
    assert pilot.list_sites_with("final") == ["R6"]
    assert pilot.query("SELECT asset FROM records WHERE kind = 'overflow' AND reason = 'final'") == []


def test_p2_a_blocked_removal_continues_until_every_log_is_delivered(running_pilot):
    pilot = running_pilot
    pilot.kill_program("N7")
    pilot.edit_sites("^N[789],.*\n", "")
    assert "N9 has not delivered its log" in pilot.apply_scenario("--wait-s", 10, expected_status=1)
    pilot.start_program("N7")
    pilot.apply_scenario()
    assert pilot.list_sites_with("final") == ["N7", "N8", "N9"]


def test_p2_a_site_behind_a_revoked_relay_is_removed_only_once_it_has_a_route(running_pilot):
    pilot = running_pilot
    pilot.kill_program("N3")
    pilot.run_command("revoke", "N3")
    pilot.edit_sites("^N3,.*\n", "")
    sites_text = (pilot.path / "sites.csv").read_text()
    pilot.edit_sites("^N4,.*\n", "")
    assert "'N4' has no route to a gateway" in pilot.apply_scenario(expected_status=2)
    (pilot.path / "sites.csv").write_text(sites_text)
    pilot.apply_scenario()
    pilot.edit_sites("^N4,.*\n", "")
    pilot.apply_scenario()
    assert pilot.list_sites_with("final") == ["N4"]


def test_p2_a_site_that_has_run_is_not_removed_offline(running_pilot):
    pilot = running_pilot
    for name in list(pilot.processes):
        pilot.kill_program(name)
    pilot.edit_sites("^R6,.*\n", "")
    assert "must deliver the end of its log" in pilot.apply_scenario("--offline", expected_status=2)


def test_a_revoked_site_is_added_again_only_with_new_keys(pilot):
    pilot.commission()
    pilot.run_command("revoke", "R6", "--wait-s", 0.1, expected_status=1)
    sites_text = (pilot.path / "sites.csv").read_text()
    pilot.edit_sites("^R6,.*\n", "")
    pilot.apply_scenario("--offline")
    record_text = (pilot.deployment / "deployment.toml").read_text()
    assert "add its row first" in pilot.apply_scenario("--offline", "--reinstate", "R6", expected_status=2)
    assert (pilot.deployment / "deployment.toml").read_text() == record_text
    (pilot.path / "sites.csv").write_text(sites_text)
    assert "--reinstate R6" in pilot.apply_scenario("--offline", expected_status=2)
    pilot.apply_scenario("--offline", "--reinstate", "R6")


def test_p2_a_removal_completes_beside_a_new_gateway_and_new_addresses(running_pilot):
    pilot = running_pilot
    pilot.edit_sites("^N[49],.*\n", "")
    pilot.edit_sites("^(N3,G_N3,2.34),[a-z]*,", r"\1,true,")
    for name, port in (("historian", 7498), ("R6", 7499)):
        host, old_port = pilot.read_config(name)["program"]["address"].split(":")
        replace_text(pilot.deployment / "field.toml", f"{host}:{old_port}", f"{host}:{port}")
    pilot.apply_scenario()
    assert pilot.list_sites_with("final") == ["N4", "N9"]


def test_p2_a_removed_gateway_is_retired_once_its_successor_has_its_replica(pilot):
    pilot.edit_sites("true", "false")
    pilot.edit_sites("^(N9,.*)false", r"\1true")
    pilot.commission()
    pilot.start_everything()
    pilot.edit_sites("^N9,.*\n", "")
    pilot.edit_sites("^(N3,.*)false", r"\1true")
    assert "the other gateways copy the replica of N9" in pilot.apply_scenario()
    for name in ("historian", "N9"):
        pilot.kill_program(name)
    for path in pilot.deployment.glob("historian.sqlite*"):
        path.unlink()
    pilot.start_program("historian")
    wait_until(lambda: pilot.list_sites_with("final") == ["N9"])


def test_p2_only_an_orderly_stop_makes_the_end_of_an_epoch_clean(running_pilot):
    pilot = running_pilot

    def list_states():
        rows = pilot.query("SELECT state FROM epoch_ends WHERE site = 'N9' ORDER BY epoch")
        return [state for state, in rows]
    wait_until(lambda: list_states() == ["open"])
    pilot.kill_program("N9")
    pilot.start_program("N9")
    wait_until(lambda: list_states() == ["unverified", "open"])
    pilot.processes["N9"].terminate()
    pilot.processes["N9"].wait()
    pilot.start_program("N9")
    wait_until(lambda: list_states() == ["unverified", "clean", "open"])
    pilot.run_command("restart")
    wait_until(lambda: list_states() == ["unverified", "clean", "clean", "open"])


def test_p2_a_removal_that_was_reverted_and_repeated_still_waits_for_the_log(running_pilot):
    pilot = running_pilot
    sites_text = (pilot.path / "sites.csv").read_text()
    pilot.stop_plc("N9")
    pilot.wait_for_log("N9", "warning: Modbus")
    pilot.edit_sites("^N9,.*\n", "")
    assert "N9 has not delivered its log" in pilot.apply_scenario("--wait-s", 10, expected_status=1)
    pilot.kill_program("N9")
    (pilot.path / "sites.csv").write_text(sites_text)
    pilot.apply_scenario("--wait-s", 1, expected_status=1)
    pilot.edit_sites("^N9,.*\n", "")
    pilot.start_program("N9")
    assert "N9 has not delivered its log" in pilot.apply_scenario("--wait-s", 10, expected_status=1)
    pilot.start_plc("N9")
    pilot.apply_scenario()
    assert pilot.list_sites_with("final") == ["N9"]


def test_p2_a_removed_site_that_reboots_logs_nothing_more(running_pilot):
    pilot = running_pilot
    pilot.edit_sites("^N9,.*\n", "")
    pilot.apply_scenario()
    pilot.kill_program("N9")
    # The ring follows the header and the spool.
    offset = 512 + 96 * pilot.read_config("N9")["site"]["log"]["spool_capacity"]
    ring = (pilot.path / "N9/state/log").read_bytes()[offset:]
    boot_count = pilot.read_log("N9").count("booted into epoch")
    pilot.start_program("N9")
    wait_until(lambda: pilot.read_log("N9").count("booted into epoch") > boot_count)
    pilot.plcs["N9"].wait_for_reads(100)
    assert (pilot.path / "N9/state/log").read_bytes()[offset:] == ring
