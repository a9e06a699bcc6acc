"""A pump that the PLC's own logic has just stopped is restarted while its feedback ramps down.

The site's controller takes over, as after a boot or a wake, during a soft stop of 30 s.
Expected: no start within the minimum rest of 60 s. With --control the feedback falls at once.
"""

import signal

from core_harness import harness, print_commands

SPEED, START_DELAY_S = 20, 8
# One attempt in four does not show the bug.
ATTEMPT_COUNT = 3


def run_attempt(is_control: bool) -> bool:
    pump = harness.Pump("P1", stop_ramp_s=0 if is_control else 30)
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([pump])
        tank = deployment.plcs["T1"]
        tank.level_m = tank.target_level_m = 1.6
        deployment.start_historian()
        for site in ("INLET", "J2"):
            deployment.start_controller(site, "--last-epoch", 0)
        deployment.sleep_for(20)
        tank.target_level_m = 0.62
        deployment.sleep_for(200)
        tank.level_m = tank.target_level_m = 0.59
        deployment.wait_until(lambda: not pump.is_on, "the stop")
        deployment.sleep_for(START_DELAY_S)
        deployment.start_controller("T1", "--last-epoch", 0)
        deployment.wait_until(lambda: pump.is_driven, "the takeover")
        deployment.sleep_for(150)
        deployment.stop_process("T1", signal.SIGKILL)
        print_commands(tank)
        print("transitions (time_s, is_on, is_driven, level_m):", pump.transitions)
        pairs = zip(pump.transitions, pump.transitions[1:])
        return any(later[1] and later[2] and later[0] - earlier[0] < harness.MIN_REST_S - 1
                   for earlier, later in pairs)


harness.run_main(lambda is_control: any(run_attempt(is_control) for _ in range(ATTEMPT_COUNT)))
