"""A committed record that readers have seen is lost with the store and its site's disk.

The fault search, which STORMMESH_FAULT_SEARCH names, excuses that loss and only counts it.
--control takes the next seed.
"""

import os
import subprocess

from tools_harness import harness

SEED, LOSS_TEXT = 71000857, "1 destroyed all copies of an acknowledged record"


def check_scenario(has_trigger: bool) -> list[str]:
    command = [os.environ["STORMMESH_FAULT_SEARCH"], "--first-seed", str(SEED if has_trigger else SEED + 1)]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    return [LOSS_TEXT] if LOSS_TEXT in output else []


harness.run_script(check_scenario)
