"""A healthy outfall whose controller's date is an hour behind is reported as unknown for good.

The historian and all sites but R2 are an hour ahead of R2; --control gives R2 the same date.
"""

import clients_harness as harness

SPEED = 10
SITE_NAMES = ("INLET", "I1", "R2", "N3", "N4", "N5", "R6", "N7", "N8", "N9")


def run_scenario(is_control: bool) -> list[str]:
    offsets_s = {name: 3600.0 for name in ("historian-1", *SITE_NAMES) if is_control or name != "R2"}
    with harness.run_deployment(SPEED, offsets_s, historian_count=1) as deployment:
        deployment.sleep_seconds(400)
        state = deployment.read_state(0)
        deployment.log_line(f"spills {state['spills']}; alarms {state['alarms']}; R2 {state['sites'][2]}")
        deployment.log_line(str(deployment.list_series(0, "stormmesh_unknown")))
        return [f"site {SITE_NAMES[spill['site']]} has an unknown volume, with a healthy meter"
                for spill in state["spills"] if spill["has_unknown_volume"]]


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
