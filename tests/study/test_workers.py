"""A study's result depends on neither its workers nor their failures, and it destroys no other file."""
import contextlib
import fcntl
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import (MODEL, PROGRAM, SHORT_SEGMENTS, make_command, read_outputs, run_program, run_study,
                      wait_until, write_scenario)

PACKAGE_DIRECTORY = Path(PROGRAM).parents[1] / "python"
LOOPBACK_GUARD_DIRECTORY = Path(__file__).parents[1] / "python/loopback_only"


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    """Its tank drains so slowly that some segments start from another's water."""
    return write_scenario(tmp_path_factory.mktemp("city"), MODEL.replace("CIRCULAR 0.25", "CIRCULAR 0.06"))


@pytest.fixture(scope="module")
def expected_outputs(scenario, tmp_path_factory):
    directory = tmp_path_factory.mktemp("reference")
    assert run_study(scenario, directory)["policies"]["passive"]["cuts"]["joined_count"] > 0
    return read_outputs(directory)


@contextlib.contextmanager
def start_process(command, **options):
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def start_study(scenario, directory, *options):
    return start_process(make_command("study", scenario, "--out", directory, *SHORT_SEGMENTS, *options))


def list_results(directory):
    return list(directory.glob("segments/results/*.json"))


def wait_for_line(process, pattern):
    return next(match[0] for line in process.stderr if (match := re.search(pattern, line)))


def stop_worker(study):
    """Returns the pid of a child of `study` that it has stopped in the middle of a segment, or None."""
    for pid in Path(f"/proc/{study.pid}/task/{study.pid}/children").read_text().split():
        with contextlib.suppress(OSError):
            os.kill(int(pid), signal.SIGSTOP)
            wait_until(lambda: re.search(r"\) [TZ]", Path(f"/proc/{pid}/stat").read_text()))
            if any("/evidence/" in os.readlink(path) for path in Path(f"/proc/{pid}/fd").iterdir()):
                return int(pid)
            os.kill(int(pid), signal.SIGCONT)
    return None


@pytest.mark.parametrize("job_count", [1, 5])
def test_the_job_count_changes_nothing(scenario, expected_outputs, tmp_path, job_count):
    run_program("study", scenario, "--out", tmp_path, "--jobs", job_count, *SHORT_SEGMENTS)
    assert read_outputs(tmp_path) == expected_outputs
    assert not (tmp_path / "segments/work").exists()


def test_a_killed_study_resumes_and_replaces_a_damaged_result(scenario, expected_outputs, tmp_path):
    with start_study(scenario, tmp_path, "--jobs", 1):
        wait_until(lambda: len(list_results(tmp_path)) >= 2)
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)  # Returns when the workers have ended too.
    os.close(descriptor)
    damaged_path, *kept_paths = list_results(tmp_path)
    damaged_path.write_text(damaged_path.read_text()[:100])
    inodes = [path.stat().st_ino for path in kept_paths]
    assert "Resuming" in run_program("study", scenario, "--out", tmp_path, "--jobs", 2, *SHORT_SEGMENTS)
    assert read_outputs(tmp_path) == expected_outputs
    assert [path.stat().st_ino for path in kept_paths] == inodes


def flip_bit(path: Path, offset: int) -> None:
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def test_a_flipped_bit_in_a_stored_file_changes_no_result(scenario: Path, expected_outputs: list[bytes],
                                                          tmp_path: Path) -> None:
    with start_study(scenario, tmp_path, "--jobs", 1):
        wait_until(lambda: len(list_results(tmp_path)) >= 3)
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.close(descriptor)
    result_path, *other_paths = list_results(tmp_path)
    flip_bit(result_path, result_path.read_bytes().rindex(b'"treated_ml":') + len(b'"treated_ml":1'))
    water_paths = [path.with_suffix(".water") for path in other_paths]
    for path in [*water_paths, *tmp_path.glob("segments/work/*.bin")]:
        flip_bit(path, 3)
    run_program("study", scenario, "--out", tmp_path, "--jobs", 2, *SHORT_SEGMENTS)
    assert read_outputs(tmp_path) == expected_outputs


def test_the_segments_of_a_killed_and_a_frozen_worker_run_again(scenario, expected_outputs, tmp_path):
    with start_study(scenario, tmp_path, "--jobs", 2) as study:
        os.kill(wait_until(lambda: stop_worker(study)), signal.SIGKILL)
        wait_for_line(study, "killed by signal 9; it runs again")
        wait_until(lambda: stop_worker(study))
        assert "no segment has ended" in study.stderr.read() and study.wait() == 0
    assert read_outputs(tmp_path) == expected_outputs


@pytest.mark.skipif(not PACKAGE_DIRECTORY.exists(), reason="this build has no Python module")
def test_dask_with_a_killed_and_a_frozen_worker_gives_the_same_files(scenario, expected_outputs, tmp_path,
                                                                     monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{PACKAGE_DIRECTORY}:{LOOPBACK_GUARD_DIRECTORY}")
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with contextlib.ExitStack() as processes:
        def start_dask(program, *options):
            return processes.enter_context(start_process(
                [sys.executable, "-B", "-m", f"distributed.cli.dask_{program}", "--host", "127.0.0.1",
                 "--no-dashboard", "--dashboard-address", "127.0.0.1:0", *options], cwd=tmp_path))

        address = wait_for_line(start_dask("scheduler", "--port", "0"), r"tcp://\S+")
        workers = [start_dask("worker", address, "--no-nanny", "--nthreads", "1") for _ in range(3)]
        for worker in workers:
            wait_for_line(worker, "Registered to")
        study = processes.enter_context(start_study(scenario, tmp_path / "out", "--scheduler", address))
        wait_until(lambda: list_results(tmp_path / "out") or study.poll() is not None)
        workers[0].kill()
        workers[1].send_signal(signal.SIGSTOP)
        assert study.wait() == 0, study.stderr.read()
    assert read_outputs(tmp_path / "out") == expected_outputs


def test_a_missing_interpreter_is_named(scenario, tmp_path, monkeypatch):
    monkeypatch.setenv("STORMMESH_PYTHON", str(tmp_path / "python"))
    assert f"cannot run {tmp_path}/python" in run_program(
        "study", scenario, "--out", tmp_path, "--scheduler", "unused", expected_status=2)


def test_another_study_is_replaced_only_by_force_and_never_by_bad_input(tmp_path):
    scenario = write_scenario(tmp_path, duration_h=60)
    run_study(scenario, tmp_path / "out")
    outputs = read_outputs(tmp_path / "out")
    assert "of other inputs" in run_program("study", scenario, "--out", tmp_path / "out", "--seed", 2,
                                            expected_status=2)
    write_scenario(tmp_path, tables="[control]\nunknown_key = 1\n")
    run_program("study", scenario, "--out", tmp_path / "out", "--force", expected_status=2)
    assert read_outputs(tmp_path / "out") == outputs
    write_scenario(tmp_path, duration_h=50)
    assert run_study(scenario, tmp_path / "out", "--force")["duration_s"] == 50 * 3600


@pytest.mark.parametrize("name", ["annual.csv", "study.json", "segments/work/notes.txt"])
def test_a_users_file_is_never_replaced(scenario, tmp_path, name):
    (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / name).write_text("kept")
    assert "none created it" in run_program("study", scenario, "--out", tmp_path, "--force",
                                            expected_status=2)
    assert (tmp_path / name).read_text() == "kept"
