"""A disk image from the shadow phase restores a withdrawn file under which no lockout latches.

T1 is commissioned in mode `shadow`, its disk is imaged, and `apply` puts it in mode `mesh`, so its PLC
retains version 2. The controller is then replaced by one with the image. docs/deployment.md promises
`plc_defect`, under which a lockout latches. With --control the image is from mode `local`.
"""

import shutil

from core_harness import harness, list_alarms

SPEED = 30


def run_test(is_control: bool) -> bool:
    gate = harness.Gate("G1")
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([gate], mode="local" if is_control else "shadow")
        tank, site_directory = deployment.plcs["T1"], deployment.directory / "sites/T1"
        tank.level_m = tank.target_level_m = 1.0
        deployment.start_everything()
        deployment.sleep_for(120)
        deployment.stop_process("T1")
        shutil.copytree(site_directory, deployment.root / "image")
        deployment.start_controller("T1")
        deployment.write_sites("mesh")
        deployment.run_command("apply", deployment.directory, "scenario.toml")
        deployment.wait_until(lambda: gate.is_driven, "the takeover", 1200)
        deployment.stop_process("T1")
        deployment.start_process("T1", harness.BIN_DIRECTORY / "stormmesh-controller", "--config",
                                 deployment.root / "image/controller.toml")
        deployment.sleep_for(180)
        result = deployment.send_order("lockout", "G1", check=False)
        is_latched = deployment.poll_until(lambda: gate.is_locked_out, 300)
        alarms = list_alarms(deployment, "T1")
        print(f"lockout exits {result.returncode}: {result.stdout}{result.stderr}latched: {is_latched}")
        print(f"alarms: {alarms}\n{deployment.read_log('T1')}")
        return not is_latched or all(alarm != "plc_defect" for _, alarm, _ in alarms)


harness.run_main(run_test)
