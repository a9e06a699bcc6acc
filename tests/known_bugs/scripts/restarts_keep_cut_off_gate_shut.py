"""A site without downstream state that restarts every 4 minutes keeps its gate shut without limit.

Expected: within about 7 minutes the site drains at its share or hands over. With --control it restarts once.
"""

import signal

from core_harness import harness, list_alarms, print_commands, simulate_tank

SPEED, RESTART_PERIOD_S, RESTART_COUNT, MAX_SHUT_S = 40, 240, 12, 900


def run_test(is_control: bool) -> bool:
    gate = harness.Gate("G1")
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([gate])
        tank = deployment.plcs["T1"]
        simulate_tank(tank, 0.8, 0.15)
        deployment.start_everything()
        deployment.wait_until(lambda: gate.is_driven, "the takeover")
        deployment.plcs["J2"].target_level_m = 3.2
        deployment.wait_until(lambda: gate.is_driven and gate.position < 0.1, "the gate to shut", 900)
        deployment.stop_process("J2", signal.SIGKILL)
        start_s, shut_s = deployment.get_time_s(), 0
        for index in range(RESTART_COUNT):
            if index == 0 or not is_control:
                deployment.stop_process("T1", signal.SIGKILL)
                deployment.start_controller("T1")
            for _ in range(RESTART_PERIOD_S // 10):
                deployment.sleep_for(10)
                shut_s += 10 * (gate.is_driven and gate.position < 0.02)
        print_commands(tank, start_s)
        print(f"The gate was shut for {shut_s} of {RESTART_COUNT * RESTART_PERIOD_S} s without downstream "
              f"state; T1 is at {tank.level_m:.2f} m. Alarms: {list_alarms(deployment, 'T1')}")
        return shut_s > MAX_SHUT_S


harness.run_main(run_test)
