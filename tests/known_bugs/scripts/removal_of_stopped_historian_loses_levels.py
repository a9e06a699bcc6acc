"""`apply` removes a stopped historian that has the only levels of the other's downtime.

The first historian is down for 20 minutes, in which R6 spills. The second is stopped before the first
returns, and the operator removes it. With --control the second runs until the first has caught up.
The script passes if `apply` refuses.
"""

from shared_harnesses import load_harness

harness = load_harness("maintenance")
QUERY = "SELECT time_ms, site_id, asset_id FROM level_rows"


def check_scenario(has_trigger: bool) -> list[str]:
    with harness.Deployment() as deployment:
        deployment.add_historian_table(2)
        deployment.commission_sites()
        deployment.start_all()
        deployment.wait_until_caught_up()
        deployment.wait_until_caught_up("historian-2")
        deployment.stop_program("historian")
        deployment.spill_water("R6", 100, 1200)
        levels = set(deployment.query_rows(QUERY, name="historian-2"))
        if has_trigger:
            deployment.stop_program("historian-2")
        deployment.start_program("historian")
        deployment.wait_until_caught_up()
        deployment.delete_historian_table(2)
        result = deployment.apply_scenario(expected_status=None)
        if "may lack history" in result.stdout:
            return []
        if result.returncode != 0:
            raise harness.SetupError(f"apply exited {result.returncode}")
        if harness.poll_until(lambda: levels <= set(deployment.query_rows(QUERY)), 10):
            return []
        lost_count = len(levels - set(deployment.query_rows(QUERY)))
        return [f"apply exited 0, and the remaining store lacks {lost_count} of {len(levels)} levels"]


harness.run_script(check_scenario)
