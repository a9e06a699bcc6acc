"""A PLC that answers reads but refuses writes raises no alarm, however many commands fail.

The mesh rests, and the PLC then answers function code 16 with exception 1, as when it is write-protected.
Expected: an alarm once the commands of a lockout have failed for 15 minutes.
With --control the PLC refuses reads too.
"""

from core_harness import harness, list_alarms

SPEED, WRITE_CODE = 40, 16


def run_test(is_control: bool) -> bool:
    gate = harness.Gate("G1")
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([gate], control_keys="rest_delay_s = 600\n")
        tank = deployment.plcs["T1"]
        for plc in (tank, deployment.plcs["J2"]):
            plc.level_m = plc.target_level_m = 0.05
        deployment.start_everything()
        deployment.wait_until(lambda: gate.is_driven, "the takeover")
        deployment.wait_until(lambda: not gate.is_driven, "the rest", 2000)
        deployment.sleep_for(30)
        handle_pdu = tank.handle_pdu
        tank.handle_pdu = lambda pdu: (bytes([0x80 | pdu[0], 1]) if is_control or pdu[0] == WRITE_CODE
                                       else handle_pdu(pdu))
        print(deployment.send_order("lockout", "G1", check=False).stdout, end="")
        deployment.sleep_for(900)
        failure_count = deployment.query_store("SELECT count(*) FROM records WHERE reason = 'not_applied'")
        alarms = list_alarms(deployment, "T1")
        print(f"locked out: {gate.is_locked_out}; failed commands: {failure_count[0][0]}; alarms: {alarms}")
        return not alarms


harness.run_main(run_test)
