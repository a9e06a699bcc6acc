"""A PLC's first override runs again at its replacement, if the site has lost its disk too.

The controller is killed as soon as the PLC has started the override. --control keeps the disk.
"""

import signal
from typing import Any

import clients_harness as harness


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(10, historian_count=1) as deployment:
        site, plc = deployment.sites["N3"], deployment.plcs["N3"]
        handle_write = plc.program.handle_write

        def kill_after_override(*arguments: Any) -> None:
            handle_write(*arguments)
            if plc.get_snapshot(0)["override"]:
                site.send_signal(signal.SIGKILL)
        plc.program.handle_write = kill_after_override
        receipt = deployment.send_order("override", "G_N3", "alice", "--setting", 0.1, "--for-s", 7200,
                                        wait_s=30)

        def is_override_running() -> bool:
            return bool(deployment.read_plc("G_N3")["override"] == receipt.order_id != 0)
        deployment.require_condition(is_override_running, 300, "the first PLC starts the override")
        site.stop_process()
        if not is_control:
            site.erase_disk()
        plc.load_new_program()
        site.start_process()
        return ["the override has started twice"] if deployment.wait_until(is_override_running, 400) else []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
