"""A revocation that one of two historians has missed."""

import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1]))
from deployment.conftest import Pilot, pilot, wait_until  # noqa: E402, F401
from peers.test_several_historians import (add_historian, query_store, start_historian,  # noqa: E402
                                           wait_until_caught_up)

LATER_BOOTS = "SELECT epoch FROM records WHERE site = 'R6' AND kind = 'boot' AND epoch > 1"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_a_historian_that_missed_a_revocation_takes_nothing_from_that_gateway(
        pilot: Pilot) -> None:  # noqa: F811
    add_historian(pilot.path / "field.toml")
    pilot.commission()
    start_historian(pilot, "historian-2")
    pilot.start_everything()
    wait_until_caught_up(pilot, "historian-2")
    for name in ("historian-2", "R6"):
        pilot.kill_program(name)
    pilot.run_command("revoke", "R6", "--wait-s", 5, expected_status=1)
    # Its neighbours and the first historian would tell it of its revocation.
    for name in set(pilot.processes):
        pilot.kill_program(name)
    start_historian(pilot, "historian-2")
    pilot.start_program("R6")
    wait_until(lambda: query_store(pilot, "historian-2", LATER_BOOTS))
    pilot.start_program("historian")
    wait_until(lambda: query_store(pilot, "historian", LATER_BOOTS))
    pytest.fail("both stores have records that R6 logged after its revocation")
