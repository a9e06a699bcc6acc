"""Water that ponds above a manhole is street flooding on every page."""
import json
from pathlib import Path

import pytest
from browser import Page
from conftest import format_m3, open_report, run_successfully

MODEL = """[OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
ALLOW_PONDING YES
START_DATE 06/01/2026
END_DATE 06/03/2026
[RAINGAGES]
GAUGE INTENSITY 1:00 1 TIMESERIES RAIN
[TIMESERIES]
RAIN 2:00 30 3:00 0 30:00 20 31:00 0
[SUBCATCHMENTS]
LAND GAUGE STREET 2 100 300 1 0
[SUBAREAS]
LAND 0.012 0.1 1 2 25 OUTLET
[INFILTRATION]
LAND 30 1 4 7 0
[JUNCTIONS]
STREET 10 2 0 0 200
[OUTFALLS]
PLANT 9 FREE
[CONDUITS]
SEWER STREET PLANT 200 0.013 0 0
[XSECTIONS]
SEWER CIRCULAR 0.2 0 0 0
"""


@pytest.fixture(scope="module")
def pond_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("ponds")
    (directory / "city.inp").write_text(MODEL)
    (directory / "city.toml").write_text('[network]\nmodel = "city.inp"\ntreatment = ["PLANT"]\n')
    result = run_successfully("run", directory / "city.toml", "--out", directory / "run", "--trace")
    (directory / "run.txt").write_text(result.stdout)
    return directory


@pytest.fixture
def expected_m3(pond_directory: Path) -> str:
    summary = json.loads((pond_directory / "run/summary.json").read_text())
    peaks_ml = [storm["peak_ponds_ml"]["STREET"] for storm in summary["storms"]]
    assert summary["water"]["flood_ml"] == 0 and len(peaks_ml) == 2 and min(peaks_ml) > 50e6
    return str(format_m3(sum(peaks_ml)))


def test_the_report_counts_ponds(page: Page, pond_directory: Path, expected_m3: str) -> None:
    open_report(page, pond_directory / "run")
    assert f"{expected_m3} m³ flooded the streets" in page.read_text("#answer")
    assert f"streets {expected_m3} m³" in page.read_text(".tiles")
    assert page.read_table(".floods")[0][:3] == ["STREET", expected_m3, expected_m3]
    assert f"street flooding in ponds {expected_m3} m3" in " ".join(
        (pond_directory / "run.txt").read_text().split())


def test_the_study_counts_ponds(page: Page, pond_directory: Path, expected_m3: str, tmp_path: Path) -> None:
    result = run_successfully("study", pond_directory / "city.toml", "--out", tmp_path, "--jobs", 2)
    assert f"street flooding, m3 {expected_m3} {expected_m3}" in " ".join(result.stdout.split())
    page.open((tmp_path / "study.html").as_uri())
    assert f"{expected_m3} m³" in page.read_text(".tiles")


def test_the_comparison_counts_ponds(page: Page, pond_directory: Path, expected_m3: str,
                                     tmp_path: Path) -> None:
    run_successfully("compare", pond_directory / "city.toml", "--out", tmp_path, "--jobs", 2)
    page.open((tmp_path / "comparison.html").as_uri())
    assert f"and {expected_m3} in ponds" in page.read_text(".policies")
    assert page.read_table(".floods")[0][:2] == ["STREET", expected_m3]
