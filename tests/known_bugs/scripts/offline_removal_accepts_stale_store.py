"""`apply --offline` removes a historian although the kept store is older.

The first historian stops. The second then stores and acknowledges a spill at R6. Every program is stopped,
the disk of R6 is replaced, and the operator removes the second historian with `apply --offline`, which can
read both stores. With --control the first historian runs until all stop.
The script passes if `apply` refuses.
"""

from shared_harnesses import load_harness

harness = load_harness("maintenance")
QUERY = "SELECT site, epoch, sequence, kind FROM records WHERE kind != 'gap' AND NOT is_provisional"


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment() as deployment:
        deployment.add_historian_table(2)
        deployment.commission_sites()
        deployment.start_all()
        deployment.wait_until_caught_up()
        deployment.wait_until_caught_up("historian-2")
        if has_trigger:
            deployment.stop_program("historian")
        deployment.sleep_simulated(100)
        deployment.spill_water("R6", 100, 120)
        deployment.sleep_simulated(900)
        final_records = set(deployment.query_rows(QUERY, name="historian-2"))
        if not any(record[0] == "R6" and record[3] == "overflow" for record in final_records):
            raise harness.SetupError("the second historian has no final overflow record of R6")
        deployment.destroy_machine("R6")
        for name in list(deployment.processes):
            deployment.stop_program(name)
        deployment.delete_historian_table(2)
        result = deployment.apply_scenario("--offline", expected_status=None)
        if "may lack history" in result.stdout:
            return []
        if result.returncode != 0:
            raise harness.SetupError(f"apply exited {result.returncode}")
        for name in ("historian", *deployment.list_sites()):
            deployment.get_machine_path(name).unlink(missing_ok=True)
            deployment.start_program(name)
        deployment.wait_until_caught_up()

        def list_lost_records() -> list[tuple[str, int, int, str]]:
            return sorted(final_records - set(deployment.query_rows(QUERY.split(" AND")[0])))

        if harness.poll_until(lambda: not list_lost_records(), 20):
            return []
        row = harness.format_row(deployment.write_return()[0]["CSO_R6"])
        return [f"apply exited 0, and the final records {list_lost_records()} are lost; the return has {row}"]


harness.run_script(check_scenario)
