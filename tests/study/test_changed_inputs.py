"""Results of different inputs are never mixed."""
import os
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import MODEL, PROGRAM, SHOWERS, make_command, wait_until, write_scenario

PACKAGE_DIRECTORY = Path(PROGRAM).parents[1] / "python"


def test_a_comparison_stops_if_its_rain_changes(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path)
    (tmp_path / "edited").mkdir()
    write_scenario(tmp_path / "edited", showers=SHOWERS[1:])
    command = make_command("compare", scenario, "--out", tmp_path / "out", "--seeds", 8, "--jobs", 1)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: list(tmp_path.glob("out/runs/*")) or process.poll() is not None)
        (tmp_path / "edited/rain.csv").replace(tmp_path / "rain.csv")
        assert "changed during the comparison" in process.communicate()[1]
    assert process.returncode == 2 and not (tmp_path / "out/comparison.json").exists()


@pytest.mark.skipif(not PACKAGE_DIRECTORY.exists(), reason="this build has no Python module")
def test_siting_does_not_resume_after_the_file_of_a_series_has_changed(tmp_path: Path) -> None:
    model = MODEL + '[INFLOWS]\nCHAMBER FLOW TRADE FLOW 1 1\n[TIMESERIES]\nTRADE FILE "trade.dat"\n'
    scenario = write_scenario(tmp_path, model, duration_h=60)

    def run_siting(flow_m3s: float) -> subprocess.CompletedProcess[str]:
        (tmp_path / "trade.dat").write_text(f"0 {flow_m3s}\n60 {flow_m3s}\n")
        return subprocess.run(
            [sys.executable, "-B", "-m", "stormmesh.siting", scenario, "--out", tmp_path / "out",
             "--gates", "1", "--jobs", "2"],
            capture_output=True, text=True, env={**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY)})

    first = run_siting(0.001)
    assert first.returncode == 0, first.stderr
    assert "holds the search of other inputs" in run_siting(0.002).stderr


def run_python(code: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, "-B", "-c", code, *map(str, arguments)], capture_output=True,
                          text=True, env=os.environ | {"PYTHONPATH": str(PACKAGE_DIRECTORY)})


@pytest.mark.skipif(not PACKAGE_DIRECTORY.exists(), reason="this build has no Python module")
@pytest.mark.parametrize("checksum", ["_core.get_source_checksum()", "'of another commit'"])
def test_a_worker_of_other_source_runs_no_segment(tmp_path: Path, checksum: str) -> None:
    result = run_python(f"""
import json, sys
from stormmesh import _core, _study_worker
study = dict(scenario=sys.argv[1], seed=None, duration_h=None, treatment=[])
inputs = json.loads(_core.describe_study_inputs(_core.City(*study.values())))
_study_worker.load_commissioned_city(json.dumps(dict(study, inputs=dict(inputs, source_checksum={checksum}))))
""", write_scenario(tmp_path))
    is_refused = "another" in checksum
    assert (result.returncode != 0, "built from other source" in result.stderr) == (is_refused, is_refused)


@pytest.mark.parametrize("last_point, has_warning", [("24 0.01", True), ("24 0", False), ("999 0.01", False)])
def test_an_inflow_that_is_cut_off_before_the_run_ends_gets_a_warning(tmp_path: Path, last_point: str,
                                                                      has_warning: bool) -> None:
    model = MODEL + f"[TIMESERIES]\nBASE 0 0.01\nBASE {last_point}\n[INFLOWS]\nTANK FLOW BASE\n"
    command = make_command("check", write_scenario(tmp_path, model))
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert ("The inflow series 'BASE' ends at hour 24.0" in result.stderr) == has_warning
