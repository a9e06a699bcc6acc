"""R2's PLC is in STOP for 10 minutes while the outfall spills. A power cycle of the cabinet repairs it.

Expected: the return is not `complete`. --control: the PLC resumes without a restart of the controller.
--level: the level transmitter, from which the PLC computes the count, fails instead of the PLC.
"""

import signal
import sys

from shared_harnesses import load_harness

harness = load_harness("connectors")


def run_test(is_control: bool) -> bool:
    with harness.Pilot() as pilot:
        pilot.commission()
        plc = pilot.plcs["R2"]
        plc.read_meter_litres, read_level = lambda: 0, plc.read_level
        pilot.start_everything()
        # The fault lies between two idle readings, which are 900 s apart.
        pilot.sleep_for(930 - pilot.get_time_s())
        if "--level" in sys.argv:
            plc.read_level = lambda: -1.0
        else:
            plc.is_running = False
        pilot.start_spill()
        pilot.sleep_for(400)
        plc.set_flow(0)
        plc.target_level_m = 0.1
        pilot.sleep_for(150)
        print(f"spilled {plc.spilled_m3:.0f} m3; active alarms: {pilot.list_active_alarms('R2')}")
        if not is_control:
            pilot.stop_process("R2", signal.SIGKILL)
        plc.is_running, plc.read_level = True, read_level
        if not is_control:
            pilot.sleep_for(20)
            pilot.start_controller("R2")
        pilot.sleep_for(400)
        row, spills = pilot.read_return("CSO_R2")
        print("return.csv:", row, "\nspills.csv:", spills)
        return bool(row["complete"] == "true")


harness.enter_network_namespace()
harness.run_main(run_test)
