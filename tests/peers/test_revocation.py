"""A revocation that a historian has missed."""

import signal
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1]))
from deployment.conftest import Pilot, pilot, wait_until  # noqa: E402, F401
from peers.test_several_historians import (add_historian, query_store, start_historian,  # noqa: E402
                                           wait_until_caught_up)

LATER_RECORDS = "SELECT epoch FROM records WHERE site = 'R6' AND kind != 'gap' AND epoch > 1"
RETIRED_SITES = "SELECT name FROM sites WHERE is_retired"


def start_two_historians(rig: Pilot) -> None:
    add_historian(rig.path / "field.toml")
    rig.commission()
    start_historian(rig, "historian-2")
    rig.start_everything()
    wait_until_caught_up(rig, "historian-2")


def start_only_second_historian_and_gateway(rig: Pilot) -> None:
    """Returns once R6 has had 10 minutes in which to upload its new boot."""
    for name in set(rig.processes):
        rig.kill_program(name)
    start_historian(rig, "historian-2")
    rig.start_program("R6")
    wait_until(lambda: "booted into epoch 2" in rig.read_log("R6"))

    def read_heartbeat_ms() -> int:
        rows = query_store(rig, "historian-2", "SELECT time_ms FROM heartbeat")
        return max((row[0] for row in rows), default=0)

    start_ms = wait_until(read_heartbeat_ms)
    wait_until(lambda: read_heartbeat_ms() > start_ms + 600_000)


def test_a_historian_that_missed_a_revocation_takes_nothing_from_that_gateway(
        pilot: Pilot) -> None:  # noqa: F811
    start_two_historians(pilot)
    for name in ("historian-2", "R6"):
        pilot.kill_program(name)
    assert "does not answer" in pilot.run_command("revoke", "R6", "--wait-s", 5, expected_status=1)
    # Its neighbours and the first historian would tell it of its revocation.
    start_only_second_historian_and_gateway(pilot)
    assert not query_store(pilot, "historian-2", LATER_RECORDS)
    pilot.processes["R6"].send_signal(signal.SIGSTOP)
    pilot.start_program("historian")
    wait_until(lambda: query_store(pilot, "historian-2", RETIRED_SITES) == {("R6",)})
    pilot.processes["R6"].send_signal(signal.SIGCONT)
    pilot.wait_for_log("R6", "has been revoked")
    for site in set(pilot.list_sites()) - {"R6"}:
        pilot.start_program(site)
    pilot.run_command("revoke", "R6")
    pilot.add_spill("R2", 100)
    assert not any(query_store(pilot, name, LATER_RECORDS) for name in ("historian", "historian-2"))


def test_the_records_of_an_unconfirmed_gateway_arrive_once_another_gateway_answers(
        pilot: Pilot) -> None:  # noqa: F811
    start_two_historians(pilot)
    start_only_second_historian_and_gateway(pilot)
    assert "own records wait" in pilot.read_log("historian-2")
    pilot.start_program("INLET")
    wait_until(lambda: query_store(pilot, "historian-2", LATER_RECORDS))
    assert not query_store(pilot, "historian-2", RETIRED_SITES)


def test_the_only_historian_learns_a_revocation_from_the_gateways(pilot: Pilot) -> None:  # noqa: F811
    pilot.commission()
    pilot.start_everything()
    for name in ("historian", "R6"):
        pilot.kill_program(name)
    pilot.run_command("revoke", "R6", "--wait-s", 5, expected_status=1)
    # What remains is a gateway that is no neighbour of R6.
    assert pilot.read_config("INLET")["program"]["id"] not in {
        neighbour["site"] for neighbour in pilot.read_config("R6")["neighbours"]}
    for name in set(pilot.processes) - {"INLET"}:
        pilot.kill_program(name)
    pilot.start_program("R6")
    pilot.start_program("historian")
    pilot.wait_for_log("R6", "has been revoked")
    wait_until(lambda: pilot.query(RETIRED_SITES) == [("R6",)])
    assert not pilot.query(LATER_RECORDS)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_a_historian_without_a_witness_rejects_a_revoked_gateway(pilot: Pilot) -> None:  # noqa: F811
    pilot.commission()
    pilot.start_everything()
    for name in set(pilot.processes):
        pilot.kill_program(name)
    # The historian's machine is down too, so its file stays as it was.
    config_path = pilot.deployment / "historian.toml"
    config_text = config_path.read_text()
    pilot.run_command("revoke", "R6", "--wait-s", 1, expected_status=1)
    config_path.write_text(config_text)
    pilot.start_program("historian")
    pilot.start_program("R6")
    wait_until(lambda: "booted into epoch 2" in pilot.read_log("R6"))
    ((start_ms,),) = pilot.query("SELECT time_ms FROM heartbeat")
    wait_until(lambda: pilot.query(LATER_RECORDS) or
               pilot.query(f"SELECT 1 FROM heartbeat WHERE time_ms > {start_ms + 1_800_000}"))
    if pilot.query(LATER_RECORDS):
        pytest.fail("the store has a boot of R6 from after its revocation")
