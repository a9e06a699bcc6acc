"""A downstream level that freezes within its range is trusted, with no alarm.

The gauge below G1 freezes at the level of a surcharge. The inlet is nearly full, so T1 must hold back.
Expected: `suspect_sensor`, or the release of the control. With --control the gauge works.
"""

import random

from core_harness import compute_outflow_m3s, harness, list_alarms, print_commands, simulate_tank

SPEED, OBSERVATION_S, FROZEN_LEVEL_M, MAX_RELEASE_M3S = 40, 1200, 3.2, 0.05


def run_test(is_control: bool) -> bool:
    gate = harness.Gate("G1")
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([gate])
        tank, relay = deployment.plcs["T1"], deployment.plcs["J2"]
        simulate_tank(tank, 1.2, 0.15)
        deployment.start_everything()
        deployment.wait_until(lambda: gate.is_driven, "the takeover")
        relay.target_level_m = 3.2
        tank.read_downstream_level = lambda: random.gauss(min(relay.level_m, FROZEN_LEVEL_M), 0.005)
        deployment.wait_until(lambda: relay.level_m >= FROZEN_LEVEL_M, "the surcharge")
        deployment.sleep_for(30)
        if not is_control:
            tank.read_downstream_level = lambda: FROZEN_LEVEL_M
        deployment.plcs["INLET"].target_level_m = 3.1
        relay.target_level_m = 0.1
        start_s = deployment.get_time_s()
        deployment.sleep_for(600)
        releases_m3s = []
        for _ in range(OBSERVATION_S // 10):
            deployment.sleep_for(10)
            releases_m3s.append(compute_outflow_m3s(tank))
        mean_m3s, alarms = sum(releases_m3s) / len(releases_m3s), list_alarms(deployment, "T1")
        print_commands(tank, start_s - 300)
        print(f"mean release {1000 * mean_m3s:.0f} L/s, level {tank.level_m:.2f} m, alarms {alarms}")
        return mean_m3s > MAX_RELEASE_M3S and not alarms


harness.run_main(run_test)
