"""Scenarios of one tank, written to the working directory."""
import os
import subprocess
from pathlib import Path

TANK_MODEL = (Path(__file__).parents[1] / "cases/rain-gap-is-held/model.inp").read_text()
SHUT_GATE = ('[[operator]]\naction = "override"\nasset = "G1"\nsetting = 0\ntime_s = 0\n'
             'for_s = {}\nby = "shift"\n')
# The gate is shut at the end of the run, and again at the end of the run that lasts 72 h longer.
SHUT_GATE_TWICE = SHUT_GATE.format(14_400) + SHUT_GATE.format(7200).replace("time_s = 0", "time_s = 268000")


def run_program(*arguments: object, expected_status: int = 0) -> str:
    result = subprocess.run([os.environ["STORMMESH_PROGRAM"], *map(str, arguments)], capture_output=True,
                            text=True)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout + result.stderr


def write_scenario(name: str = "city", model: str = TANK_MODEL, rain: str = "0,10\n60,0",
                   tables: str = "") -> str:
    Path(f"{name}.inp").write_text(model)
    Path(f"{name}.csv").write_text(f"minute,RG1\n{rain}\n")
    Path("sites.csv").write_text("node,actuators,max_depth_m\nT1,G1,3\n")
    rain_key = f'rain = "{name}.csv"\n' if rain else ""
    Path(f"{name}.toml").write_text(f'[network]\nmodel = "{name}.inp"\nsites = "sites.csv"\n'
                                    f'treatment = ["WWTP"]\n[storm]\n{rain_key}duration_h = 4\n{tables}')
    return f"{name}.toml"


def write_interface_file(path: str) -> None:
    """Flows into T1 that peak 3 h and 75 h after the start."""
    rows = "".join(f"T1 2024 06 {1 + hour // 24:02} {hour % 24:02} 00 00 {0.02 if hour in (3, 75) else 0}\n"
                   for hour in range(80))
    Path(path).write_text("SWMM5 Interface File\nTwo storms\n3600\n1\nFLOW CMS\n1\nT1\n"
                          f"Node Year Mon Day Hr Min Sec FLOW\n{rows}")
