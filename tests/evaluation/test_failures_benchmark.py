"""benchmarks/failures.py, on one small city."""
import os
import re
from pathlib import Path

import pytest

from failures import run_benchmark


def test_each_failure_changes_the_saving_and_breaks_no_promise(tmp_path: Path,
                                                               capsys: pytest.CaptureFixture[str]) -> None:
    run_benchmark(["--seeds", "1", "--sites", "30", "--jobs", "2", "--failures", "inlet", "regulator",
                   "power-dip", "--work-directory", str(tmp_path),
                   "--program", os.environ["STORMMESH_PROGRAM"]])
    rows = dict(re.findall(r"(.*): 1 runs save ([\d,]+) m3 .*; 0 break a promise; 0 do harm",
                           capsys.readouterr().out))
    assert list(rows) == ["no-fault", "inlet", "regulator", "power-dip"]
    assert len(set(rows.values())) > 1
