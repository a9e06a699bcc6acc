"""`watch` stops sending an order whose client has gone, since the operator may have given a later one."""

import json
import socket
from urllib.parse import urlsplit

import pytest
from login_client import add_accounts, run_command, start_watch

from conftest import TIMEOUT_S, wait_until


def post_order_and_close(url: str, token: str, order: dict[str, object]) -> str:
    """Closes only the sending side, and returns the response."""
    address, body = urlsplit(url), json.dumps(order)
    with socket.create_connection((address.hostname, address.port), TIMEOUT_S) as connection:
        # The request and the end of the stream then arrive in one segment.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        connection.sendall(f"POST /api/orders HTTP/1.1\r\nHost: {address.netloc}\r\n"
                           f"Authorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n"
                           f"{body}".encode())
        connection.shutdown(socket.SHUT_WR)
        with connection.makefile() as response:
            return response.read()


@pytest.mark.parametrize("action", ["override", "lockout"])
def test_an_order_whose_client_has_closed_is_not_stored_later(running_pilot, action):
    pilot = running_pilot
    add_accounts(pilot.deployment, alice="operator")
    token = run_command("token", "add", pilot.deployment, "alice", "script").strip()
    with start_watch(pilot.deployment) as url:
        pilot.kill_program("historian")
        order = {"asset": "G_R2", "action": action, "setting": 0.1, "duration_s": 86_400, "wait_s": 3600}
        assert "the client has closed its connection" in post_order_and_close(url, token, order)
        pilot.start_program("historian")
        run_command("lockout", url, "G_R6", "--wait-s", TIMEOUT_S / 2, token=token)
    assert pilot.query("SELECT count(*) FROM orders") == [(1,)]


def test_a_client_that_closes_only_its_sending_side_can_give_a_lockout_but_no_override(running_pilot):
    """Such an override cannot be told from one that has waited in a paused `watch` for a client that left."""
    pilot = running_pilot
    add_accounts(pilot.deployment, alice="operator")
    token = run_command("token", "add", pilot.deployment, "alice", "script").strip()
    with start_watch(pilot.deployment) as url:
        # The historian may take over a second on a loaded machine.
        lockout: dict[str, object] = {"asset": "G_R6", "action": "lockout"}
        wait_until(lambda: post_order_and_close(url, token, lockout).startswith("HTTP/1.1 200"))
        override = {"asset": "G_R2", "action": "override", "setting": 0.1, "duration_s": 86_400}
        assert "the client has closed its connection" in post_order_and_close(url, token, override)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_a_client_that_closes_only_its_sending_side_gives_an_override(running_pilot):
    """A fix must replace the check of the override above with one of a client that has closed both sides."""
    pilot = running_pilot
    add_accounts(pilot.deployment, alice="operator")
    token = run_command("token", "add", pilot.deployment, "alice", "script").strip()
    override = {"asset": "G_R2", "action": "override", "setting": 0.1, "duration_s": 86_400}
    with start_watch(pilot.deployment) as url:
        response = post_order_and_close(url, token, override)
    if "the client has closed its connection" in response:
        pytest.fail(response)
    assert response.startswith("HTTP/1.1 200")
