"""A gauge that fails to 0 is trusted for 300 s unless the controller sees it fall in one step.

T1 holds 2.5 m behind its throttled gate. Its gauge fails to 0 through a transmitter's damping of 3 s.
--restart fails it in one step, but during a restart of the controller.
Expected: the PLC takes over within 135 s (75 s and the watchdog). With --control it fails in one step.
"""

import math
import signal
import sys

from core_harness import harness, list_alarms, print_commands, simulate_tank

SPEED, OBSERVATION_S, MAX_TAKEOVER_S, DAMPING_TIME_S = 30, 600, 150, 3


def run_test(is_control: bool) -> bool:
    gate = harness.Gate("G1")
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([gate])
        tank = deployment.plcs["T1"]
        simulate_tank(tank, 2.0, 0.15)
        deployment.start_everything()
        deployment.wait_until(lambda: gate.is_driven, "the takeover")
        deployment.plcs["J2"].target_level_m = 3.2
        deployment.wait_until(lambda: gate.is_driven and gate.position < 0.1, "the gate to shut", 900)
        tank.inflow_m3s = 0.9
        deployment.wait_until(lambda: tank.level_m > 2.5, "a level of 2.5 m", 900)
        start_s = deployment.get_time_s()
        if is_control:
            tank.read_level = lambda: 0.0
        elif "--restart" in sys.argv:
            deployment.stop_process("T1", signal.SIGKILL)
            tank.read_level = lambda: 0.0
            deployment.start_controller("T1")
        else:
            # A broken loop reads 5 cm under the gauge's zero.
            tank.read_level = lambda: max(
                0, 2.55 * math.exp((start_s - deployment.get_time_s()) / DAMPING_TIME_S) - 0.05)
        deployment.poll_until(lambda: not gate.is_driven, OBSERVATION_S)
        takeover_s = deployment.get_time_s() - start_s
        print(f"The PLC took over after {takeover_s:.0f} s, at {tank.level_m:.2f} m (limit 3.0, float 3.3).")
        deployment.sleep_for(120)
        print_commands(tank, start_s - 30)
        print(f"The gauge failed at {start_s:.0f} s. Alarms:", list_alarms(deployment, "T1"))
        return bool(takeover_s > MAX_TAKEOVER_S)


harness.run_main(run_test)
