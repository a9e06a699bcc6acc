"""Installed copies run the Lindmere example away from the checkout."""

import json
import subprocess
from pathlib import Path

import pytest
from browser import start_chromium
from cluster.conftest import PROGRAM, TIMEOUT_S
from conftest import read_water, sum_spills_ml

BUILD_DIRECTORY = Path(PROGRAM).parents[1]


def run_command(*arguments, directory):
    result = subprocess.run(list(map(str, arguments)), cwd=directory, text=True, capture_output=True,
                            timeout=5 * TIMEOUT_S)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize("driver", [start_chromium], indirect=True)
def test_p3_an_installed_copy_reports_lindmeres_spill_under_faults(page, tmp_path):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "installed", directory=tmp_path)
    (tmp_path / "installed").rename(tmp_path / "moved")
    # Every fault starts within 4.6 hours.
    run_command("moved/bin/stormmesh", "run", "moved/share/stormmesh/examples/lindmere/faults.toml",
                "--out", "out", "--duration-h", 4.6, "--threads", 1, directory=tmp_path)
    run_command("moved/bin/stormmesh", "report", "out", "--no-baselines", directory=tmp_path)

    assert sum_spills_ml(tmp_path / "out") == read_water(tmp_path / "out")["river_spill_ml"] > 0
    page.open((tmp_path / "out/report.html").as_uri())
    assert len(page.read_table(".logged-spills")) == 14


def test_the_debian_package_holds_the_daemons_the_unit_and_the_example(tmp_path):
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", directory=tmp_path)
    [package] = tmp_path.glob("stormmesh_*.deb")
    assert "libc6" in run_command("dpkg-deb", "--field", package, "Depends", directory=tmp_path)
    run_command("dpkg-deb", "--extract", package, "root", directory=tmp_path)
    assert (tmp_path / "root/usr/lib/systemd/system/stormmesh-cluster.service").is_file()

    program = "root/usr/bin/stormmesh"
    run_command(program, "check", "root/usr/share/stormmesh/examples/lindmere/cells.toml", directory=tmp_path)
    run_command(program, "generate", "--sites", 24, "--seed", 1, "--out", "city", directory=tmp_path)
    run_command(program, "cluster", "city/scenario.toml", "--out", "out", "--speed", 300, "--duration-h", 0.1,
                directory=tmp_path)
    assert json.loads((tmp_path / "out/summary.json").read_text())["control"]["decision_count"] > 0
