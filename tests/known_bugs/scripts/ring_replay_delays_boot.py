"""Once the ring no longer has the site's first record, a boot reads all of it once for each gate.

A site with 8 gates loses power for 48 s, in real time. Zeroing the first slot stands for the ring's wrap.
Expected: the gates stay driven. With --control the first slot is intact.
"""

import re
import signal

from core_harness import harness

GATE_COUNT, OUTAGE_S, SLOT_SIZE, SECTOR_SIZE, SPOOL_SLOT_SIZE = 8, 48, 32, 512, 96


def run_test(is_control: bool) -> bool:
    gates = [harness.Gate(f"G{index + 1}") for index in range(GATE_COUNT)]
    model = harness.format_model(0) + "".join(
        f"[ORIFICES]\n{gate.name} T1 J2 SIDE 0 0.65 NO 0\n[XSECTIONS]\n{gate.name} CIRCULAR 0.15 0 0 0\n"
        for gate in gates[1:])
    with harness.Deployment(1) as deployment:
        deployment.commission(gates, model=model)
        tank, site_directory = deployment.plcs["T1"], deployment.directory / "sites/T1"
        deployment.start_everything()
        deployment.wait_until(lambda: gates[-1].is_driven, "the takeover", 90)
        deployment.sleep_for(20)
        heartbeat_count = len(tank.heartbeat_times_s)
        deployment.wait_until(lambda: len(tank.heartbeat_times_s) > heartbeat_count, "a heartbeat", 30)
        deployment.sleep_for(4)
        deployment.stop_process("T1", signal.SIGKILL)
        if not is_control:
            config = (site_directory / "controller.toml").read_text()
            spool_size = SPOOL_SLOT_SIZE * int(re.findall(r"\nspool_capacity = (\d+)", config)[0])
            with open(next((site_directory / "state").glob("log*")), "r+b") as log:
                log.seek(SECTOR_SIZE + -(-spool_size // SECTOR_SIZE) * SECTOR_SIZE)
                log.write(bytes(SLOT_SIZE))
        deployment.sleep_for(OUTAGE_S)
        start_s = deployment.get_time_s()
        deployment.start_controller("T1")
        has_tripped = deployment.poll_until(lambda: not gates[0].is_driven, 14)
        deployment.sleep_for(10)
        print(f"restart at {start_s:.0f} s; heartbeats at {[round(each) for each in tank.heartbeat_times_s]}")
        print("the watchdog took the gates:", has_tripped)
        return bool(has_tripped)


harness.run_main(run_test)
