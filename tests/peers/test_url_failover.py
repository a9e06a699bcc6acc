"""Which failures send an order on to the next `watch`. Stubs take the place of those processes."""

import contextlib
import http.server
import json
import os
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1]))
from cluster.conftest import PROGRAM, TIMEOUT_S  # noqa: E402

OVERRIDE = ("override", "--setting", "0.1", "--for-s", "600")


@dataclass
class Stub:
    port: int
    orders: list[Any]

    @property
    def url(self) -> str:
        return f"http://127.0.0.1:{self.port}"


@contextlib.contextmanager
def start_stub(select_status: Callable[[Any], int | None], host: str = "127.0.0.1",
               port: int = 0) -> Iterator[Stub]:
    """`select_status` gives the HTTP status for an order, or None to close the connection."""
    orders: list[Any] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def send_text(self, status: int, text: str) -> None:
            self.send_response(status)
            self.end_headers()
            self.wfile.write(text.encode())

        def do_GET(self) -> None:
            self.send_text(200, json.dumps({"clock_id": "1", "time_us": 10**9}))

        def do_POST(self) -> None:
            orders.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            receipt = {"id": 7, "author": "alice", "state": "acknowledged", "warning": ""}
            if status := select_status(orders[-1]):
                self.send_text(status, json.dumps(receipt) if status == 200 else "failure of the stub")

    with http.server.ThreadingHTTPServer((host, port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield Stub(server.server_port, orders)
        finally:
            server.shutdown()


def send_order(urls: str, action: str, *options: str,
               prefix: tuple[str, ...] = ()) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*prefix, PROGRAM, action, urls, "G_N3", "--wait-s", str(TIMEOUT_S), *options],
                          text=True, capture_output=True, env={**os.environ, "STORMMESH_TOKEN": "token"})


@pytest.mark.parametrize("status", [None, 500, 502, 504])
def test_an_override_that_may_be_stored_is_not_repeated_and_a_lockout_is(status: int | None) -> None:
    with start_stub(lambda _: status) as first, start_stub(lambda _: 200) as second:
        result = send_order(f"{first.url},{second.url}", *OVERRIDE)
        assert result.returncode == 1 and (status == 500 or "may or may not be stored" in result.stderr)
        assert not second.orders
        assert send_order(f"{first.url},{second.url}", "lockout").returncode == 0


@pytest.mark.parametrize("status", [401, 403, 503])
def test_an_override_that_a_watch_does_not_take_goes_to_the_next(status: int) -> None:
    with start_stub(lambda _: status) as first, start_stub(lambda _: 200) as second:
        assert send_order(f"{first.url},{second.url}", *OVERRIDE).returncode == 0
        assert first.orders[0]["has_fallback"] and not second.orders[0]["has_fallback"]


def test_an_order_waits_at_the_first_watch_if_the_next_is_dead() -> None:
    with start_stub(lambda order: 500 if order["has_fallback"] else 200) as first:
        assert send_order(f"{first.url},http://127.0.0.1:1", "lockout").returncode == 0
        assert len(first.orders) == 2


def test_one_name_stands_for_each_of_its_addresses(tmp_path: Path) -> None:
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.2 localhost\n127.0.0.3 localhost\n")
    prefix = ("unshare", "--map-root-user", "--mount", "sh", "-c",
              'mount --bind "$0" /etc/hosts && exec "$@"', str(hosts_path))
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("needs a mount namespace")
    statuses = iter([503, 200])
    with start_stub(lambda _: next(statuses), "127.0.0.2") as first, \
            start_stub(lambda _: next(statuses), "127.0.0.3", first.port) as second:
        assert send_order(f"http://localhost:{first.port}", "lockout", prefix=prefix).returncode == 0
        assert len(first.orders) == len(second.orders) == 1
