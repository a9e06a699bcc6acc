"""Scenarios of one tank, written to the working directory."""
import json
import os
import re
import subprocess
from pathlib import Path
from typing import Any

TANK_MODEL = (Path(__file__).parents[1] / "cases/rain-gap-is-held/model.inp").read_text()
SHUT_GATE = ('[[operator]]\naction = "override"\nasset = "G1"\nsetting = 0\ntime_s = 0\n'
             'for_s = {}\nby = "shift"\n')
WIDE_GATE_MODEL = TANK_MODEL.replace("CIRCULAR 0.15", "CIRCULAR 0.4")
TWO_BURSTS = "0,60\n10,0\n120,60\n130,0"
# The tank drains through an overflow that passes 3 L/s, so `mesh` stores a shower and `passive` spills it.
THROTTLED_MODEL = TANK_MODEL.replace("G1 T1 WWTP", "G1 T1 T2").replace("WWTP 8", "WWTP 6") + """[STORAGE]
T2 7 2.5 0 FUNCTIONAL 0 0 10 0 0
[OUTFALLS]
RIVER2 6 FREE
[ORIFICES]
G2 T2 WWTP SIDE 0 0.65 NO 0
[WEIRS]
W2 T2 RIVER2 TRANSVERSE 0.6 1.8
[XSECTIONS]
G2 CIRCULAR 0.04 0 0 0
W2 RECT_OPEN 1 5 0 0
"""
THROTTLE_SITE = "T2,,\n"


def run_program(*arguments: object, expected_status: int | None = 0) -> str:
    result = subprocess.run([os.environ["STORMMESH_PROGRAM"], *map(str, arguments)], capture_output=True,
                            text=True)
    assert expected_status in (None, result.returncode), result.stdout + result.stderr
    return result.stdout + result.stderr


def write_scenario(name: str = "city", model: str = TANK_MODEL, rain: str = "0,10\n60,0",
                   tables: str = "", sites: str = "") -> str:
    Path(f"{name}.inp").write_text(model)
    Path(f"{name}.csv").write_text(f"minute,RG1\n{rain}\n")
    Path("sites.csv").write_text("node,actuators,max_depth_m\nT1,G1,3\n" + sites)
    rain_key = f'rain = "{name}.csv"\n' if rain else ""
    Path(f"{name}.toml").write_text(f'[network]\nmodel = "{name}.inp"\nsites = "sites.csv"\n'
                                    f'treatment = ["WWTP"]\n[storm]\n{rain_key}duration_h = 4\n{tables}')
    return f"{name}.toml"


def compare_mesh(scenario: str, *options: object) -> Any:
    """Returns `total` of comparison.json."""
    run_program("compare", scenario, "--policy", "mesh", "--jobs", 1, "--out", "out", "--force", *options)
    return json.loads(Path("out/comparison.json").read_text())["total"]


def measure_gain_fraction(scenario: str) -> float:
    total = compare_mesh(scenario)
    return float(total["possible_gain_m3"] / total["policies"]["passive"]["spill_m3"])


def judge_longer_storage(scenario: str, plant: str) -> Any:
    """Returns the verdict's check of storage, which must be of the longer runs."""
    check = compare_mesh(scenario, "--plant", plant)["policies"]["mesh"]["harm"]["checks"][-1]
    assert "72 h longer" in check["text"]
    return check


def write_interface_file(path: str) -> None:
    """Flows into T1 that peak 3 h and 75 h after the start."""
    rows = "".join(f"T1 2024 06 {1 + hour // 24:02} {hour % 24:02} 00 00 {0.02 if hour in (3, 75) else 0}\n"
                   for hour in range(80))
    Path(path).write_text("SWMM5 Interface File\nTwo storms\n3600\n1\nFLOW CMS\n1\nT1\n"
                          f"Node Year Mon Day Hr Min Sec FLOW\n{rows}")


def list_violations(scenario: Path, seed_count: int) -> list[str]:
    violations = []
    for seed in range(1, seed_count + 1):
        result = subprocess.run([os.environ["STORMMESH_PROGRAM"], "run", scenario, "--out=run", "--force",
                                 "--duration-h=4", "--threads=1", f"--seed={seed}"],
                                capture_output=True, text=True)
        assert "P4 exclusive grants" in result.stdout, result.stderr
        violations += re.findall(r"^ +at \d.*", result.stdout, re.MULTILINE)
    return violations
