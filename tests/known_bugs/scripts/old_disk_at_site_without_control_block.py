"""An old disk image still restores a withdrawn file at a site whose PLC has no control block.

INLET has no actuator, so it needs no control block. `apply` lowers its max_depth_m from 3 to 1.5 m. Its
controller then returns with the earlier file, and its level rises to 2 m.
Expected: an alarm at INLET. With --control its PLC has a control block.
"""

import shutil
import signal

import core_harness

harness = core_harness.harness

SPEED, OBSERVATION_S = 30, 600


def run_test(is_control: bool) -> bool:
    gate, start_server = harness.Gate("G1"), harness.Plc.start_server

    def start_server_without_control_block(plc: object, uses_rtu: bool) -> str:
        text = str(start_server(plc, uses_rtu))
        return text if "actuators." in text else text.replace("control_block = 1000\n", "")

    if not is_control:
        harness.Plc.start_server = start_server_without_control_block
    with harness.Deployment(SPEED) as deployment:
        deployment.commission([gate])
        machine_directory = shutil.copytree(deployment.directory / "sites/INLET", deployment.root / "inlet")
        machine_path = machine_directory / "controller.toml"
        old_text = machine_path.read_text()
        arguments = ("INLET", harness.BIN_DIRECTORY / "stormmesh-controller", "--config", machine_path)
        deployment.start_historian()
        deployment.start_process(*arguments, "--last-epoch", 0)
        for site in ("J2", "T1"):
            deployment.start_controller(site, "--last-epoch", 0)
        deployment.wait_until(lambda: gate.is_driven, "the takeover")
        sites_path = deployment.root / "sites.csv"
        sites_path.write_text(sites_path.read_text().replace("INLET,,3,", "INLET,,1.5,"))
        deployment.run_command("apply", deployment.directory, "scenario.toml")
        deployment.sleep_for(60)
        if machine_path.read_text() == old_text:
            raise harness.SetupError("apply did not replace INLET's file")
        deployment.stop_process("INLET", signal.SIGKILL)
        machine_path.write_text(old_text)
        deployment.start_process(*arguments)
        deployment.plcs["INLET"].target_level_m = 2.0
        deployment.sleep_for(OBSERVATION_S)
        alarms = core_harness.list_alarms(deployment, "INLET")
        print(deployment.read_log("INLET"))
        print(f"INLET stands at 2 m, with a limit of 1.5 m. Alarms: {alarms}; G1 is at {gate.position:.2f}, "
              f"driven: {gate.is_driven}")
        return not alarms


harness.run_main(run_test)
