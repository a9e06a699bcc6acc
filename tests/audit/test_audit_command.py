"""`stormmesh audit` passes a real run, and fails each copy whose evidence is altered or missing."""

import contextlib
import os
import shutil
import sqlite3
import struct
import subprocess
import time
from pathlib import Path

import pytest
from all_storage import disable_storage_trial

PROGRAM = os.environ.get("STORMMESH_PROGRAM", str(Path(__file__).parents[2] / "build/bin/stormmesh"))
TIMEOUT_S = 600
HEADER_SIZE = 16
SAFETY, OVERRIDE, HARDWARE = 2, 3, 4
# The offset and the struct format of the fields of src/core/protocol/evidence.h that the tests alter.
FIELDS = {"releases": {"flow_lps": (8, "f"), "reason": (14, "B"), "uncontrolled_percent": (21, "B")},
          "actuations": {"true_depth_m": (48, "f")},
          "offers": {"offer_mlps": (8, "I")},
          "holdings": {"flow_mlps": (8, "I")},
          "ledger": {"treated_ml": (24, "q")}}
FILE_NAMES = [f"evidence/{stem}.bin" for stem in [*FIELDS, "holding_back", "depths", "acknowledgements",
                                                  "unsynced_commands", "disk_damage"]]


def run_program(*arguments):
    return subprocess.run([PROGRAM, *map(str, arguments)], text=True, capture_output=True, timeout=TIMEOUT_S)


def assert_audit_fails(directory, *expected_texts):
    result = run_program("audit", directory)
    assert result.returncode == 1, result.stdout + result.stderr
    assert all(text in " ".join(result.stdout.split()) for text in expected_texts), result.stdout
    return result.stdout


@pytest.fixture(scope="module")
def scenario_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("generated") / "city"
    assert run_program("generate", "--sites", 30, "--seed", 3, "--out", directory).returncode == 0
    disable_storage_trial(directory)
    with open(directory / "scenario.toml", "a") as file:
        file.write('\n[[fault]]\nkind = "disk_loss"\nstart_s = 10000\nduration_s = 30\nfraction = 1\n')
    return directory / "scenario.toml"


@pytest.fixture(scope="module")
def original_directory(scenario_path):
    directory = scenario_path.parent / "run"
    result = run_program("run", scenario_path, "--duration-h", 4, "--threads", 1, "--out", directory)
    assert result.returncode == 0, result.stdout + result.stderr
    return directory


@pytest.fixture
def directory(original_directory, tmp_path):
    return shutil.copytree(original_directory, tmp_path / "run")


def set_fields(directory, stem, **values):
    path = directory / "evidence" / f"{stem}.bin"
    content = bytearray(path.read_bytes())
    (row_size,) = struct.unpack_from("<I", content, 12)
    for row_offset in range(HEADER_SIZE, len(content), row_size):
        for name, value in values.items():
            offset, field_format = FIELDS[stem][name]
            struct.pack_into("<" + field_format, content, row_offset + offset, value)
    path.write_bytes(content)


def test_gaps_for_unacknowledged_records_pass(directory):
    result = run_program("audit", directory)
    assert result.returncode == 0 and result.stdout.count(" held ") == 4, result.stdout
    assert "gap records" in result.stdout


@pytest.mark.parametrize("reason", [SAFETY, OVERRIDE, HARDWARE])
def test_no_label_exempts_a_release(directory, reason):
    set_fields(directory, "releases", flow_lps=100_000, reason=reason)
    assert_audit_fails(directory, "P4 exclusive grants BROKEN", "released 100000.0 L/s")


def test_an_override_needs_an_order(directory):
    set_fields(directory, "releases", flow_lps=100_000, reason=OVERRIDE, uncontrolled_percent=100)
    assert_audit_fails(directory, "P4 exclusive grants BROKEN", "under override")


@pytest.mark.parametrize("stem, values, expected_text", [
    ("actuations", {"true_depth_m": 50}, "P1 safety BROKEN"),
    ("ledger", {"treated_ml": 0}, "P3 conservation BROKEN"),
    ("offers", {"offer_mlps": 4_000_000_000}, "P4 exclusive grants BROKEN"),
    ("holdings", {"flow_mlps": 4_000_000_000}, "P4 exclusive grants BROKEN")])
def test_altered_rows_break_their_promise(directory, stem, values, expected_text):
    set_fields(directory, stem, **values)
    assert_audit_fails(directory, expected_text)


def test_a_disk_fault_excuses_no_acknowledged_record(directory):
    gap_kind = "(SELECT kind_id FROM kinds WHERE name = 'gap')"
    with contextlib.closing(sqlite3.connect(directory / "historian.sqlite")) as database:
        database.executescript(f"""
            DELETE FROM runs WHERE site_id = 5 AND epoch = 1 AND first_sequence > 1;
            UPDATE runs SET row_count = 1, is_gap = 1 WHERE site_id = 5 AND epoch = 1;
            UPDATE record_rows SET code = {gap_kind}, amount = 0, checksum = NULL
            WHERE row_id = (SELECT first_row_id FROM runs WHERE site_id = 5 AND epoch = 1)""")
    assert_audit_fails(directory, "P2 log BROKEN", "records 1.1 to", "were acknowledged")


@pytest.mark.parametrize("name", [*FILE_NAMES, "evidence/seal.json", "historian.sqlite"])
def test_a_missing_file_is_no_pass(directory, name):
    (directory / name).unlink()
    assert "BROKEN" not in assert_audit_fails(directory, "incomplete", name)


@pytest.mark.parametrize("stem", FIELDS)
def test_a_truncated_file_is_no_pass(directory, stem):
    path = directory / "evidence" / f"{stem}.bin"
    os.truncate(path, path.stat().st_size // 2)
    assert "BROKEN" not in assert_audit_fails(directory, "incomplete", path.name)


def test_an_interrupted_run_is_unfinished(scenario_path, tmp_path):
    ledger_path = tmp_path / "run/evidence/ledger.bin"
    deadline = time.monotonic() + TIMEOUT_S
    with subprocess.Popen([PROGRAM, "run", scenario_path, "--duration-h", "8000", "--threads", "1",
                           "--out", tmp_path / "run"]) as process:
        try:
            while not (ledger_path.exists() and ledger_path.stat().st_size > HEADER_SIZE):
                assert process.poll() is None and time.monotonic() < deadline
                time.sleep(0.01)
        finally:
            process.kill()
    report = assert_audit_fails(tmp_path / "run", "P1 safety unfinished", "P2 log unfinished")
    assert "BROKEN" not in report and " held " not in report
