"""Runs the script of each row of open_bugs.csv as an expected failure; see docs/architecture.md."""
import csv
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parents[1]
REPRODUCERS_DIRECTORY = ROOT.parent / "shared/reproducers"
BUGS = list(csv.DictReader((DIRECTORY / "open_bugs.csv").read_text().splitlines()))
TIMEOUTS_S = {"fast": 180, "slow": 1200}
# The harnesses' last lines when a bug shows. An uncaught exception also exits 1, but prints none of them.
BUG_PATTERN = re.compile(r"^(BUG$|BUG: |VIOLATION: |RESULT: bug reproduced$|FAIL: the bug shows$)", re.M)


class BugReproduced(Exception):
    pass


class SetupFailure(Exception):
    pass


def get_script_path(bug: dict[str, str]) -> Path:
    parent = DIRECTORY if bug["directory"] == "scripts" else REPRODUCERS_DIRECTORY
    return parent / bug["directory"] / f"{bug['name']}.py"


def check_result(exit_status: int, output: str) -> None:
    if exit_status == 1 and BUG_PATTERN.search(output):
        raise BugReproduced(output[-2000:])
    if exit_status != 0:
        raise SetupFailure(f"exit status {exit_status}: {output[-2000:]}")


# Most scripts run in real time, so on a loaded machine one can miss its bug by chance.
@pytest.mark.xfail(strict="STORMMESH_STRICT_KNOWN_BUGS" in os.environ, raises=BugReproduced,
                   reason="README.md, Known issues")
@pytest.mark.skipif(not REPRODUCERS_DIRECTORY.is_dir(), reason="../shared is absent")
@pytest.mark.parametrize("bug", BUGS, ids=[bug["name"] for bug in BUGS])
def test_the_bug_is_absent(bug: dict[str, str]) -> None:
    environment = {**os.environ, "STORMMESH_SOURCE": str(ROOT),
                   "STORMMESH_BIN": str(Path(os.environ["STORMMESH_PROGRAM"]).parent)}
    command = ["nice", "-n", "10", DIRECTORY / "run_isolated.sh", sys.executable, "-B", get_script_path(bug)]
    try:
        result = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                stderr=subprocess.STDOUT, errors="replace", timeout=TIMEOUTS_S[bug["kind"]])
        print(result.stdout)
        check_result(result.returncode, result.stdout)
    except (SetupFailure, subprocess.TimeoutExpired) as error:
        pytest.skip(f"no verdict: {error}")


@pytest.mark.parametrize("exit_status, output, expected_error", [
    (1, "a log line\nVIOLATION: no alarm\n", BugReproduced),
    (1, "Traceback (most recent call last):\nModuleNotFoundError: harness\n", SetupFailure),
    (1, "unshare: unshare failed: Operation not permitted\n", SetupFailure),
    (2, "VIOLATION: no alarm\n", SetupFailure),
])
def test_only_a_verdict_counts_as_the_bug(exit_status, output, expected_error) -> None:
    with pytest.raises(expected_error):
        check_result(exit_status, output)


def test_each_row_has_a_script_and_a_known_issue() -> None:
    readme = (ROOT / "README.md").read_text()
    assert [bug["name"] for bug in BUGS if f"`{bug['name']}`" not in readme] == []
    assert {bug["kind"] for bug in BUGS} <= set(TIMEOUTS_S)
    assert [bug["name"] for bug in BUGS if not get_script_path(bug).is_file() and
            (bug["directory"] == "scripts" or REPRODUCERS_DIRECTORY.is_dir())] == []
