"""P1 to P4 under each fault kind, on real processes with real signals."""

import signal

from conftest import SITE_COUNT, assert_promises_kept, read_csv


def read_epochs(launcher):
    return dict(launcher.query("SELECT site, MAX(epoch) FROM records GROUP BY site"))


def run_storm(workspace, duration_h=1):
    launcher = workspace.launch(duration_h=duration_h)
    launcher.wait_for_exit()
    assert_promises_kept(launcher.read_summary())
    return launcher


def test_controller_and_disk_faults(workspace):
    kinds = [("crash", {}), ("power_loss", {}), ("disk_loss", {}), ("disk_rollback", {"value": 300}),
             ("pause", {}), ("disk_full", {}), ("log_bit_flip", {})]
    for index, (kind, keys) in enumerate(kinds):
        workspace.add_table("fault", kind=kind, start_s=600 + 350 * index, duration_s=120, fraction=0.25,
                            **keys)
    summary = run_storm(workspace).read_summary()
    assert summary["control"]["boot_count"] > SITE_COUNT
    cluster = summary["cluster"]
    assert 0 < cluster["fault_decision_latency_max_s"] <= cluster["decision_latency_max_s"]


def test_power_loss_of_every_controller_at_once(workspace):
    workspace.add_table("fault", kind="power_loss", start_s=1800, duration_s=60, fraction=1.0)
    assert list(read_epochs(run_storm(workspace)).values()) == [2] * SITE_COUNT


def test_crash_at_each_step_between_deciding_and_acting(workspace):
    # Only a command reaches every step. The law may send none, so an override causes one in each fault.
    start_times_s = range(3600, 13200, 2400)
    gate_sites = [site for site, asset in workspace.actuator_sites.items() if asset.startswith("G_")]
    for step, start_s in enumerate(start_times_s):
        workspace.add_table("fault", kind="crash_at_step", start_s=start_s, duration_s=1400,
                            value=step, sites=list(workspace.actuator_sites))
        workspace.add_table("operator", action="override", time_s=start_s, for_s=1400, setting=1, by="shift",
                            asset=workspace.actuator_sites[gate_sites[step]])
    launcher = run_storm(workspace, duration_h=3.7)
    for step, start_s in enumerate(start_times_s):
        assert (gate_sites[step],) in launcher.query(
            "SELECT site FROM records WHERE kind = 'boot' "
            f"AND time_ms / 1000 BETWEEN {start_s} AND {start_s + 2399}"), step


def test_network_clock_and_device_faults(workspace):
    values = {"partition": None, "partition_one_way": None, "radio_loss": 0.7, "clock_jump": -7200,
              "clock_drift": 500, "sensor_stuck": None, "sensor_drift": 0.5, "sensor_spike": 2,
              "sensor_zero": None, "actuator_stuck": None, "datagram_duplicate": 0.3, "datagram_reorder": 0.3,
              "datagram_corrupt": 0.3, "datagram_forge": 0.3, "datagram_replay": 0.3}
    for index, (kind, value) in enumerate(values.items()):
        workspace.add_table("fault", kind=kind, start_s=300 + 200 * index, duration_s=300, fraction=0.3,
                            **({} if value is None else {"value": value}))
    summary = run_storm(workspace).read_summary()
    assert summary["radio"]["rejected_datagram_count"] > 0
    assert summary["control"]["boot_count"] == SITE_COUNT


def test_plant_and_historian_faults(workspace):
    workspace.add_table("fault", kind="historian_outage", start_s=300, duration_s=400)
    workspace.add_table("fault", kind="plant_pause", start_s=900, duration_s=100)
    workspace.add_table("fault", kind="historian_disk_rollback", start_s=1500, duration_s=60, value=500)
    workspace.add_table("fault", kind="plant_crash", start_s=2000, duration_s=100)
    workspace.add_table("fault", kind="historian_disk_loss", start_s=2700, duration_s=60)
    assert run_storm(workspace).read_summary()["cluster"]["skipped_period_count"] > 0


def test_signals_that_no_schedule_announces(workspace):
    launcher = workspace.launch(duration_h=2)
    for time_s, role in [(600, "plant"), (1200, "controller"), (1800, "historian")]:
        launcher.wait_for_time(time_s)
        launcher.signal_children(signal.SIGKILL, role)
    launcher.wait_for_exit()
    assert_promises_kept(launcher.read_summary())
    assert min(read_epochs(launcher).values()) == 2


def test_drain_waits_for_a_fault_that_starts_as_the_storm_ends(workspace):
    workspace.add_table("fault", kind="historian_outage", start_s=360, duration_s=7500)
    launcher = workspace.launch("--wait-s", 0, speed=500, duration_h=0.1)
    launcher.wait_for_exit()
    log = launcher.read_summary()["log"]
    assert log["undrained_sites"] == [] and log["drain_s"] > 7500


def test_final_fallback_sites_has_a_site_that_is_down_and_no_relay(workspace):
    down_site = next(iter(workspace.actuator_sites))
    workspace.add_table("fault", kind="power_loss", start_s=600, duration_s=600, sites=[down_site])
    launcher = workspace.launch(duration_h=0.25)
    launcher.wait_for_exit()
    # An overloaded machine can put any site with a controlled actuator in fallback.
    sites = read_csv(workspace.path / "city/sites.csv")
    listed_sites = set(launcher.read_summary()["control"]["final_fallback_sites"])
    assert down_site in listed_sites
    assert not listed_sites & {site["node"] for site in sites if not site["actuators"]}
