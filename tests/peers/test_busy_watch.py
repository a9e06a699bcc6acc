"""`watch` passes a lockout on, whatever its other requests wait for."""

import contextlib
import json
import resource
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from analysis.dashboard import start_watcher  # noqa: E402
from deployment.conftest import TIMEOUT_S, Pilot, pilot, run_program  # noqa: E402, F401


def test_more_lockouts_wait_at_once_than_the_soft_limit_of_descriptors_allows(
        pilot: Pilot) -> None:  # noqa: F811
    pilot.commission()
    pilot.start_everything()
    run_program("account", "add", pilot.deployment, "alice", "--role", "operator", "--no-password")
    token = run_program("token", "add", pilot.deployment, "alice", "test").stdout.strip()
    body = json.dumps({"asset": "G_N3", "action": "lockout"})
    with contextlib.ExitStack() as stack:
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, limits[1]))
        try:
            watcher = stack.enter_context(start_watcher(pilot.deployment))
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        for _ in range(30):
            stack.enter_context(socket.create_connection(("127.0.0.1", watcher.port), TIMEOUT_S))
        with ThreadPoolExecutor(40) as executor:
            responses = list(executor.map(
                lambda _: watcher.send_request("/api/orders", "POST", body, Authorization=f"Bearer {token}"),
                range(40)))
    assert [text for status, text in responses if status != 200] == []
