"""A Modbus exception for the rain counter alone stops the site's control and its lockouts.

The PLC of N3 answers the counter's register with exception 4, as for a failed input module, and all else
correctly. Expected: `rain_gauge_fault`, and a lockout is applied. With --control the counter reads all ones.
"""

import struct

from core_harness import harness, list_alarms
from shared_harnesses import load_harness

SPEED, RAIN_ADDRESS, DEVICE_FAILURE_CODE = 30, 30, 4


def run_test(is_control: bool) -> bool:
    with load_harness("connectors").Pilot(speed=SPEED) as pilot:
        pilot.commission(mode="mesh")
        plc = pilot.plcs["N3"]
        pilot.start_historian()
        for site in pilot.plcs:
            pilot.start_controller(site, "--last-epoch", 0)
        pilot.wait_until(lambda: plc.gates[0].is_driven, "the takeover")
        handle_pdu, rain_request = plc.handle_pdu, struct.pack(">BH", 4, RAIN_ADDRESS)
        if is_control:
            plc.tip_count = 0xFFFF
        else:
            plc.handle_pdu = lambda pdu: (bytes([0x84, DEVICE_FAILURE_CODE]) if pdu.startswith(rain_request)
                                          else handle_pdu(pdu))
        pilot.sleep_for(120)
        is_driven = plc.gates[0].is_driven
        print(pilot.run_command("lockout", pilot.directory, "G_N3", "--by", "crew", check=False).stdout)
        is_applied = pilot.poll_until(lambda: plc.gates[0].is_locked_out, 600)
        print(f"driven: {is_driven}; locked out: {is_applied}; alarms: {list_alarms(pilot, 'N3')}")
        return not is_applied


harness.run_main(run_test)
