"""One reading of 0xFFFFFFFF from the PLC's boot counter puts the site into epoch 0 for good.

The PLC's counter is corrected after 2 minutes. Expected: the site boots and applies a lockout.
With --control the wrong value is 0xFFFF0000.
"""

from core_harness import harness

SPEED = 30


def run_test(is_control: bool) -> bool:
    gate = harness.Gate("G1")
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([gate])
        deployment.start_everything()
        deployment.wait_until(lambda: gate.is_driven, "the takeover")
        for boot_count in (0xFFFF0000 if is_control else 0xFFFFFFFF, 1):
            deployment.stop_process("T1")
            deployment.plcs["T1"].program.boot_count = boot_count
            deployment.start_controller("T1")
            deployment.sleep_for(120)
        deployment.send_order("lockout", "G1", check=False)
        is_applied = deployment.poll_until(lambda: gate.is_locked_out, 300)
        boot_count = deployment.read_log("T1").count("booted into epoch 0")
        print(f"boots into epoch 0: {boot_count}; the lockout is applied: {is_applied}")
        return not is_applied


harness.run_main(run_test)
