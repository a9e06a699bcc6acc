"""A real mosquitto with TLS, and a Sparkplug host that checks every message against the specification."""

import contextlib
import getpass
import json
import os
import queue
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import paho.mqtt.client as mqtt  # type: ignore[import]

ROOT = Path(__file__).resolve().parents[2]
GROUP_ID, NODE_ID, PASSWORD = "Pilot", "stormmesh", "correct horse"
GOOD, BAD, STALE = 192, 0, 500
# Only a hung test reaches it.
TIMEOUT_S = 600


def create_certificate(path: Path, address: str) -> None:
    """Writes a self-signed certificate to `path`, and its key beside it."""
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                    "-nodes", "-subj", f"/CN={path.stem}", "-addext", f"subjectAltName=IP:{address}",
                    "-out", path, "-keyout", path.with_suffix(".key")], check=True, capture_output=True)


class Broker:
    """Requires a client certificate and a password."""

    def __init__(self, directory: Path, address: str, port: int = 18883, settings: str = "") -> None:
        self.directory, self.address, self.port = directory, address, port
        self.url = f"mqtts://{address}:{port}"
        if not (directory / "passwords").exists():
            create_certificate(directory / "broker.pem", address)
            create_certificate(directory / "client.pem", address)
            subprocess.run(["mosquitto_passwd", "-c", "-b", directory / "passwords", "scada", PASSWORD],
                           check=True)
        self.config_path = directory / f"mosquitto-{port}.conf"
        self.config_path.write_text(
            f"user {getpass.getuser()}\nlistener {port} {address}\ncafile client.pem\ncertfile broker.pem\n"
            f"keyfile broker.key\nrequire_certificate true\npassword_file passwords\n{settings}\n")
        self.start()

    def start(self) -> None:
        self.process = subprocess.Popen(["/usr/sbin/mosquitto", "-c", self.config_path], cwd=self.directory)
        while True:
            assert self.process.poll() is None
            with contextlib.suppress(ConnectionRefusedError):
                return socket.create_connection((self.address, self.port)).close()
            time.sleep(0.02)

    def close(self) -> None:
        self.process.kill()
        self.process.wait()

    def write_bridge_config(self, **keys: object) -> Path:
        """A key with the value None is left out."""
        keys = {"brokers": [self.url], "group": GROUP_ID, "ca_file": "broker.pem", "username": "scada",
                "password": PASSWORD, "certificate_file": "client.pem", "key_file": "client.key"} | keys
        path = self.directory / "scada.toml"
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in keys.items() if value is not None]
        path.write_text("".join(lines))
        return path


@dataclass
class Message:
    type: str
    device: str  # Empty for the node.
    metrics: dict[str, Any]
    arrival_s: float  # Unix time.


class Host:
    """Decodes with Eclipse Tahu. Its state changes only within wait_until."""

    def __init__(self, broker: Broker) -> None:
        self.messages: list[Message] = []
        self.metrics: dict[str, dict[str, Any]] = {}  # By device and name.
        self.online: set[str] = set()
        self.next_sequence = 0
        self.birth_death_sequence = None
        self.arrivals: queue.Queue[tuple[Any, float]] = queue.Queue()
        module_directory = ROOT / "build-sparkplug/node_modules"
        assert module_directory.is_dir(), "run `make sparkplug-codec`"
        self.codec = subprocess.Popen(["node", ROOT / "tests/scada/codec.js"], text=True,
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                      env=os.environ | {"NODE_PATH": str(module_directory)})
        is_subscribed = threading.Event()
        self.client = mqtt.Client()
        self.client.tls_set(*(broker.directory / name for name in ("broker.pem", "client.pem", "client.key")))
        self.client.username_pw_set("scada", PASSWORD)
        self.client.on_connect = lambda *_: self.client.subscribe(f"spBv1.0/{GROUP_ID}/#", 1)
        self.client.on_subscribe = lambda *_: is_subscribed.set()
        self.client.on_message = lambda _, __, message: self.arrivals.put((message, time.time()))
        self.client.connect(broker.address, broker.port, TIMEOUT_S)
        self.client.loop_start()
        assert is_subscribed.wait(TIMEOUT_S)

    def close(self) -> None:
        self.client.disconnect()
        self.client.loop_stop()
        self.codec.communicate()

    def run_codec(self, line: str) -> str:
        assert self.codec.stdin and self.codec.stdout
        print(line, file=self.codec.stdin, flush=True)
        return self.codec.stdout.readline()

    def publish(self, topic: str, payload: bytes | str, retain: bool = False) -> None:
        self.client.publish(topic, payload, qos=1, retain=retain).wait_for_publish()

    def send_command(self, name: str, value: object, data_type: str = "Boolean", device: str = "") -> None:
        metric = {"name": name, "type": data_type, "value": value}
        payload = {"timestamp": int(1000 * time.time()), "metrics": [metric]}
        suffix = f"DCMD/{NODE_ID}/{device}" if device else f"NCMD/{NODE_ID}"
        self.publish(f"spBv1.0/{GROUP_ID}/{suffix}", bytes.fromhex(self.run_codec(json.dumps(payload))))

    def get_reading(self, device: str, name: str) -> tuple[Any, int] | None:
        """The last value and its quality."""
        metric = self.metrics.get(device, {}).get(name)
        return (metric["value"], metric["properties"]["Quality"]["value"]) if metric else None

    def list_reporting_sites(self) -> list[str]:
        return sorted(device for device in self.online - {""}
                      if self.metrics[device]["Mode"]["properties"]["Quality"]["value"] == GOOD)

    def count_messages(self, message_type: str) -> int:
        return sum(message.type == message_type for message in self.messages)

    def wait_until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while not condition():
            assert time.monotonic() < deadline, "timeout"
            with contextlib.suppress(queue.Empty):
                self.apply_message(*self.arrivals.get(timeout=0.1))

    def wait_for_reading(self, device: str, name: str, value: object, quality: int = GOOD) -> None:
        self.wait_until(lambda: self.get_reading(device, name) == (value, quality))

    def apply_message(self, packet: Any, arrival_s: float) -> None:
        _, _, message_type, node_id, *levels = packet.topic.split("/")
        assert node_id == NODE_ID and len(levels) == message_type.startswith("D"), packet.topic
        # A host that subscribes during a session has to ignore it until a birth.
        if message_type.endswith("CMD") or (not self.messages and message_type != "NBIRTH"):
            return
        payload = json.loads(self.run_codec(packet.payload.hex()))
        metrics = {metric["name"]: metric for metric in payload["metrics"]}
        message = Message(message_type, "".join(levels), metrics, arrival_s)
        assert not packet.retain and packet.qos == (message_type == "NDEATH")
        assert len({name.lower() for name in metrics}) == len(payload["metrics"])
        times = [metric["timestamp"] for metric in payload["metrics"]] + [payload["timestamp"]]
        assert times == sorted(times) and 0 <= arrival_s - times[-1] / 1000 < TIMEOUT_S
        if message_type == "NDEATH":
            assert "seq" not in payload and list(metrics) == ["bdSeq"]
            if metrics["bdSeq"]["value"] == self.birth_death_sequence:
                self.online.clear()
        else:
            assert payload["seq"] == (0 if message_type == "NBIRTH" else self.next_sequence), packet.topic
            self.next_sequence = (payload["seq"] + 1) % 256
            self.apply_sequenced_message(message)
        self.messages.append(message)

    def apply_sequenced_message(self, message: Message) -> None:
        if message.type == "NBIRTH":
            assert message.metrics["bdSeq"]["type"] == "Int64"
            assert message.metrics["Node Control/Rebirth"]["value"] is False
            self.birth_death_sequence = message.metrics["bdSeq"]["value"]
            self.metrics, self.online = {}, {""}
        assert "" in self.online
        if message.type.endswith("BIRTH"):
            assert message.device in self.metrics or message.type == "NBIRTH" or (
                self.messages[-1].type.endswith("BIRTH")), "a first DBIRTH must precede all data"
            self.metrics[message.device] = dict(message.metrics)
            self.online.add(message.device)
        elif message.type == "DDEATH":
            self.online.remove(message.device)
        else:
            assert message.type.endswith("DATA") and message.device in self.online and message.metrics
            for name, metric in message.metrics.items():
                previous, reading = self.metrics[message.device][name], self.get_reading(message.device, name)
                assert metric["type"] == previous["type"] and metric["timestamp"] >= previous["timestamp"]
                self.metrics[message.device][name] = metric
                assert self.get_reading(message.device, name) != reading, f"{name} has not changed"
