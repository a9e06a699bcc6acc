"""An override that one historian has taken for a site that is down, as its peer sees it."""

import re
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1]))
from deployment.conftest import Pilot, wait_until  # noqa: E402
from peers.test_several_historians import (add_historian, query_store, start_historian,  # noqa: E402
                                           wait_until_caught_up)

PENDING, ACKNOWLEDGED, SUPERSEDED, UNKNOWN = 0, 1, 2, 5
STEMS = ("historian", "historian-2")


@pytest.fixture
def rig() -> Iterator[Pilot]:
    """In memory: at the pilot's speed, a busy disk's syncs make a historian silent to its peer."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        pilot = Pilot(Path(name))
        try:
            add_historian(pilot.path / "field.toml")
            pilot.commission()
            start_historian(pilot, "historian-2")
            pilot.start_everything()
            for stem in STEMS:
                wait_until_caught_up(pilot, stem)
            yield pilot
        finally:
            pilot.close()


def send_pending_override(rig: Pilot, setting: float) -> int:
    output = rig.run_command("override", "G_N3", "--by", "alice", "--setting", setting, "--for-s", 86400)
    match = re.match(r"order (\d+): .*: pending", output)
    assert match, output
    return int(match[1])


def read_state(rig: Pilot, stem: str, order_id: int) -> int | None:
    rows = query_store(rig, stem, f"SELECT state FROM orders WHERE order_id = {order_id}")
    return int(rows.pop()[0]) if rows else None


def wait_for_states(rig: Pilot, order_id: int, excluded_states: set[int]) -> list[int | None]:
    stems = [stem for stem in STEMS if stem in rig.processes]
    wait_until(lambda: all(read_state(rig, stem, order_id) not in {None, *excluded_states} for stem in stems))
    return [read_state(rig, stem, order_id) for stem in stems]


def test_an_override_that_a_peer_sends_is_pending(rig: Pilot) -> None:
    rig.kill_program("N3")
    order_id = send_pending_override(rig, 0.1)
    assert wait_for_states(rig, order_id, set()) == [PENDING, PENDING]
    rig.start_program("N3")
    assert wait_for_states(rig, order_id, {PENDING}) == [ACKNOWLEDGED, ACKNOWLEDGED]


def test_a_later_override_at_the_peer_withdraws_the_earlier_one(rig: Pilot) -> None:
    rig.kill_program("N3")
    rig.kill_program("historian")
    first_id = send_pending_override(rig, 0.1)
    rig.start_program("historian")
    wait_until(lambda: read_state(rig, "historian", first_id) is not None
               and query_store(rig, "historian", "SELECT is_catching_up FROM heartbeat") == {(0,)})
    second_id = send_pending_override(rig, 0.9)
    assert wait_for_states(rig, first_id, {PENDING}) == [UNKNOWN, UNKNOWN]
    rig.start_program("N3")
    assert wait_for_states(rig, second_id, {PENDING}) == [ACKNOWLEDGED, ACKNOWLEDGED]
    assert ACKNOWLEDGED not in wait_for_states(rig, first_id, {PENDING})


def test_the_site_refuses_an_override_whose_historian_has_died(rig: Pilot) -> None:
    rig.kill_program("N3")
    rig.kill_program("historian-2")
    order_id = send_pending_override(rig, 0.1)
    start_historian(rig, "historian-2")
    wait_for_states(rig, order_id, set())
    rig.kill_program("historian")
    # By this alarm, which takes a minute, the relays have stopped repeating the override.
    wait_until(lambda: ("historian_down",) in query_store(
        rig, "historian-2", "SELECT alarm FROM store_alarms WHERE cleared_ms IS NULL"))
    rig.start_program("N3")
    assert wait_for_states(rig, order_id, {PENDING, UNKNOWN}) == [SUPERSEDED]
