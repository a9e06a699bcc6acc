"""The harness of the operator's tools, with rehearsals and replays of the pilot's shower."""

import json
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from shared_harnesses import load_harness

harness = load_harness("maintenance")


def rehearse_shower(deployment: Any, send_orders: Callable[[], None]) -> list[str]:
    """Starts the programs and rehearses the pilot's shower for 2 h. Returns the options of its period."""
    for name in ("shower.toml", "shower.csv"):
        shutil.copyfile(harness.SOURCE_DIRECTORY / "examples/pilot" / name, deployment.path / name)
    harness.replace_text(deployment.path / "shower.toml", "^duration_h = .*", "duration_h = 2")
    for name in ("historian", *deployment.list_sites()):
        deployment.start_program(name)
    process = deployment.processes["rehearsal"] = subprocess.Popen(
        [deployment.bin_directory / "stormmesh", "rehearse", deployment.directory,
         deployment.path / "shower.toml", "--out", deployment.path / "storm"],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    harness.wait_until(lambda: len(deployment.query_rows("SELECT DISTINCT site FROM records")) == 10,
                       "a record of every site")
    send_orders()
    output = process.communicate(timeout=300)[0]
    print(output)
    match = re.search("--from.*", output)
    if process.returncode != 0 or match is None:
        raise harness.SetupError(f"rehearse exited {process.returncode}")
    deployment.sleep_simulated(200)
    return match[0].split()


def replay_period(deployment: Any, period: list[str], seed_count: int = 1) -> dict[str, Any]:
    """Returns replay.json."""
    output_directory = Path(tempfile.mkdtemp(dir=deployment.path, prefix="replay-"))
    deployment.run_command("replay", *period, "--out", output_directory, "--seeds", seed_count, "--quiet")
    replay: dict[str, Any] = json.loads((output_directory / "replay.json").read_text())
    print({name: round(get_spill_m3(replay, name)) for name in replay["cases"]})
    return replay


def get_spill_m3(replay: dict[str, Any], case_name: str) -> float:
    return float(replay["cases"][case_name]["river_spill_ml"]) / 1e6
