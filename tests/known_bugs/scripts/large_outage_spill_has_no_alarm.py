"""CR21. A spill of 900 m3 in an outage of its controller has no `spill` alarm. --control spills 90 m3.

The meter has the keys of the example in docs/meters.md.
"""

import signal

import paging_harness as harness


def run_test(is_control: bool) -> bool:
    with harness.run_pilot(20, 1, mode="mesh", meter_keys="refresh_s = 15, max_flow_m3s = 4") as pilot:
        plc = pilot.plcs["R2"]
        pilot.sleep_for(60)
        pilot.stop_process("R2", signal.SIGKILL)
        plc.set_flow(0.15 if is_control else 1.5)
        pilot.sleep_for(600)
        plc.set_flow(0)
        pilot.start_controller("R2")
        pilot.sleep_for(300)
        state = pilot.fetch_state()
        alarms = [(alarm["alarm"], alarm["state"]) for alarm in state["alarms"]]
        print(f"spills {state['spills']}; alarms {alarms}")
        return "spill" not in dict(alarms)


harness.run_main(run_test)
