"""A read error of 3 minutes at a boot makes a permanent gap of records that are intact on disk.

T1 is in mode `shadow`, so no PLC stores its last key. It restarts while the ring's last page fails.
Expected: the historian has every record of the ring once the page is readable again.
With --control the page is readable throughout.
"""

import re
import signal
import struct
from typing import Any

from core_harness import build_fault_library, harness, store_setting

SPEED, FAULT_DURATION_S, OBSERVATION_S = 60, 180, 5400
SLOT_SIZE, SECTOR_SIZE, SPOOL_SLOT_SIZE, PAGE_SIZE = 32, 512, 96, 4096


def compute_ring_offset(deployment: Any) -> int:
    config = (deployment.directory / "sites/T1/controller.toml").read_text()
    spool_size = SPOOL_SLOT_SIZE * int(re.findall(r"\nspool_capacity = (\d+)", config)[0])
    return SECTOR_SIZE + -(-spool_size // SECTOR_SIZE) * SECTOR_SIZE


def list_ring_sequences(deployment: Any) -> list[int]:
    """Returns the sequences of epoch 1 in the ring's first 1,000 slots."""
    with open(next((deployment.directory / "sites/T1/state").glob("log*")), "rb") as log:
        log.seek(compute_ring_offset(deployment))
        keys = struct.iter_unpack("<8xII16x", log.read(1000 * SLOT_SIZE))
        return [sequence & 0xFFFFFF for epoch, sequence in keys if epoch == 1]


def run_test(is_control: bool) -> bool:
    with harness.Deployment(SPEED) as deployment:
        environment = build_fault_library(deployment)
        deployment.commission([harness.Gate("G1")], mode="shadow")
        deployment.start_everything(environment)
        deployment.sleep_for(300)
        record_count = len(list_ring_sequences(deployment))
        deployment.plcs["T1"].target_level_m = 3.1
        deployment.wait_until(lambda: len(list_ring_sequences(deployment)) > record_count, "a new record")
        deployment.stop_process("T1", signal.SIGTERM)
        sequences = list_ring_sequences(deployment)
        page_index = (compute_ring_offset(deployment) + SLOT_SIZE * len(sequences)) // PAGE_SIZE
        store_setting(deployment, "fails_reads", 1)
        store_setting(deployment, "bad_page_index", 0 if is_control else page_index)
        deployment.start_controller("T1", environment=environment)
        deployment.sleep_for(FAULT_DURATION_S)
        store_setting(deployment, "bad_page_index", 0)

        def find_missing_sequences() -> set[int]:
            rows = deployment.query_store("SELECT sequence FROM records WHERE site = 'T1' AND epoch = 1 "
                                          "AND kind != 'gap'")
            return set(sequences) - {row[0] for row in rows}
        deployment.poll_until(lambda: not find_missing_sequences(), OBSERVATION_S)
        print(deployment.query_store("SELECT epoch, sequence, kind, reason FROM records WHERE site = 'T1' "
                                     "ORDER BY 1, 2 LIMIT 25"))
        print(f"in the ring: {list_ring_sequences(deployment)}; not stored: {find_missing_sequences()}")
        return bool(find_missing_sequences())


harness.run_main(run_test)
