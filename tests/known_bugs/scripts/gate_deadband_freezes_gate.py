"""A working gate that stops 1.5% short of its target is left throttled to the flood level.

The manhole J2 surcharges for 10 minutes, so the tank T1 shuts its gate. J2 then empties.
Expected: the gate opens again. With --control the positioner's deadband is 0.5%.
--obstruction has no deadband, but debris stops the closing at 0.1. The gate can still open.
"""

import sys

from core_harness import harness, list_alarms, print_commands, simulate_tank

SPEED, MAX_HOLD_S, OBSERVATION_S = 40, 600, 3600


def run_test(is_control: bool) -> bool:
    gate, deadband = harness.Gate("G1"), 0.005 if is_control else 0.015
    min_position = 0.0
    if "--obstruction" in sys.argv and not is_control:
        deadband, min_position = 0, 0.1

    def update_position(now_s: float, elapsed_s: float, level_m: float) -> None:
        """The limit switch ends a full opening. Any other move ends `deadband` before its target."""
        output = gate.get_output()
        target = 1 if output is None else output
        error = target - gate.position
        distance = min(elapsed_s / harness.STROKE_S, max(0, abs(error) - (0 if target == 1 else deadband)))
        gate.position = max(min_position, gate.position + (distance if error > 0 else -distance))
    gate.update_position = update_position
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([gate])
        tank, relay = deployment.plcs["T1"], deployment.plcs["J2"]
        simulate_tank(tank, 0.8, 0.15)
        deployment.start_everything()
        deployment.wait_until(lambda: gate.is_driven, "the takeover")
        deployment.sleep_for(120)
        relay.target_level_m = 3.2
        deployment.wait_until(lambda: gate.is_driven and gate.target < 0.9, "the gate to close", 900)
        deployment.sleep_for(600)
        relay.target_level_m = 0.1
        start_s, start_level_m, target = deployment.get_time_s(), tank.level_m, gate.target
        deployment.poll_until(lambda: gate.target > target + 0.05 or not gate.is_driven, OBSERVATION_S)
        hold_s = deployment.get_time_s() - start_s
        print_commands(tank)
        print("alarms:", list_alarms(deployment, "T1"))
        print(f"The gate stayed at {target:.2f} for {hold_s:.0f} s after J2 had begun to empty, "
              f"while T1 went from {start_level_m:.2f} to {tank.level_m:.2f} m.")
        return bool(hold_s > MAX_HOLD_S)


harness.run_main(run_test)
