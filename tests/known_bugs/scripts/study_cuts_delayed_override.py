"""A study cuts the record within an override that a historian's outage has delayed.

An override of 100 h is scheduled at 41 h, in an outage from 40 to 90 h, so it lasts until 190 h. The study's
`passive` river spill at CSO_R2 must be within 1% of an unbroken run's. With --control the override is
scheduled at 90 h.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

from tools_harness import harness

SCENARIO = """[network]
model = "city.inp"
sites = "sites.csv"
treatment = ["WWTP"]
[storm]
rain = "rain.csv"
duration_h = 260
missing_rain = "none"
[[fault]]
kind = "historian_outage"
start_s = 144000
duration_s = 180000
[[operator]]
action = "override"
time_s = {time_s}
asset = "G_R2"
by = "operator"
setting = 0.05
for_s = 360000
"""


def run_and_sum_spill_m3(directory: Path, command: str, *options: str) -> float:
    subprocess.run([harness.BIN_DIRECTORY / "stormmesh", command, "scenario.toml", "--out", command,
                    "--quiet", *options], cwd=directory, check=True, stdout=subprocess.DEVNULL)
    return sum(float(row["volume_m3"]) for row in harness.read_csv(directory / command / "annual.csv")
               if row["outfall"] == "CSO_R2" and row.get("policy", "passive") == "passive")


def check_scenario(has_trigger: bool) -> list[str]:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        for file_name in ("city.inp", "sites.csv"):
            shutil.copyfile(harness.SOURCE_DIRECTORY / "examples/pilot" / file_name, directory / file_name)
        harness.replace_text(directory / "sites.csv", ",shadow$", ",mesh")
        storms = "".join(f"{60 * hour},9,9,9,9\n{60 * hour + 120},0,0,0,0\n" for hour in (30, 95, 167, 240))
        (directory / "rain.csv").write_text("minute,RG1,RG2,RG3,RG4\n0,0,0,0,0\n" + storms)
        (directory / "scenario.toml").write_text(SCENARIO.format(time_s=3600 * (41 if has_trigger else 90)))
        study_m3 = run_and_sum_spill_m3(directory, "study", "--jobs", "2")
        unbroken_m3 = run_and_sum_spill_m3(directory, "run", "--policy", "passive")
        text = f"CSO_R2 spills {study_m3:.0f} m3 in the study, and {unbroken_m3:.0f} m3 in an unbroken run"
        print(text)
        return [] if abs(study_m3 / unbroken_m3 - 1) <= 0.01 else [text]


harness.run_script(check_scenario)
