"""`restore` over a store before schema 8 revises volumes.

Under 839d36b, after the daily backup, CSO_I1 spills 1,500 m3 while its controller is stopped. It
is booked. The programs are upgraded, the historian is stopped, and the operator restores the daily backup,
which merges the intact store. With --control the new historian has opened that store before the restore.
Needs STORMMESH_OLD_BIN.
"""

from shared_harnesses import load_harness

harness = load_harness("maintenance")
VOLUME_QUERY = "SELECT total(volume_ml) / 1e6 FROM records WHERE asset = 'CSO_I1'"


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment(is_old_release=True) as deployment:
        backup_path = deployment.path / "backup.sqlite"
        deployment.commission_sites()
        deployment.start_all()
        deployment.spill_water("I1", 100, 120)
        deployment.sleep_simulated(120)
        deployment.run_command("backup", backup_path, is_quiet=True)
        deployment.stop_program("I1")
        deployment.spill_water("I1", 5000, 300)
        deployment.start_program("I1")
        true_m3 = deployment.plcs["I1"].total_litres / 1000
        harness.wait_until(lambda: abs(deployment.query_rows(VOLUME_QUERY)[0][0] - true_m3) < 1,
                           "839d36b has booked the spill")
        deployment.sleep_simulated(120)
        end_ms = deployment.read_clock_ms()
        deployment.stop_program("historian")
        deployment.install_programs(harness.BIN_DIRECTORY)
        expected_row = deployment.write_return(to_ms=end_ms)[0]["CSO_I1"]
        if not has_trigger:
            deployment.start_program("historian")
            deployment.sleep_simulated(300)
            deployment.stop_program("historian")
        deployment.run_command("restore", backup_path)
        deployment.start_program("historian")
        deployment.run_command("restart", is_quiet=True)
        deployment.wait_until_caught_up()
        row = deployment.write_return(to_ms=end_ms)[0]["CSO_I1"]
        print(f"before: {harness.format_row(expected_row)}\nafter:  {harness.format_row(row)}")
        return [f"{key} was {expected_row[key]} before the restore, and is {row[key]} after it"
                for key in ("volume_m3", "suspect_volume_m3") if row[key] != expected_row[key]]


harness.run_script(check_scenario)
