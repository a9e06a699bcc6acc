"""Types docs/pilot.md into one shell, with the Debian package unpacked in place of /usr."""

import contextlib
import csv
import json
import os
import re
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from conftest import GATE_SITES, HOST, PROGRAM, ROOT, TIMEOUT_S, wait_until
from sparkplug_host import Host, create_certificate

sys.path.append(str(ROOT / "tests/analysis"))
from browser import Page, reserve_port, start_chromium  # noqa: E402

# A reader repeats the block with this text until the output has these.
EXPECTED_OUTPUTS = {"--check": ["G_R2: position 1.000"],
                    "sqlite3": [f"{site}|G_{site}|" for site in GATE_SITES],
                    "mosquitto_sub": ["spBv1.0/Pilot/DDATA/stormmesh/R2"],
                    "cat pages.log": ["firing, high: spill at R2, outfall CSO_R2"]}


def unpack_package(directory):
    subprocess.run(["cpack", "--config", Path(PROGRAM).parents[1] / "CPackConfig.cmake"], cwd=directory,
                   check=True)
    [package] = directory.glob("stormmesh_*.deb")
    assert b"libc6" in subprocess.check_output(["dpkg-deb", "--field", package, "Depends"])
    subprocess.run(["dpkg-deb", "--extract", package, directory], check=True)
    return directory / "usr"


def replace_addresses(text, watch_port):
    """Moves every server to this process's address, but for `watch`: the browser reaches only 127.0.0.1."""
    return re.sub(r"\b8080\b", str(watch_port), re.sub(r"127\.0\.0\.1(?!:8080)", HOST, text))


def type_block(shell, block):
    """Returns the output, or None if a command failed."""
    shell.stdin.write(f"{block}\necho END_OF_BLOCK\n")
    shell.stdin.flush()
    output = ""
    while (line := shell.stdout.readline()) != "END_OF_BLOCK\n":
        assert line, output
        output += line
    print(output)
    return None if "COMMAND_FAILED" in output else output


def follow_block(shell, block):
    for text, expected_texts in EXPECTED_OUTPUTS.items():
        def has_expected_output():
            time.sleep(1)
            output = type_block(shell, block) or ""
            return all(expected_text in output for expected_text in expected_texts)
        if text in block:
            wait_until(has_expected_output)
            return ""
    output = type_block(shell, block)
    assert output is not None, block
    return output


def check_scada_volumes(directory, spills_ml):
    create_certificate(directory / "client.pem", HOST)
    with contextlib.closing(Host(SimpleNamespace(directory=directory, address=HOST, port=8883))) as host:
        host.send_command("Node Control/Rebirth", True)
        host.wait_until(lambda: host.metrics)
        for outfall, spill_ml in spills_ml.items():
            # The meters count litres.
            assert abs(host.get_reading("", f"Outfalls/{outfall}/Volume")[0] - spill_ml / 1e6) <= 0.001


def check_pages(directory, watch_port):
    with start_chromium() as driver:
        page = Page(driver)
        page.open(f"http://127.0.0.1:{watch_port}/")
        page.fill_field("[name=name]", "alice")
        page.fill_field("[name=password]", "a password for alice\n")
        page.wait_for_text("#session", "alice")
        page.wait_for_text("#spills", "CSO_R2")
        page.open((directory / "return/report.html").as_uri())
        assert "CSO_R2" in page.read_text("main")
        page.open((directory / "replay/replay.html").as_uri())
        assert "Control saved" in page.read_text("h1") and len(page.read_table(".fits")) == 10


def check_return(directory, spills_ml):
    with open(directory / "return/return.csv", newline="") as file:
        rows = list(csv.DictReader(file))
    volumes_ml = {row["outfall"]: 1e6 * (float(row["volume_m3"]) + float(row["suspect_volume_m3"]))
                  for row in rows}
    assert volumes_ml == pytest.approx(spills_ml, abs=1000)
    for row in rows:
        assert int(row["count_12_24"]) == (spills_ml[row["outfall"]] > 0) and 0 < float(row["rain_mm"]) < 12.5


def has_last_rain_records(directory, storm):
    """They precede the alarms of the stopped PLCs in the logs, and arrive seconds after the rehearsal."""
    uri = f"file:{directory}/deployment/historian.sqlite?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=TIMEOUT_S)) as database:
        return database.execute(
            "SELECT count(DISTINCT site) FROM records WHERE site IN ('N3', 'N7') AND reason = 'plc_failure' "
            "AND time_ms > ?", [storm["start_ms"] + 9_000_000]).fetchone() == (2,)


def check_replay(directory, storm):
    replay = json.loads((directory / "replay/replay.json").read_text())
    true_ml = storm["water"]["river_spill_ml"]
    passive_ml, replayed_ml = (replay["cases"][case]["river_spill_ml"] for case in ("passive", "operated"))
    print(f"spill in ml: rehearsed {true_ml}, replayed {replayed_ml}, passive {passive_ml}")
    # The model follows the logged commands and trips, so this holds even if a busy machine stalls the sites.
    assert replayed_ml == pytest.approx(true_ml, rel=0.05)
    assert 0 < replay["cases"]["mesh"]["river_spill_ml"] < 0.92 * passive_ml
    qualifications = {entry["kind"] for entry in replay["qualifications"]}
    assert 0 < replayed_ml < 0.92 * passive_ml or "interruption" in qualifications
    assert "rain_gap" not in qualifications or "interruption" in qualifications


@pytest.fixture
def directory():
    """The guide's, in memory: at 50 times real time, a busy disk's syncs miss the commands' deadlines."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as parent_name:
        yield Path(parent_name, "pilot")


def test_ten_sites_go_from_shadow_mode_through_a_storm_to_a_utilitys_systems(tmp_path, directory):
    prefix = unpack_package(tmp_path)
    for unit in ("controller@", "historian", "scada", "watch"):
        assert (prefix / f"lib/systemd/system/stormmesh-{unit}.service").is_file()
    shell = subprocess.Popen(["bash"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                             stderr=subprocess.STDOUT, text=True, cwd=directory.parent,
                             start_new_session=True,
                             env=os.environ | {"PATH": f"{prefix}/bin:{os.environ['PATH']}"})
    with contextlib.ExitStack() as stack:
        stack.callback(shell.wait)
        stack.callback(os.killpg, shell.pid, signal.SIGKILL)
        watch_port = stack.enter_context(reserve_port())
        for pattern in ("examples/pilot/*.*", "prometheus/*"):
            for path in (prefix / "share/stormmesh").glob(pattern):
                path.write_text(replace_addresses(path.read_text(), watch_port))
        guide = replace_addresses((prefix / "share/doc/stormmesh/docs/pilot.md").read_text(), watch_port)
        *blocks, replay_block, last_block = re.findall(
            r"```sh\n(.*?)```", guide.replace("/usr/share/", f"{prefix}/share/"), re.DOTALL)
        type_block(shell, "trap 'echo COMMAND_FAILED' ERR")
        transcript = "".join(follow_block(shell, block) for block in blocks)
        storm = json.loads((directory / "storm/summary.json").read_text())
        wait_until(lambda: has_last_rain_records(directory, storm))
        follow_block(shell, replay_block)
        spills_ml = {name: spill_ml for name, spill_ml in storm["water"]["outfalls_ml"].items()
                     if name.startswith("CSO")}
        check_scada_volumes(directory, spills_ml)
        check_pages(directory, watch_port)
        follow_block(shell, last_block)

    with contextlib.closing(sqlite3.connect(directory / "deployment/historian.sqlite")) as database:
        dry_settings = database.execute(
            "SELECT DISTINCT kind, value FROM records WHERE kind IN ('shadow', 'command') AND time_ms < ? "
            "ORDER BY kind", [storm["start_ms"]])
        assert dry_settings.fetchall() == [("command", 1), ("shadow", 1)]
    assert transcript.count('site.mode: "shadow" -> "mesh"') == 20
    assert "lockout G_R2 by alice: acknowledged" in transcript
    assert "release G_R2 by carol: acknowledged" in transcript
    check_return(directory, spills_ml)
    check_replay(directory, storm)
