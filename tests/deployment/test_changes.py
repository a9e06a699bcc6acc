"""`stormmesh apply` on a running deployment."""

import signal

from conftest import replace_text, wait_until


def assert_p4_shares_fit(pilot):
    """No running site holds a larger share than its running parent counts it at."""
    configs = {config["site"]["site"]: config
               for config in map(pilot.read_running_config, pilot.list_sites())}
    for parent in configs.values():
        for child in (entry for entry in parent["neighbours"] if entry["is_child"]):
            assert configs[child["site"]]["site"]["share_mlps"] <= child["share_mlps"]


def test_a_new_limit_is_shown_and_rolled_out_and_history_and_a_lockout_survive(running_pilot):
    pilot = running_pilot
    gate = pilot.plcs["N3"].gates[0]
    pilot.send_order("override", "G_N3", "--setting", 0.5, "--for-s", 86_400)
    wait_until(lambda: gate.position < 0.6)
    pilot.send_order("lockout", "G_N3")
    locked_position = gate.position
    records = set(pilot.query("SELECT site, epoch, sequence, kind FROM records"))
    pilot.edit_sites("^N3,G_N3,2.34", "N3,G_N3,1.8")
    assert "site.max_depth_m: 2.34 -> 1.8" in pilot.apply_scenario("--dry-run")
    assert pilot.read_running_config("N3")["site"]["max_depth_m"] == 2.34

    pilot.apply_scenario()
    assert pilot.read_running_config("N3")["site"]["max_depth_m"] == 1.8
    assert "No changes" in pilot.apply_scenario()
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE site = 'N3' AND epoch = 2"))
    pilot.plcs["N3"].wait_for_reads(60)
    assert gate.is_locked_out and gate.position == locked_position
    assert records < set(pilot.query("SELECT site, epoch, sequence, kind FROM records"))
    pilot.send_order("release", "G_N3")
    assert not gate.is_locked_out


def test_p4_no_share_rises_while_the_site_whose_share_must_fall_is_cut_off(running_pilot):
    pilot = running_pilot
    replace_text(pilot.scenario, r"^\[network\]", "[control]\ndesign_storm_mm_per_h = 0\n[network]")

    def read_shares():
        return [pilot.read_running_config(site)["site"]["share_mlps"] for site in ("R2", "R6")]
    old_shares = read_shares()
    # R6 gets a larger catchment, at the expense of R2's share.
    replace_text(pilot.path / "city.inp", r"^(\S+ \S+ N[789]) [\d.]+( \S+ \S+ \S+ 0)$", r"\1 60\2")
    pilot.processes["R2"].send_signal(signal.SIGSTOP)
    assert "R2 does not answer" in pilot.apply_scenario("--wait-s", 2, expected_status=1)
    assert read_shares() == old_shares
    assert_p4_shares_fit(pilot)

    pilot.processes["R2"].send_signal(signal.SIGCONT)
    pilot.apply_scenario()
    assert read_shares()[0] < old_shares[0] and read_shares()[1] > old_shares[1]
    assert_p4_shares_fit(pilot)


def test_a_site_is_added_between_two_others_and_another_is_removed(pilot):
    pilot.edit_sites("^R6,.*\n", "")
    pilot.commission()
    pilot.start_everything()
    pilot.edit_sites("^INLET,", "R6,G_R6,3.35,true,mesh\nINLET,")
    assert "R6: new site" in pilot.apply_scenario("--wait-s", 1, expected_status=1)
    pilot.start_plc("R6")
    pilot.start_program("R6")
    pilot.apply_scenario()
    wait_until(lambda: "R6" in pilot.list_sites_with("command"))
    pilot.add_spill("R6", 400)
    pilot.send_order("lockout", "G_N7")
    assert_p4_shares_fit(pilot)

    pilot.edit_sites("^N3,.*\n", "")
    pilot.apply_scenario()
    assert pilot.list_sites_with("final") == ["N3"]
    wait_until(lambda: not pilot.plcs["N3"].gates[0].is_driven)
    pilot.kill_program("N3")
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE site = 'N4' AND epoch > 1"))
    assert "No changes" in pilot.apply_scenario()


def test_a_site_that_was_restored_from_an_old_disk_gets_its_configuration_back(running_pilot):
    pilot = running_pilot
    old_text = pilot.get_machine_path("N4").read_text()
    pilot.edit_sites("^N4,,1.89", "N4,,1.7")
    pilot.apply_scenario()
    pilot.kill_program("N4")
    pilot.get_machine_path("N4").write_text(old_text)
    pilot.start_program("N4")
    wait_until(lambda: "N4 does not run what" in pilot.apply_scenario())
    assert pilot.read_running_config("N4") == pilot.read_config("N4")


def test_a_site_moves_to_another_port_but_never_to_a_default(running_pilot):
    pilot = running_pilot
    replace_text(pilot.deployment / "field.toml", ":7403", ":7499")
    pilot.apply_scenario()
    pilot.wait_for_log("R2", ":7499")
    pilot.send_order("lockout", "G_N3")
    (pilot.deployment / "field.toml").write_text("")
    assert "needs both address and modbus" in pilot.apply_scenario(expected_status=2)


def test_a_program_refuses_a_change_that_would_lose_its_records(pilot):
    pilot.commission()
    pilot.start_plc("R2")
    pilot.start_program("R2")
    pilot.start_program("historian")
    wait_until(lambda: pilot.list_sites_with("boot"))
    replace_text(pilot.deployment / "field.toml", "historian.sqlite", "mistyped.sqlite")
    assert "historian refused its configuration" in pilot.apply_scenario(expected_status=1)
    replace_text(pilot.get_machine_path("R2"), "^record_capacity = .*", "record_capacity = 5000")
    pilot.processes["R2"].send_signal(signal.SIGHUP)
    pilot.wait_for_log("R2", "stays in force")
    pilot.add_spill("R2", 100)
    assert not (pilot.deployment / "mistyped.sqlite").exists()


def test_a_bad_scenario_changes_nothing(pilot):
    pilot.commission()
    files = {path: path.read_bytes() for path in pilot.deployment.rglob("*.toml")}
    pilot.edit_sites("^N3,G_N3", "N3,")
    assert "must still start with G_N3" in pilot.apply_scenario("--offline", expected_status=2)
    assert {path: path.read_bytes() for path in pilot.deployment.rglob("*.toml*")} == files


def test_an_actuator_that_leaves_or_enters_control_is_named_with_the_cause(pilot):
    pilot.commission()
    pilot.edit_sites("^N3,G_N3,2.34", "N3,G_N3,0.05")
    assert "warning: G_N3 at N3 leaves automatic control. 'G_N3' is left to the model: " in (
        pilot.apply_scenario("--offline"))
    pilot.edit_sites("^N3,G_N3,0.05", "N3,G_N3,2.34")
    assert "warning: G_N3 at N3 enters automatic control" in pilot.apply_scenario("--offline")
    assert "automatic control" not in pilot.apply_scenario("--offline")


def test_p2_a_gateways_spool_grows_and_its_log_stays_whole(pilot):
    pilot.commission()
    gateway = next(site for site in pilot.list_sites() if pilot.read_config(site)["site"]["is_gateway"])
    replace_text(pilot.get_config_path(gateway), r"spool_capacity = \d+", "spool_capacity = 32")
    pilot.start_everything()
    assert "added_spool_capacity" in pilot.apply_scenario()
    assert "No changes" in pilot.apply_scenario()
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE site = ? AND epoch = 2", gateway))
    assert (pilot.path / gateway / "state/spool").stat().st_size > 0
    assert not pilot.query("SELECT 1 FROM records WHERE kind = 'gap' OR reason = 'records_lost'")
