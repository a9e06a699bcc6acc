"""Today's programs continue a deployment that a release commissioned and ran."""

import contextlib
import re
import shutil
import struct
import tarfile
import time

import pytest

from conftest import HOST, ROOT, SPEED, Pilot, replace_text, wait_until
from plcs import CONTROL_BLOCK

RECORD_QUERY = ("SELECT site, epoch, sequence, time_ms, kind, asset, value, volume_ml, reason FROM records "
                "WHERE epoch = 1 ORDER BY 1, 2, 3")
# On the deployment's clock, shortly after its last record.
RESUME_TIMES_S = {"12c0ac0": 24_000, "262807e": 64_000, "839d36b": 66_000}


def install_released_pilot(pilot, archive_directory, commit="12c0ac0"):
    """Changes only the addresses, and the calendar so that it resumes now, at the test's speed."""
    with tarfile.open(ROOT / f"tests/released/{commit}.tar.xz") as archive:
        archive.extractall(archive_directory)
    shutil.copytree(archive_directory / commit / "pilot", pilot.path, dirs_exist_ok=True)
    start_unix_s = int(time.time() - RESUME_TIMES_S[commit] / SPEED)
    for path in pilot.path.rglob("*.toml"):
        path.write_text(re.sub(r"127\.0\.0\.\d+", HOST, path.read_text()))
        if "start_unix_s" in path.read_text():
            replace_text(path, "^start_unix_s = .*", f"start_unix_s = {start_unix_s}")
            replace_text(path, "^clock_speed = .*", f"clock_speed = {SPEED}")
    for site in pilot.list_sites():
        shutil.copytree(pilot.deployment / "sites" / site, pilot.path / site)


def test_a_latch_from_a_release_holds_until_its_own_crew_releases_it(tmp_path):
    with contextlib.closing(Pilot(tmp_path / "pilot")) as pilot:
        install_released_pilot(pilot, tmp_path)
        [(order_id,)] = pilot.query("SELECT max(order_id) FROM orders WHERE action = 1")
        gate = pilot.start_plc("R2").gates[0]
        pilot.stop_plc("R2")
        gate.is_locked_out, gate.orders = True, struct.pack("<4I", order_id, 0, 0, 0)
        pilot.start_everything()
        pilot.send_order("lockout", "G_R2")
        pilot.send_order("release", "G_R2")
        assert gate.is_locked_out and gate.orders == struct.pack("<4I", order_id, 0, 0, 0)
        statement = "SELECT DISTINCT reason FROM records WHERE kind = 'latch' AND epoch > 1 AND site = 'R2'"
        assert pilot.query(statement) == [("lockout",)]
        assert "acknowledged" in pilot.run_command("release", "G_R2", "--by", "crew", "--wait-s", 300)
        assert not gate.is_locked_out


@pytest.mark.parametrize("commit, author", [("12c0ac0", "crew"), ("262807e", "crew 2"), ("839d36b", "crew")])
def test_a_released_deployment_keeps_its_history_and_its_lockout(tmp_path, commit, author):
    with contextlib.closing(Pilot(tmp_path / "pilot")) as pilot:
        install_released_pilot(pilot, tmp_path, commit)
        released_records = pilot.query(RECORD_QUERY)
        assert len(released_records) > 80
        # The PLCs have kept their boot counts.
        for site in pilot.list_sites():
            pilot.start_plc(site).setValues(16, CONTROL_BLOCK + 4, [1, 0])
            pilot.stop_plc(site)
        pilot.start_everything()

        def list_rebooted_sites():
            return pilot.query("SELECT site FROM records WHERE kind = 'boot' AND epoch = 2")
        wait_until(lambda: len(list_rebooted_sites()) == len(pilot.list_sites()))
        wait_until(lambda: pilot.plcs["R2"].gates[0].is_locked_out and pilot.plcs["N3"].gates[0].is_driven)
        pilot.add_spill("R6", 250)
        pilot.apply_scenario()
        assert pilot.plcs["R2"].gates[0].is_locked_out
        assert "acknowledged" in pilot.run_command("release", "G_R2", "--by", author, "--wait-s", 300)
        assert not pilot.plcs["R2"].gates[0].is_locked_out
        assert set(pilot.query(RECORD_QUERY)) >= set(released_records)
        assert not pilot.query("SELECT * FROM records WHERE kind = 'gap'")

        # The sites' released logs alone hold that history too.
        pilot.kill_program("historian")
        for path in pilot.deployment.glob("historian.sqlite*"):
            path.unlink()
        pilot.start_program("historian")
        wait_until(lambda: pilot.list_sites_with("boot") and
                   set(pilot.query(RECORD_QUERY)) >= set(released_records))
        pilot.run_command("report")


def test_a_revocation_sends_no_field_that_the_released_controller_would_refuse(tmp_path):
    with contextlib.closing(Pilot(tmp_path / "pilot")) as pilot:
        install_released_pilot(pilot, tmp_path, "262807e")
        released = pilot.read_running_config("R2")
        pilot.start_everything()
        pilot.run_command("revoke", "N3")
        running = pilot.read_running_config("R2")
        changed_keys = {key for key in running | released if running.get(key) != released.get(key)}
        assert changed_keys == {"program", "links", "revocations"}
