"""Loans and the runoff at a manhole without a site still overfill a long shared pipe.

Two tanks drain through the manhole J and 2,000 m of pipe, while 6 mm/h still fall on J's 4 ha.
Expected: no flooding, as under `passive`. With --control J's rain ends together with that of the tanks.
"""

import importlib
import sys
import tempfile
from pathlib import Path

from shared_harnesses import load_harness

harness = load_harness("safety")
sys.path.append(str(Path(__file__).resolve().parents[2] / "common"))
small_sewer = importlib.import_module("small_sewer")

SEGMENT_COUNT, SEGMENT_LENGTH_M, DIAMETER_M, FALL_M = 4, 500, 0.6, 0.7


def detect_flooding(output_directory: Path, is_control: bool) -> bool:
    sewer = small_sewer.Sewer(treatment_m3s=0.8)
    sewer.add_catchment("Inlet", 55)
    nodes = ["J", *(f"M{index}" for index in range(1, SEGMENT_COUNT)), "Inlet"]
    for index, node in enumerate(nodes[:-1]):
        fall_m = FALL_M * index / SEGMENT_COUNT
        sewer.add_junction(node, 13 - fall_m, 2 + fall_m)
        sewer.add_conduit(f"Pipe{index}", node, nodes[index + 1], SEGMENT_LENGTH_M, DIAMETER_M,
                          outlet_offset_m=2.3 if nodes[index + 1] == "Inlet" else 0)
    sewer.add_catchment("J", 4, gauge="RG2")
    for index in range(2):
        sewer.add_gated_tank(f"T{index}", "J", 600, 3, invert_m=15, gate_m=0.5, has_gauge=index == 0)
    rain = [(0, {}), (30, {"*": 6}), (270, {} if is_control else {"RG2": 6}), (500, {})]
    scenario = sewer.write_scenario(output_directory, rain, 10, small_sewer.ALL_STORAGE)
    run, passive = small_sewer.Run(scenario), small_sewer.Run(scenario, "passive")
    print(f"flooding: {run.flood_m3:.1f} m3, passive {passive.flood_m3:.1f} m3; violations: {run.violations}")
    return bool(run.flood_m3 > passive.flood_m3 + 1)


def run_test(is_control: bool) -> bool:
    with tempfile.TemporaryDirectory() as output_directory:
        return detect_flooding(Path(output_directory), is_control)


harness.run_main(run_test)
