"""An old disk image and a new PLC latch a lockout again whose release was acknowledged.

The image is taken under the lockout. --control keeps the current disk.
"""

import clients_harness as harness


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(10, historian_count=1) as deployment:
        site = deployment.sites["N3"]
        lockout = deployment.require_order("lockout", "G_N3", "alice")
        site.save_image()
        deployment.require_order("release", "G_N3", "alice")
        deployment.sleep_seconds(60)
        site.stop_process()
        if not is_control:
            site.restore_image()
        deployment.plcs["N3"].load_new_program()
        site.start_process()
        if deployment.wait_until(lambda: lockout.order_id in deployment.read_plc("G_N3")["lockouts"], 300):
            return ["the released lockout has latched again"]
        return []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
