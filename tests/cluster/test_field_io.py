"""The plant as every site's PLC, and controllers whose own files cannot grow."""

import json
import resource
import time

from conftest import assert_promises_kept, run_program


def test_a_storm_over_modbus_keeps_the_promises_under_faults(workspace):
    workspace.add_table("fault", kind="disk_loss", start_s=1500, duration_s=60, fraction=0.3)
    workspace.add_table("fault", kind="pause", start_s=2100, duration_s=90, fraction=0.3)
    workspace.add_table("fault", kind="plant_crash", start_s=2700, duration_s=30)
    launcher = workspace.launch("--io", "modbus", speed=200, duration_h=1)
    launcher.wait_for_exit()
    summary = launcher.read_summary()
    assert_promises_kept(summary)

    run_program("run", workspace.scenario, "--duration-h", 1, "--out", workspace.path / "simulated")
    simulated = json.loads((workspace.path / "simulated/summary.json").read_text())
    assert summary["control"]["decision_count"] > simulated["control"]["decision_count"] / 2


def test_a_full_disk_restarts_no_controller(workspace):
    launcher = workspace.launch(speed=200)
    launcher.wait_for_time(0)
    pids = set(launcher.list_children("controller"))
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    # Each controller appends to its evidence at least once a simulated minute.
    time.sleep(2)
    assert set(launcher.list_children("controller")) == pids
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    launcher.wait_for_exit()
    assert_promises_kept(launcher.read_summary())
    assert launcher.read_summary()["control"]["boot_count"] == len(pids)
