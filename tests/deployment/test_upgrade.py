"""Today's programs continue a deployment that a release commissioned and ran."""

import contextlib
import re
import shutil
import tarfile
import time

import pytest

from conftest import HOST, ROOT, SPEED, Pilot, replace_text, wait_until
from plc_program import LOCK_OUT, MAX_AGE_MS, RELEASE, pack_registers, unpack_registers
from plcs import CONTROL_BLOCK, HEARTBEAT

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


class Version1Program:
    """Control block version 1 for one gate that is locked out. It executes only the commands for orders."""

    def __init__(self, order_id):
        self.clock_ms, self.boot_count, self.last_key = 0, 1, (1, 1)
        self.is_latched, self.words = True, (order_id, 0, 0, 0)
        self.command_kinds = set()

    def run_scan(self, elapsed_ms):
        self.clock_ms += elapsed_ms

    def encode_registers(self):
        return pack_registers("HHII12x HHf2III4I", 1, 1, self.clock_ms, self.boot_count,
                              self.is_latched << 1, 0, 1, *self.last_key, MAX_AGE_MS, MAX_AGE_MS,
                              *self.words)

    def handle_write(self, offset, registers):
        if offset == 4:
            self.boot_count, = unpack_registers("I", registers)
        elif offset == 200:
            kind, *values = unpack_registers("H14x4I8x2I", registers)
            self.command_kinds.add(kind)
            self.words, self.last_key = tuple(values[:4]), tuple(values[4:])
            self.is_latched = kind == LOCK_OUT or (self.is_latched and kind != RELEASE)


@pytest.mark.parametrize("commit", ["12c0ac0", "839d36b"])
def test_a_version_1_plc_keeps_its_lockout_and_is_driven_only_after_its_upgrade(tmp_path, commit):
    with contextlib.closing(Pilot(tmp_path / "pilot")) as pilot:
        install_released_pilot(pilot, tmp_path, commit)
        [(order_id,)] = pilot.query("SELECT order_id FROM orders WHERE action = 1 "
                                    "ORDER BY submitted_ms DESC LIMIT 1")
        plc = pilot.start_plc("R2")
        pilot.stop_plc("R2")
        new_program, plc.program = plc.program, (old_program := Version1Program(order_id))
        pilot.start_everything()
        pilot.wait_for_log("R2", "control_block has version 1; expected 2, so the site runs in shadow mode")
        pilot.send_order("lockout", "G_R2")
        pilot.send_order("release", "G_R2")
        assert old_program.is_latched and old_program.words == (order_id, 0, 0, 0)
        assert "acknowledged" in pilot.run_command("release", "G_R2", "--by", "crew", "--wait-s", 300)
        assert not old_program.is_latched
        wait_until(lambda: "R2" in pilot.list_sites_with("shadow"))
        pilot.send_order("lockout", "G_R2")
        assert old_program.command_kinds == {LOCK_OUT, RELEASE} and HEARTBEAT not in plc.written_addresses

        plc.program = new_program
        wait_until(lambda: plc.gates[0].lockout_ids == list(old_program.words))
        pilot.send_order("release", "G_R2")
        wait_until(lambda: plc.gates[0].is_driven)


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


@pytest.mark.parametrize("commit", ["262807e", "839d36b"])
def test_a_revocation_before_the_first_apply_keeps_the_released_settings(tmp_path, commit):
    with contextlib.closing(Pilot(tmp_path / "pilot")) as pilot:
        install_released_pilot(pilot, tmp_path, commit)
        released = pilot.read_running_config("R2")
        pilot.start_everything()
        pilot.run_command("revoke", "N3")
        running = pilot.read_running_config("R2")
        assert running["revocations"] != released.get("revocations")
        for table in released.keys() - {"program", "links", "revocations"}:
            assert has_same_settings(running[table], released[table]), table


def has_same_settings(actual: object, expected: object) -> bool:
    """Whether `actual` equals `expected`, apart from the keys that a release has added or removed."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return all(has_same_settings(actual[key], expected[key]) for key in actual.keys() & expected.keys())
    if isinstance(actual, list) and isinstance(expected, list):
        return len(actual) == len(expected) and all(map(has_same_settings, actual, expected))
    return actual == expected
