"""Several launchers with one hosts file, each standing for a machine."""

import shutil

from conftest import SITE_COUNT, assert_promises_kept, run_program, wait_until


def audit_directories(launchers, expected_status=0):
    result = run_program("audit", *(launcher.directory for launcher in launchers))
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout


def wait_for_exits(launchers):
    for launcher in launchers:
        launcher.wait_for_exit()


def test_machines_start_in_any_order_and_keep_p1_to_p4(workspace):
    workspace.write_hosts(5)
    options = ["--placement", "scattered", "--plant-host", 3, "--historian-host", 1, "--dedicated"]
    launchers = {index: workspace.launch_host(index, *options) for index in (0, 1, 2, 4)}
    wait_until(lambda: "waiting for the plant's machine" in launchers[4].read_output())
    launchers[3] = workspace.launch_host(3, *options)
    wait_for_exits(launchers.values())
    audit_directories(launchers.values())
    summary = launchers[3].read_summary()
    assert summary["cluster"]["reporting_machine_count"] == 5
    assert summary["cluster"]["max_clock_error_us"] > 0
    assert summary["control"]["boot_count"] == SITE_COUNT
    assert summary["control"]["fallback_decision_count"] < summary["control"]["decision_count"]
    assert launchers[1].query("SELECT COUNT(DISTINCT site) FROM records") == [(SITE_COUNT,)]


def test_late_restarted_and_replaced_machines_join_the_storm(workspace):
    workspace.write_hosts(4)

    def launch_host(index):
        return workspace.launch_host(index, "--wait-s", 5 if index == 0 else 600, duration_h=2)

    launchers = [launch_host(index) for index in range(3)]
    launchers[0].wait_for_time(300)
    assert "of 4 machines ready" in launchers[0].read_output()
    launchers.append(launch_host(3))
    launchers[0].wait_for_time(1200)
    launchers[1].kill()
    launchers[2].kill()
    shutil.rmtree(launchers[2].directory)
    launchers[1:3] = [launch_host(1), launch_host(2)]
    wait_for_exits(launchers)
    assert_promises_kept(launchers[0].read_summary())
    assert "not checked" in audit_directories(launchers)
    assert "incomplete" in audit_directories(launchers[:3], expected_status=1)


def test_machine_of_the_plant_and_historian_resumes_after_a_power_loss(workspace):
    workspace.write_hosts(2)
    launchers = [workspace.launch_host(index, duration_h=2) for index in range(2)]
    launchers[0].wait_for_time(1200)
    launchers[0].kill()
    launchers[0].replace_kernel_boot_id()
    # A power loss can extend a file without its data, so that what was not synced reads as zeros.
    for name in ("evidence/actuations.bin", "evidence/releases.bin", "evidence/ledger.bin",
                 "time_series.bin"):
        with open(launchers[0].directory / name, "ab") as file:
            file.write(bytes(4096))
    launchers[0] = workspace.launch_host(0, duration_h=2)
    wait_for_exits(launchers)
    assert_promises_kept(launchers[0].read_summary())
    audit_directories(launchers)
    workspace.launch_host(0, duration_h=2).wait_for_exit(2)


def test_machine_with_other_options_or_another_secret_cannot_join(workspace):
    workspace.write_hosts(4)
    workspace.launch_host(0)
    mismatched = workspace.launch_host(1, "--seed", 99)
    stranger = workspace.launch_host(2, secret="00" * 32)
    keyless = workspace.launch_host(3, secret=None)
    mismatched.wait_for_exit(2)
    assert "another scenario" in mismatched.read_output()
    keyless.wait_for_exit(2)
    assert "STORMMESH_KEY" in keyless.read_output()
    wait_until(lambda: "needs the same STORMMESH_KEY" in stranger.read_output())
    assert not stranger.list_children()


def test_run_without_its_historian_reports_every_log_as_undrained(workspace):
    workspace.write_hosts(2)
    launcher = workspace.launch_host(0, "--historian-host", 1, "--wait-s", 0, speed=3000, duration_h=0.1)
    launcher.process.wait()
    assert len(launcher.read_summary()["log"]["undrained_sites"]) == SITE_COUNT
