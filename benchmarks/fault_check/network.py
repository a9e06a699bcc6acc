"""Packet loss and partitions between the programs, by nftables on each host's incoming datagrams."""

import contextlib
import socket
import subprocess
import time

HISTORIAN_PORTS = (7400, 7399)
WATCH_PORTS = (8080, 8081)
FIRST_SITE_PORT, FIRST_PLC_PORT = 7401, 12000
SITE_PORTS = f"{FIRST_SITE_PORT}-{FIRST_PLC_PORT - 1}"
# Operators' programs send from ephemeral ports, so a historian that is cut off still answers them.
PROGRAM_PORTS = f"{min(HISTORIAN_PORTS)}-{FIRST_PLC_PORT - 1}"
RADIO_LOSS_PERCENT, BACKHAUL_LOSS_PERCENT = 22, 5
START_TIMEOUT_S = 300


def apply_rules(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def create_network() -> None:
    links = subprocess.run(["ip", "-brief", "link", "show", "up"], text=True, capture_output=True, check=True)
    if links.stdout:
        raise RuntimeError("expected a new network namespace, but an interface is up")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def remove_rules() -> None:
    apply_rules("add table ip faults\ndelete table ip faults\n")


def install_rules() -> None:
    remove_rules()
    apply_rules(f"""table ip faults {{
        set cut_off {{ type inet_service; }}
        counter lost {{}}
        counter delivered {{}}
        chain radio {{}}
        chain input {{
            type filter hook input priority 0;
            meta l4proto != udp accept
            udp sport != {PROGRAM_PORTS} udp dport != {PROGRAM_PORTS} accept
            udp sport @cut_off udp dport {PROGRAM_PORTS} drop
            udp dport @cut_off udp sport {PROGRAM_PORTS} drop
            udp sport {SITE_PORTS} udp dport {SITE_PORTS} goto radio
            numgen random mod 100 < {BACKHAUL_LOSS_PERCENT} drop
        }}
    }}
    """)
    set_radio_loss(RADIO_LOSS_PERCENT)


def set_radio_loss(percent: int) -> None:
    apply_rules(f"""flush chain ip faults radio
        add rule ip faults radio numgen random mod 100 < {percent} counter name lost drop
        add rule ip faults radio counter name delivered
    """)


def set_cut_off(ports: list[int], is_cut_off: bool) -> None:
    verb = "add" if is_cut_off else "delete"
    apply_rules(f"{verb} element ip faults cut_off {{ {', '.join(map(str, ports))} }}\n")


def wait_for_listener(host: str, port: int) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), socket.create_connection((host, port), 1):
            return
        time.sleep(0.05)
    raise RuntimeError(f"nothing listens on {host}:{port} after {START_TIMEOUT_S} s; see that host's logs")


def read_datagram_count(counter: str) -> int:
    output = subprocess.check_output(["nft", "list", "counter", "ip", "faults", counter], text=True).split()
    return int(output[output.index("packets") + 1])
