"""A killed run continues from its checkpoint when the same command is given again."""
import os
import signal
import subprocess

import pytest
from conftest import PROGRAM, read_rows, read_summary, run_program

OPTIONS = ["--duration-h", "480", "--threads", "1", "--series-step-s", "900"]


def kill_after_checkpoint(scenario, directory, *options):
    """Kills a run that has written evidence beyond a checkpoint."""
    ledger_path = directory / "evidence" / "ledger.bin"
    # Its first write is the header, and its second precedes the first checkpoint.
    result = subprocess.run(["strace", "-f", "-o", "/dev/null", "-P", ledger_path, "-e", "trace=write",
                             "-e", "inject=write:signal=KILL:when=5",
                             PROGRAM, "run", scenario, "--out", directory, *OPTIONS, *options])
    assert result.returncode == -signal.SIGKILL
    assert (directory / "state" / "checkpoint").exists()


@pytest.mark.parametrize("policy", ["passive", "equal-filling", "mesh"])
def test_a_resumed_run_has_the_results_of_an_uninterrupted_one(scenario, tmp_path, policy):
    resumed, whole = tmp_path / "resumed", tmp_path / "whole"
    # A boot changes the radio's random draws, which would move each later wake by a decision or two.
    scenario.write_text(scenario.read_text() + "[radio]\nloss = [0, 0]\nhop_delay_s = [4, 4]\n")
    kill_after_checkpoint(scenario, resumed, "--policy", policy)
    assert "Resuming" in run_program("run", scenario, "--out", resumed, *OPTIONS, "--policy", policy).stderr
    run_program("run", scenario, "--out", whole, *OPTIONS, "--policy", policy)
    run_program("audit", resumed)
    assert sorted(os.listdir(resumed)) == sorted(os.listdir(whole))
    (year,), (expected_year,) = read_rows(resumed / "annual.csv"), read_rows(whole / "annual.csv")
    assert year["count_12_24"] == expected_year["count_12_24"]
    assert float(year["volume_m3"]) == pytest.approx(float(expected_year["volume_m3"]), rel=0.005)
    control, expected_control = read_summary(resumed)["control"], read_summary(whole)["control"]
    # The one actuator site reboots at the checkpoint, and then decides for 20 minutes until it rests again.
    added_count = 120 if policy == "mesh" else 0
    assert control["decision_count"] == pytest.approx(expected_control["decision_count"] + added_count, abs=2)
    assert control["refused_command_count"] == control["hardware_trip_count"] == 0
    series, expected_series = (resumed / "results.out").read_bytes(), (whole / "results.out").read_bytes()
    assert series == expected_series if policy == "passive" else len(series) == len(expected_series)


def test_only_the_same_intact_run_resumes(scenario, tmp_path):
    directory = tmp_path / "run"
    kill_after_checkpoint(scenario, directory)
    assert "another run" in run_program("run", scenario, "--out", directory, *OPTIONS, "--seed", 2,
                                        status=2).stderr
    for name in ("evidence/ledger.bin", "state/checkpoint"):
        os.truncate(directory / name, 100)
        assert name in run_program("run", scenario, "--out", directory, *OPTIONS, status=2).stderr
    run_program("run", scenario, "--out", directory, "--force")
    assert not (directory / "state").exists()
