"""One 4 KiB page of the ring that fails writes, but not reads, stops the site's log for good.

Expected: the log continues behind the page, so that a lockout is applied, at the latest after a restart.
With --control the same page fails reads too, which the log handles.
"""

import signal

from core_harness import build_fault_library, harness, list_alarms, store_setting

SPEED, PAGE_SIZE = 40, 4096


def run_test(is_control: bool) -> bool:
    gate = harness.Gate("G1")
    with harness.Deployment(SPEED) as deployment:
        environment = build_fault_library(deployment)
        deployment.commission([gate])
        deployment.start_everything(environment)
        deployment.wait_until(lambda: gate.is_driven, "the takeover")
        deployment.sleep_for(120)
        # The first MiB holds the superblock, the spool and the ring's used slots, and then only zeros.
        log_path = next((deployment.directory / "sites/T1/state").glob("log*"))
        page_index = len(log_path.read_bytes()[:2**20].rstrip(b"\0")) // PAGE_SIZE
        store_setting(deployment, "fails_reads", int(is_control))
        store_setting(deployment, "bad_page_index", page_index)
        deployment.send_order("lockout", "G1", check=False)
        is_applied = deployment.poll_until(lambda: gate.is_locked_out, 600)
        print(f"page {page_index} fails; the lockout is applied within 600 s: {is_applied}")
        if not is_applied:
            deployment.stop_process("T1", signal.SIGTERM)
            deployment.start_controller("T1", environment=environment)
            is_applied = deployment.poll_until(lambda: gate.is_locked_out, 900)
            print(f"within 900 s of a restart: {is_applied}")
        deployment.sleep_for(120)
        print("last stored key:", deployment.query_store(
            "SELECT epoch, sequence FROM records WHERE site = 'T1' ORDER BY 1 DESC, 2 DESC LIMIT 1"))
        print("logged alarms:", list_alarms(deployment, "T1"), "\n" + deployment.read_log("T1"))
        return not is_applied


harness.run_main(run_test)
