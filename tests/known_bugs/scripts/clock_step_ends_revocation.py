"""A forward step of a site's wall clock ends its revocation, and the site stores again.

A cell of 144 mm/h revokes the permits of examples/pilot for 30 minutes. The clock of N3 is then set forward
by 1 h. Expected: N3 leaves its gate to the PLC for those 30 minutes. With --control it only restarts.
"""

import os

from core_harness import build_fault_library, harness, store_setting
from shared_harnesses import load_harness

SPEED, TIP_PERIOD_S, CELL_DURATION_S, OBSERVATION_S = 30, 5, 300, 1200


def run_test(is_control: bool) -> bool:
    with load_harness("connectors").Pilot(speed=SPEED) as pilot:
        environment = build_fault_library(pilot)
        pilot.commission(mode="mesh")
        plc = pilot.plcs["N3"]
        pilot.start_historian()
        for site in pilot.plcs:
            os.environ.update(environment if site == "N3" else {})
            pilot.start_controller(site, "--last-epoch", 0)
            os.environ.pop("LD_PRELOAD", None)

        def add_rain(duration_s: int, tip_period_s: int) -> None:
            for _ in range(duration_s // tip_period_s):
                pilot.plcs["N3"].tip_count += 1
                pilot.plcs["N7"].tip_count += 1
                pilot.sleep_for(tip_period_s)
        add_rain(480, 240)
        pilot.wait_until(lambda: plc.gates[0].is_driven, "the takeover")
        add_rain(CELL_DURATION_S, TIP_PERIOD_S)
        end_s = pilot.get_time_s()
        pilot.wait_until(lambda: not plc.gates[0].is_driven, "the handover", 10)
        add_rain(240, 240)
        if is_control:
            pilot.stop_process("N3")
            pilot.start_controller("N3")
        else:
            store_setting(pilot, "clock_offset_s", 3600 // SPEED)
        while not plc.gates[0].is_driven and pilot.get_time_s() < end_s + OBSERVATION_S:
            pilot.sleep_for(5)
        is_driven, elapsed_s = plc.gates[0].is_driven, pilot.get_time_s() - end_s
        print("N7 drives its gate:", pilot.plcs["N7"].gates[0].is_driven)
        pilot.sleep_for(150)
        print(pilot.query_store("SELECT site, epoch, time_ms / 1000, reason FROM records "
                                "WHERE kind = 'permit' AND site IN ('N3', 'N7') ORDER BY 1, 2, sequence"))
        print(f"{elapsed_s:.0f} s after the cell, N3 drives its gate: {is_driven}")
        return bool(is_driven)


harness.run_main(run_test)
