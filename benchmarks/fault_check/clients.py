"""Crews, viewers and readers of the stores and the PLCs. Each records what it sends and receives."""

import contextlib
import http.client
import json
import random
import socket
import ssl
import struct
import threading
from typing import Any

from .deployment import Asset, Deployment
from .history import MINUTE_MS, Event
from .machines import CERTIFICATE_NAME, HistorianMachine
from .network import FIRST_PLC_PORT, WATCH_PORTS

ORDER_WAIT_MS = 3 * MINUTE_MS
RESPONSE_TIMEOUT_S = 20
OVERRIDE_FRACTION = 0.25
MAX_LOCKOUT_ATTEMPT_COUNT = 3
PLC_POLL_MS, PLC_OBSERVATION_MS = 15_000, 10 * MINUTE_MS
STORE_POLL_MS, REFILL_POLL_MS = 60_000, 15_000
# The standard register map, from docs/plc.md.
STATUS_ADDRESS, STATUS_SIZE, POSITION_ADDRESS = 5016, 36, 2
STORE_STATEMENTS = (
    "SELECT time_ms, is_catching_up, (SELECT count(*) FROM conflicts) FROM heartbeat",
    "SELECT 'lacking', site_id FROM lacking_sites",
    "SELECT site, epoch, sequence, time_ms, kind, asset, value, reason, total_ml, gap_last_sequence, "
    "volume_ml, is_lower_bound, is_provisional FROM records")


def read_registers(link: socket.socket, address: int, count: int) -> bytes:
    link.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 3, address, count))
    with link.makefile("rb") as stream:
        return stream.read(9 + 2 * count)[9:]


class Clients:
    def __init__(self, deployment: Deployment, ranked_assets: list[Asset], viewer_token: str) -> None:
        self.deployment = deployment
        self.clock = deployment.clock
        self.history = deployment.history
        self.ranked_assets = ranked_assets
        self.viewer_token = viewer_token
        self.last_order_times_ms: dict[Asset, int] = {}
        self.are_orders_over = threading.Event()
        self.is_storm_over = threading.Event()
        self.is_run_over = threading.Event()
        self.tls_context = ssl.create_default_context(cafile=deployment.directory / CERTIFICATE_NAME)

    def send_request(self, watch_index: int, path: str, token: str, body: object = None,
                     timeout_s: float = RESPONSE_TIMEOUT_S) -> tuple[int, Any]:
        """Returns the status, which is 0 without a response, and the JSON or the text of an error."""
        headers = {"Content-Type": "application/json"}
        if token:
            headers["Authorization"] = f"Bearer {token}"
        link = http.client.HTTPSConnection(self.deployment.historians[watch_index].host,
                                           WATCH_PORTS[watch_index], timeout=timeout_s,
                                           context=self.tls_context)
        try:
            with contextlib.closing(link):
                link.request("GET" if body is None else "POST", path,
                             None if body is None else json.dumps(body), headers)
                response = link.getresponse()
                content = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, type(error).__name__
        return response.status, json.loads(content) if response.status == 200 else content.decode()

    def read_plc(self, asset: Asset) -> None:
        """The PLC's registers are the truth about orders, and no program of the deployment relays them."""
        sent_ms = self.clock.read_ms()
        address = (self.deployment.settings.plant_host, FIRST_PLC_PORT + asset.site_index)
        with contextlib.suppress(OSError), socket.create_connection(address, RESPONSE_TIMEOUT_S) as link:
            status = read_registers(link, STATUS_ADDRESS + STATUS_SIZE * asset.actuator_index, STATUS_SIZE)
            position = read_registers(link, POSITION_ADDRESS + 4 * asset.actuator_index, 2)
            if len(status) == 2 * STATUS_SIZE and position:
                override_id, setting, _, override_state = struct.unpack_from(">IfIH", status, 52)
                self.history.append_event(
                    "plc", sent_ms=sent_ms, asset=asset.name, position=struct.unpack(">f", position)[0],
                    lockout_ids=[order_id for order_id in struct.unpack_from(">4I", status, 28) if order_id],
                    override_id=override_id, is_override_running=override_state == 1, setting=setting)

    def poll_plcs(self) -> None:
        while not self.is_storm_over.wait(self.clock.convert_to_real_s(PLC_POLL_MS)):
            for asset, time_ms in list(self.last_order_times_ms.items()):
                if self.clock.read_ms() < time_ms + PLC_OBSERVATION_MS:
                    self.read_plc(asset)

    def read_state(self, watch_index: int, token: str) -> Event:
        sent_ms = self.clock.read_ms()
        status, state = self.send_request(watch_index, "/api/state", token)
        fields = {} if status != 200 else {
            "phase": state["phase"], "missing_sites": state["missing_sites"], "spills": state["spills"],
            "orders_in_force": [[order["id"], order["action"]] for order in state["orders"]
                                if "acknowledged_s" in order and not {"ended_s", "obstacle"} & order.keys()],
            "open_lockout_ids": [order["id"] for order in state["orders"]
                                 if order["action"] == "lockout" and "ended_s" not in order]}
        return self.history.append_event("state", sent_ms=sent_ms, watch=watch_index, status=status, **fields)

    def run_viewer(self, index: int) -> None:
        while not self.is_run_over.wait(random.uniform(1, 3)):
            self.read_state(index % len(WATCH_PORTS), self.viewer_token)

    def send_unauthorised_requests(self) -> None:
        order = {"asset": self.ranked_assets[0].name, "action": "lockout"}
        while not self.is_storm_over.wait(0.25):
            for index in range(len(WATCH_PORTS)):
                statuses = {"anonymous": self.send_request(index, "/api/state", "")[0],
                            "viewer": self.send_request(index, "/api/orders", self.viewer_token, order)[0]}
                for role, status in statuses.items():
                    self.history.append_event("unauthorised", watch=index, role=role, status=status)

    def poll_store(self, machine: HistorianMachine, earlier_snapshots: list[Event]) -> None:
        """Records the difference between consecutive snapshots. It runs on the historian's host."""
        previous_rows: set[str] = set()
        for snapshot in (event for event in earlier_snapshots if event["machine"] == machine.name):
            previous_rows.difference_update(snapshot["removed"])
            previous_rows.update(snapshot["added"])
        while True:
            is_last = self.is_run_over.is_set()
            sent_ms, period_ms = self.clock.read_ms(), REFILL_POLL_MS
            if lines := machine.query_store(*STORE_STATEMENTS):
                heartbeat_ms, is_catching_up, conflict_count = map(int, lines[0].split(","))
                lacking_sites = [int(line[8:]) for line in lines if line.startswith("lacking,")]
                rows = set(lines[1 + len(lacking_sites):])
                self.history.append_event(
                    "store", sent_ms=sent_ms, machine=machine.name, heartbeat_ms=heartbeat_ms,
                    is_catching_up=is_catching_up, conflict_count=conflict_count, lacking_sites=lacking_sites,
                    added=list(rows - previous_rows), removed=list(previous_rows - rows))
                previous_rows = rows
                period_ms = REFILL_POLL_MS if lacking_sites else STORE_POLL_MS
            if is_last:
                return
            self.is_run_over.wait(self.clock.convert_to_real_s(period_ms))


class Crew:
    """Works on one actuator at a time. An actuator's share of the jobs is the inverse of its rank."""

    def __init__(self, clients: Clients, name: str, token: str, seed: int) -> None:
        self.clients = clients
        self.clock = clients.clock
        self.name = name
        self.token = token
        self.generator = random.Random(f"{seed} {name}")

    def send_order(self, asset: Asset, action: str, **fields: object) -> Event:
        """Each request goes to either `watch`, and to the other if that one refuses the connection."""
        wait_s = self.clock.convert_to_real_s(ORDER_WAIT_MS)
        sent_ms = self.clients.last_order_times_ms[asset] = self.clock.read_ms()
        for index in self.generator.sample(range(len(WATCH_PORTS)), len(WATCH_PORTS)):
            body = {"asset": asset.name, "action": action, "wait_s": wait_s, **fields}
            status, response = self.clients.send_request(index, "/api/clock", "")
            if status == 200:
                status, response = self.clients.send_request(index, "/api/orders", self.token,
                                                             {**body, "given": response},
                                                             wait_s + RESPONSE_TIMEOUT_S)
            if response != "ConnectionRefusedError":
                break
        receipt = response if status == 200 else {"id": 0, "state": "error", "warning": response}
        event = self.clients.history.append_event(
            "order", sent_ms=sent_ms, crew=self.name, watch=index, asset=asset.name, action=action,
            status=status, **{key: receipt[key] for key in ("id", "state", "warning")}, **fields)
        self.clients.read_plc(asset)
        if (action, event["state"]) == ("release", "acknowledged"):
            state = self.clients.read_state(index, self.token)
            self.clients.history.append_event("own_page", release_ms=event["time_ms"], state=state)
        return event

    def wait_randomly(self, min_ms: int, max_ms: int) -> bool:
        """Returns whether the crew may start another order."""
        duration_s = self.clock.convert_to_real_s(self.generator.uniform(min_ms, max_ms))
        return not self.clients.are_orders_over.wait(duration_s)

    def work_under_lockout(self, asset: Asset) -> None:
        attempts = [self.send_order(asset, "lockout")]
        while (attempts[-1]["state"] != "acknowledged" and len(attempts) < MAX_LOCKOUT_ATTEMPT_COUNT
               and self.wait_randomly(10_000, 30_000)):
            attempts.append(self.send_order(asset, "lockout"))
        if attempts[-1]["state"] == "acknowledged":
            self.wait_randomly(MINUTE_MS, 6 * MINUTE_MS)
        is_by_name = len(attempts) > 1 or not attempts[0]["id"] or self.generator.random() < 0.5
        target = {} if is_by_name else {"order": attempts[0]["id"]}
        while not self.clients.is_storm_over.is_set():
            release = self.send_order(asset, "release", **target)
            if release["state"] == "acknowledged" or release["status"] == 400:
                return
            self.clock.sleep_until(self.clock.read_ms() + 15_000)

    def run_jobs(self) -> None:
        assets = self.clients.ranked_assets
        weights = [1 / rank for rank in range(1, len(assets) + 1)]
        while self.wait_randomly(0, MINUTE_MS):
            asset = self.generator.choices(assets, weights)[0]
            if self.generator.random() < OVERRIDE_FRACTION:
                self.send_order(asset, "override", setting=self.generator.choice([0, 1]),
                                duration_s=self.generator.randint(120, 300))
            else:
                self.work_under_lockout(asset)
