"""The commands read the run directory of each release."""

import contextlib
import csv
import json
import os
import sqlite3
import subprocess
import tarfile
from pathlib import Path

import pytest

ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))
ARCHIVES_WITH_SPILL = {"723307f.tar.xz"}


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_audit_and_report_read_a_released_run(archive, tmp_path):
    with tarfile.open(archive) as contents:
        contents.extractall(tmp_path)
    [directory] = tmp_path.iterdir()

    def run_command(name):
        return subprocess.check_output([os.environ["STORMMESH_PROGRAM"], name, "run"], cwd=directory,
                                       text=True)

    assert run_command("audit").count(" held ") == 4
    run_command("report")
    with contextlib.closing(sqlite3.connect(directory / "run/historian.sqlite")) as database:
        [(spill_ml,)] = database.execute("SELECT sum(total_ml) FROM totalisers WHERE is_river")
        authors = [author for (author,) in database.execute("SELECT author FROM orders")]
    with open(directory / "run/spills.csv", newline="") as file:
        volumes_m3 = [float(row["volume_m3"]) for row in csv.DictReader(file)]
    assert (spill_ml > 0) == (archive.name in ARCHIVES_WITH_SPILL)
    assert sum(volumes_m3) == pytest.approx(spill_ml / 1e6, abs=0.01)
    report = (directory / "run/report.html").read_text()
    assert authors and all(f'"{author}"' in report for author in authors)


@pytest.mark.parametrize("policy", ["passive", pytest.param("mesh", marks=pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="its evidence is of another commissioning"))])
def test_an_interrupted_run_of_a_release_resumes(policy, tmp_path):
    with tarfile.open(Path(__file__).parent / "interrupted/262807e.tar.xz") as contents:
        contents.extractall(tmp_path)
    description_path = tmp_path / policy / "run.json"
    description_path.write_text(description_path.read_text().replace("DIRECTORY", str(tmp_path)))
    resumed, _ = (subprocess.run([os.environ["STORMMESH_PROGRAM"], "run", "city.toml", "--policy", policy,
                                  "--threads", "1", "--out", name], cwd=tmp_path, capture_output=True,
                                 text=True) for name in (policy, "whole"))
    if "commissioned differently" in resumed.stderr:
        assert resumed.returncode == 2 and (tmp_path / policy / "state/checkpoint").exists()
        pytest.fail(resumed.stderr)
    assert resumed.returncode == 0 and "Resuming" in resumed.stdout + resumed.stderr
    actual, expected = (json.loads((tmp_path / name / "summary.json").read_text())
                        for name in (policy, "whole"))
    assert actual["water"] == expected["water"] and actual["control"] == expected["control"]
    assert (tmp_path / policy / "annual.csv").read_text() == (tmp_path / "whole/annual.csv").read_text()
