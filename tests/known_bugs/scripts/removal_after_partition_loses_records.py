"""`apply` removes a historian whose history the other missed in a partition.

The first historian has copied the second's store once, and is then cut off. The second stores and
acknowledges a spill at R6. The second is stopped, the disk of R6 is replaced, the partition ends, and the
operator removes the second historian. With --control there is no partition.
The script passes if `apply` refuses. Needs `ip`.
"""

import subprocess

from shared_harnesses import load_harness

harness = load_harness("maintenance")
QUERY = "SELECT site, epoch, sequence, kind FROM records WHERE kind != 'gap'"


def change_rules(*rules: str) -> None:
    """The routing rules of this script's own network namespace."""
    for rule in rules:
        subprocess.run(["ip", "rule", *rule.split()], check=True)


def check_scenario(has_trigger: bool) -> list[str]:
    change_rules("add pref 100 lookup local", "del pref 0")
    with harness.Deployment() as deployment:
        deployment.add_historian_table(2)
        deployment.commission_sites()
        deployment.start_all()
        deployment.wait_until_caught_up()
        deployment.wait_until_caught_up("historian-2")
        if has_trigger:
            change_rules("add pref 10 ipproto udp dport 7400 blackhole",
                         "add pref 11 ipproto udp sport 7400 blackhole")
        deployment.sleep_simulated(100)
        deployment.spill_water("R6", 100, 120)
        deployment.sleep_simulated(900)
        final_records = set(deployment.query_rows(QUERY + " AND NOT is_provisional", name="historian-2"))
        if not any(record[0] == "R6" and record[3] == "overflow" for record in final_records):
            raise harness.SetupError("the second historian has no final overflow record of R6")
        deployment.stop_program("historian-2")
        deployment.destroy_machine("R6")
        if has_trigger:
            change_rules("del pref 10", "del pref 11")
        deployment.start_program("R6")
        deployment.sleep_simulated(400)
        print("heartbeat:", deployment.query_rows("SELECT * FROM heartbeat"))
        deployment.delete_historian_table(2)
        result = deployment.apply_scenario(expected_status=None)
        if "may lack history" in result.stdout:
            return []
        if result.returncode != 0:
            raise harness.SetupError(f"apply exited {result.returncode}")
        deployment.wait_until_caught_up()

        def list_lost_records() -> list[tuple[str, int, int, str]]:
            return sorted(final_records - set(deployment.query_rows(QUERY)))

        if harness.poll_until(lambda: not list_lost_records(), 20):
            return []
        row = harness.format_row(deployment.write_return()[0]["CSO_R6"])
        return [f"apply exited 0; {len(list_lost_records())} final records are lost; the return has {row}"]


harness.run_script(check_scenario)
