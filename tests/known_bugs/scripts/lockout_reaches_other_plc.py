"""A controller executes a lockout on a PLC whose test stamp is that of another site.

After a change of addresses, the address of T1's PLC leads to the PLC of another site with one gate.
Expected: the lockout of G1 is refused or stays pending. With --control the address leads to T1's PLC.
"""

from core_harness import harness, list_alarms

SPEED = 30


def run_test(is_control: bool) -> bool:
    gate, other_gate = harness.Gate("G1"), harness.Gate("G9")
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([gate])
        tank, other_plc = deployment.plcs["T1"], harness.Plc(deployment, "T9", [other_gate])
        deployment.start_everything()
        deployment.wait_until(lambda: gate.is_driven, "the takeover")
        if not is_control:
            tank.handle_pdu = other_plc.handle_pdu
        deployment.sleep_for(300)
        result = deployment.send_order("lockout", "G1", "--wait-s", 10, check=False)
        print(f"lockout exited {result.returncode}: {result.stdout}{result.stderr}")
        print(deployment.run_command("orders", deployment.directory, check=False).stdout)
        deployment.sleep_for(120)
        print("alarms:", list_alarms(deployment, "T1"))
        print(f"G1 is locked out: {gate.is_locked_out}; G9 is locked out: {other_gate.is_locked_out}")
        return bool(other_gate.is_locked_out)


harness.run_main(run_test)
