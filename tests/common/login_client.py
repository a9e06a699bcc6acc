"""A client of `stormmesh watch` that keeps cookies, and the commands, certificates and proxy for logins."""

import base64
import contextlib
import http.client
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cluster.conftest import PROGRAM, SECRET, TIMEOUT_S, make_environment, wait_until

GUIDE_PATH = Path(__file__).resolve().parents[2] / "docs/logins.md"


def get_password(name: str) -> str:
    return f"the password of {name}"


def run_command(*arguments: object, login: str | None = None, lines: tuple[str, ...] = (), status: int = 0,
                token: str = "") -> str:
    """Types the password of `login` and then `lines`. Returns stdout, and after a failure stderr too."""
    typed_lines = ((get_password(login),) if login else ()) + lines
    result = subprocess.run([PROGRAM, *map(str, arguments)],
                            input="".join(line + "\n" for line in typed_lines),
                            env=make_environment(SECRET) | {"STORMMESH_TOKEN": token}, text=True,
                            capture_output=True, timeout=TIMEOUT_S)
    assert result.returncode == status, result.stdout + result.stderr
    return result.stdout + (result.stderr if status else "")


def add_accounts(directory: Path, **roles: str) -> None:
    for name, role in roles.items():
        run_command("account", "add", directory, name, "--role", role, login=name)


def create_certificate(directory: Path, name: str = "server", address: str = "127.0.0.1") -> tuple[Path,
                                                                                                   Path]:
    """Self-signed. Returns its path and that of its key."""
    certificate_path, key_path = directory / f"{name}.crt", directory / f"{name}.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                    "-noenc",
                    "-subj", f"/CN={name}", "-addext", f"subjectAltName=IP:{address}", "-out",
                    certificate_path,
                    "-keyout", key_path], check=True, capture_output=True)
    return certificate_path, key_path


@contextlib.contextmanager
def start_watch(directory: Path, *arguments: object) -> Iterator[str]:
    """Yields its URL."""
    with subprocess.Popen([PROGRAM, "watch", directory, "--port", "0", *map(str, arguments)],
                          env=make_environment(SECRET), stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield process.stdout.readline().split()[-1]
        finally:
            process.terminate()
    assert process.returncode == 0


def format_basic_credentials(name: str, password: str) -> str:
    return "Basic " + base64.b64encode(f"{name}:{password}".encode()).decode()


class Client:
    def __init__(self, url: str, authority_path: Path | None = None, **headers: str) -> None:
        self.url = urlsplit(url)
        self.authority_path = authority_path
        self.headers = headers
        self.cookies: dict[str, str] = {}
        self.cookie_headers: list[str] = []

    def send_request(self, path: str, body: object = None, **headers: str) -> tuple[int, str]:
        """A POST of JSON, unless `body` is None."""
        connection = http.client.HTTPConnection(self.url.netloc, timeout=TIMEOUT_S)
        if self.url.scheme == "https":
            context = ssl.create_default_context(cafile=self.authority_path)
            connection = http.client.HTTPSConnection(self.url.netloc, timeout=TIMEOUT_S, context=context)
        defaults = {"Content-Type": "application/json",
                    "Cookie": "; ".join(map("=".join, self.cookies.items()))}
        with contextlib.closing(connection):
            connection.request("GET" if body is None else "POST", path,
                               None if body is None else json.dumps(body), defaults | self.headers | headers)
            response = connection.getresponse()
            self.cookie_headers = response.headers.get_all("Set-Cookie", [])
            for header in self.cookie_headers:
                name, _, value = header.partition(";")[0].partition("=")
                self.cookies[name] = value
            return response.status, response.read().decode()

    def log_in(self, name: str, password: str | None = None) -> int:
        return self.send_request("/api/login", {"name": name, "password": password or get_password(name)})[0]

    def read_state(self) -> Any:
        status, text = self.send_request("/api/state")
        assert status == 200, text
        return json.loads(text)

    def list_lockout_authors(self) -> list[str]:
        """Of those in force."""
        return sorted(order["author"] for order in self.read_state()["orders"]
                      if order["action"] == "lockout" and "acknowledged_s" in order
                      and "ended_s" not in order)


@contextlib.contextmanager
def start_proxy(directory: Path, watch_url: str, proxy_key: str,
                users: list[str]) -> Iterator[tuple[str, Path]]:
    """nginx on loopback with the `server` block of the guide. Yields its URL and its certificate."""
    certificate_path, key_path = create_certificate(directory, "proxy")
    (directory / "htpasswd").write_text("".join(f"{user}:{{PLAIN}}sign-on of {user}\n" for user in users))
    server_block = re.findall(r"```nginx\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL)[0]
    program = shutil.which("nginx", path=f"{os.environ['PATH']}:/usr/sbin")
    assert program, "nginx is not installed"
    # The kernel gives a bound port to no other socket, and nginx may listen on it with SO_REUSEADDR.
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        for text, replacement in {"listen 443": f"listen 127.0.0.1:{port}",
                                  "http://127.0.0.1:8080/": watch_url,
                                  "/etc/nginx/sewer.crt": certificate_path, "/etc/nginx/sewer.key": key_path,
                                  "/etc/nginx/htpasswd": directory / "htpasswd",
                                  "PROXY_KEY": proxy_key}.items():
            assert text in server_block
            server_block = server_block.replace(text, str(replacement))
        paths = "".join(f"{kind}_temp_path {directory};"
                        for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (directory / "nginx.conf").write_text(
            f"daemon off; master_process off; pid {directory}/nginx.pid; events {{}}\n"
            f"http {{ access_log off; {paths}\n{server_block}}}\n")
        if os.geteuid() == 0:
            # nginx would otherwise give its temporary directories to `nobody`.
            (directory / "nginx.conf").write_text("user root;\n" + (directory / "nginx.conf").read_text())
        with subprocess.Popen([program, "-e", "stderr", "-p", directory, "-c",
                               directory / "nginx.conf"]) as nginx:
            try:
                wait_until(lambda: (directory / "nginx.pid").exists() or nginx.poll() is not None)
                assert nginx.poll() is None
                yield f"https://127.0.0.1:{port}/", certificate_path
            finally:
                nginx.terminate()
