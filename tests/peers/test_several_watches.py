"""The order commands, with a URL that leads to several `watch` processes or with a delay of their own."""

import contextlib
import itertools
import os
import shutil
import socket
import socketserver
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1]))
from analysis.dashboard import start_watcher  # noqa: E402
from deployment.conftest import (HOST, PROGRAM, TIMEOUT_S, Pilot, pilot, replace_text,  # noqa: E402, F401
                                 run_program, wait_until)

PASSWORD = "a long password\n"


def start_pilot(rig: Pilot) -> str:
    """Returns the token of alice, who also has PASSWORD."""
    rig.commission()
    rig.start_everything()
    subprocess.run([PROGRAM, "account", "add", rig.deployment, "alice", "--role", "operator"], input=PASSWORD,
                   text=True, check=True)
    return str(run_program("token", "add", rig.deployment, "alice", "test").stdout.strip())


def require_order(action: str, urls: str, token: str, wait_s: float = TIMEOUT_S / 2) -> str:
    options = ["--setting", "0.5", "--for-s", "86400"] if action == "override" else []
    result = subprocess.run([PROGRAM, action, urls, "G_N3", "--wait-s", str(wait_s), *options], text=True,
                            capture_output=True, env={**os.environ, "STORMMESH_TOKEN": token})
    assert result.returncode == 0, result.stderr
    return result.stdout


@contextlib.contextmanager
def start_round_robin_proxy(ports: list[int]) -> Iterator[str]:
    next_ports = itertools.cycle(ports)

    def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection(("127.0.0.1", next(next_ports))) as upstream:
                threading.Thread(target=copy_bytes, args=(self.request, upstream), daemon=True).start()
                copy_bytes(upstream, self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def test_a_release_by_name_passes_a_balancing_proxy(pilot: Pilot) -> None:  # noqa: F811
    token = start_pilot(pilot)
    with start_watcher(pilot.deployment) as first, start_watcher(pilot.deployment) as second:
        with start_round_robin_proxy([first.port, second.port]) as url:
            for action in ("lockout", "release"):
                assert "acknowledged" in require_order(action, url, token)


@pytest.mark.parametrize("action, wait_s",
                         [("lockout", 0), ("lockout", TIMEOUT_S / 2), ("override", TIMEOUT_S / 2)])
def test_an_order_goes_to_the_next_url_if_a_watch_reaches_no_historian(
        pilot: Pilot, action: str, wait_s: float) -> None:  # noqa: F811
    token = start_pilot(pilot)
    machine = shutil.copytree(pilot.deployment, pilot.path / "machine-1",
                              ignore=shutil.ignore_patterns("*.sqlite*", "state"))
    replace_text(machine / "historian.toml", rf'{HOST}:7\d+"', f'{HOST}:7399"')
    with start_watcher(machine) as cut_off, start_watcher(pilot.deployment) as healthy:
        start_s = time.monotonic()
        require_order(action, f"{cut_off.url},{healthy.url}", token, wait_s)
        assert time.monotonic() - start_s < TIMEOUT_S / 2
    wait_until(lambda: pilot.query("SELECT 1 FROM orders WHERE acknowledged_ms IS NOT NULL"))


def test_a_release_at_its_password_prompt_ends_no_later_lockout(pilot: Pilot) -> None:  # noqa: F811
    token = start_pilot(pilot)
    with start_watcher(pilot.deployment) as watcher:
        with subprocess.Popen([PROGRAM, "release", watcher.url, "G_N3", "--by", "alice"], text=True,
                              stdin=subprocess.PIPE, stderr=subprocess.PIPE) as release:
            for _ in range(3):
                assert "acknowledged" in require_order("lockout", watcher.url, token)
            errors = release.communicate(PASSWORD)[1]
        assert release.returncode == 2 and "after this release was sent" in errors, errors
