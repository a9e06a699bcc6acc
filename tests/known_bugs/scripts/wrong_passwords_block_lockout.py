"""Eight clients at a crew's address that send wrong passwords block its lockout with the right one.

--control has no such client.
"""

import base64
import contextlib
import http.client
import json
import subprocess
import threading
import time

import clients_harness as harness

PASSWORD, CLIENT_COUNT = "a password for the test", 8


def send_lockout(port: int, password: str) -> int:
    credentials = base64.b64encode(f"alice:{password}".encode()).decode()
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, 60)) as connection:
        connection.request("POST", "/api/orders", json.dumps({"action": "lockout", "asset": "G_R2"}),
                           {"Authorization": f"Basic {credentials}", "Content-Type": "application/json"})
        return connection.getresponse().status


def send_wrong_passwords(port: int) -> None:
    with contextlib.suppress(OSError):
        while True:
            send_lockout(port, "a mistyped password")
            time.sleep(0.01)


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(10, historian_count=1) as deployment:
        port = deployment.watches[0].port
        subprocess.run([harness.crews.BIN / "stormmesh", "account", "change", deployment.path, "alice",
                        "--password"], input=PASSWORD + "\n", text=True, check=True, capture_output=True)
        deployment.sleep_seconds(100)
        for _ in range(0 if is_control else CLIENT_COUNT):
            threading.Thread(target=send_wrong_passwords, args=(port,), daemon=True).start()
        deployment.sleep_seconds(100)
        status = send_lockout(port, PASSWORD)
        if status not in (200, 429):
            raise harness.SetupError(f"the lockout has status {status}; expected 200 or 429")
        return ["the lockout with the right password has status 429"] if status == 429 else []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
