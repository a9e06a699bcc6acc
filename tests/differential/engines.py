"""Runs a model on EPA SWMM and on the native plant. As a script, it is the process that runs SWMM."""
import ctypes
import json
import os
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

M3_PER_CUBIC_FOOT = 0.3048 ** 3
ML_PER_M3 = 1e6


@dataclass
class Outcome:
    is_refused: bool
    message: str
    volumes_m3: dict[str, float] = field(default_factory=dict)  # "inflow", "flood" and each outfall's name.
    continuity_error: float = 0


def compute_swmm_volumes(model_path: str) -> tuple[dict[str, float], float]:
    library = ctypes.CDLL(os.environ["STORMMESH_SWMM_LIBRARY"])
    library.swmm_getValue.restype = ctypes.c_double
    paths = [(model_path + suffix).encode() for suffix in ("", ".rpt", ".out")]
    error_code = library.swmm_open(*paths) or library.swmm_start(1)
    elapsed_days = ctypes.c_double(1)
    while not error_code and elapsed_days.value > 0:
        error_code = library.swmm_stride(3600, ctypes.byref(elapsed_days))
    if error_code:
        library.swmm_close()
        sys.exit(1)
    totals, is_metric, volume = (ctypes.c_double * 16)(), ctypes.c_int(), ctypes.c_double()
    library.swmm_getSystemRoutingTotals(totals)
    library.swmm_getSimulationUnit(0, ctypes.byref(is_metric))
    volumes = {"inflow": sum(totals[:5]), "flood": totals[5]}
    node_object, type_property, outfall_type = 2, 300, 1
    for node in range(library.swmm_getCount(node_object)):
        if library.swmm_getValue(type_property, node) == outfall_type:
            name = ctypes.create_string_buffer(256)
            library.swmm_getName(node_object, node, name, 255)
            library.swmm_getNodeTotalInflow(node, ctypes.byref(volume))
            volumes[name.value.decode()] = volume.value
    library.swmm_end()
    errors_percent = [ctypes.c_float() for _ in range(3)]
    library.swmm_getMassBalErr(*map(ctypes.byref, errors_percent))
    continuity_error = max(abs(error.value) for error in errors_percent[:2]) / 100  # Runoff and routing.
    scale = 1 if is_metric.value else M3_PER_CUBIC_FOOT
    return {name: volume * scale for name, volume in volumes.items()}, continuity_error


def run_swmm(model_path: Path) -> Outcome:
    """Uses a process of its own, because SWMM crashes on some input. A crash counts as a refusal."""
    result = subprocess.run([sys.executable, "-S", __file__, model_path], capture_output=True, text=True)
    if result.returncode != 0:
        report = model_path.with_suffix(".inp.rpt").read_text(errors="replace")
        return Outcome(True, " ".join(line.strip() for line in report.splitlines() if "ERROR" in line))
    return Outcome(False, "", *json.loads(result.stdout.splitlines()[-1]))


def run_native(model_path: Path) -> Outcome:
    output_directory = model_path.with_suffix(".run")
    result = subprocess.run([os.environ["STORMMESH_PROGRAM"], "run", model_path, "--policy", "passive",
                             "--threads", "1", "--force", "--out", output_directory],
                            capture_output=True, text=True)
    assert result.returncode in (0, 2), f"{model_path}: {result.stderr}"
    if result.returncode != 0:
        return Outcome(True, result.stderr)
    water = json.loads((output_directory / "summary.json").read_text())["water"]
    volumes_ml = {"inflow": water["inflow_ml"], "flood": water["flood_ml"], **water["outfalls_ml"]}
    return Outcome(False, result.stderr, {name: volume / ML_PER_M3 for name, volume in volumes_ml.items()})


def compute_volume_error(expected: Outcome, actual: Outcome) -> float:
    """The largest difference in a volume, as a fraction of the inflow or of 1,000 m3 if that is more."""
    return max(abs(actual.volumes_m3[name] - volume_m3) for name, volume_m3 in expected.volumes_m3.items()
               ) / max(expected.volumes_m3["inflow"], 1000)


if __name__ == "__main__":
    print("\n" + json.dumps(compute_swmm_volumes(sys.argv[1])))
