"""CR20. A spill that was paged and acknowledged during a `log_failure` is raised again at the next boot.

--control leaves the disk working. --page also runs Prometheus, and waits long enough for its rule to act.
"""

import signal
import sys
from typing import Any

import paging_harness as harness


def run_test(is_control: bool) -> bool:
    with harness.run_pilot(15, 1, mode="mesh") as pilot:
        def list_spill_alarms() -> list[Any]:
            return [alarm for alarm in pilot.fetch_state()["alarms"] if alarm["alarm"] == "spill"]

        pager = pilot.start_paging() if "--page" in sys.argv else None
        pilot.plcs["R2"].level_rate_m_per_s = 0.05
        pilot.restart_with_fault_library("R2")
        if not is_control:
            (pilot.root / "fault").touch()
        pilot.start_spill()
        alarm = pilot.wait_until(list_spill_alarms, "the alarm `spill`")[0]
        pilot.send_request("/api/alarms", {"action": "acknowledge", "occurrences": alarm["occurrences"]})
        pilot.sleep_for(60)
        pilot.stop_spill()
        pilot.wait_until(lambda: not list_spill_alarms(), "the end of the acknowledged alarm")
        pilot.sleep_for(1200 if pager else 60)
        pilot.stop_process("R2", signal.SIGKILL)
        (pilot.root / "fault").unlink(missing_ok=True)
        pilot.log_line("boot of R2, with a dry outfall")
        pilot.start_controller("R2")
        pilot.sleep_for(200)
        alarms = [(alarm["state"], alarm["occurrences"]) for alarm in list_spill_alarms()]
        print(f"spill alarms {alarms}; pages {pager.pages if pager else None}")
        return bool(alarms)


harness.run_main(run_test)
