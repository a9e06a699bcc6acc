"""A UDP proxy with delay, random loss and a rate limit, for kernels without netem."""
import heapq
import itertools
import random
import select
import socket
import threading
import time
from dataclasses import dataclass, field

HOST, PROXY_HOST = "127.0.0.1", "127.0.0.2"
HEADER_BYTES = 28  # Of IPv4 and UDP.


@dataclass(frozen=True)
class LinkConditions:
    """All but the round trip apply to each direction. A datagram that would wait over queue_ms is dropped."""
    round_trip_ms: float = 0
    loss_percent: float = 0
    rate_kbit_s: float = float("inf")
    queue_ms: float = 5000


@dataclass
class LinkCounters:
    byte_count: int = 0
    overflow_count: int = 0
    queue_delays_s: list[float] = field(default_factory=list)


class LinkProxy:
    """Forwards from PROXY_HOST to HOST between `ports`, keeping the source and destination ports."""

    def __init__(self, ports: list[int]) -> None:
        self.conditions = LinkConditions()
        self.counters = LinkCounters()
        self.sockets = {port: socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) for port in ports}
        for port, endpoint in self.sockets.items():
            endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            endpoint.bind((PROXY_HOST, port))
        self.idle_times_s: dict[tuple[int, int], float] = {}
        self.pending: list[tuple[float, int, int, int, bytes]] = []
        self.serials = itertools.count()
        threading.Thread(target=self.forward_datagrams, daemon=True).start()

    def set_conditions(self, conditions: LinkConditions) -> None:
        self.conditions, self.counters = conditions, LinkCounters()

    def queue_datagram(self, source: int, destination: int, data: bytes) -> None:
        now_s, conditions, byte_count = time.monotonic(), self.conditions, len(data) + HEADER_BYTES
        start_s = max(now_s, self.idle_times_s.get((source, destination), 0))
        if 1000 * (start_s - now_s) > conditions.queue_ms:
            self.counters.overflow_count += 1
            return
        end_s = self.idle_times_s[source, destination] = start_s + byte_count / (125 * conditions.rate_kbit_s)
        self.counters.byte_count += byte_count
        self.counters.queue_delays_s.append(start_s - now_s)
        if 100 * random.random() >= conditions.loss_percent:
            arrival_s = end_s + conditions.round_trip_ms / 2000
            heapq.heappush(self.pending, (arrival_s, next(self.serials), source, destination, data))

    def forward_datagrams(self) -> None:
        ports = {endpoint: port for port, endpoint in self.sockets.items()}
        while True:
            timeout_s = max(self.pending[0][0] - time.monotonic(), 0) if self.pending else None
            for endpoint in select.select(list(ports), [], [], timeout_s)[0]:
                data, (_, source) = endpoint.recvfrom(2048)
                self.queue_datagram(source, ports[endpoint], data)
            while self.pending and self.pending[0][0] <= time.monotonic():
                _, _, source, destination, data = heapq.heappop(self.pending)
                self.sockets[source].sendto(data, (HOST, destination))
