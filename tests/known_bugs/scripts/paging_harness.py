"""Extends the connectors' harness: historians that each have a `watch` on their own store, and a pager."""

import contextlib
import re
import signal
import subprocess
from collections.abc import Iterator
from typing import Any

from shared_harnesses import load_harness

connectors: Any = load_harness("connectors")
run_main = connectors.run_main
WATCH_NAMES = ("watch", "watch-2")
HISTORIAN_FILES = ("historian.toml", "historian-2.toml")

# Every write and sync fails with EIO while the file FAULT_PATH exists.
FAULT_LIBRARY_SOURCE = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_failed(void) { return access(getenv("FAULT_PATH"), F_OK) == 0 && (errno = EIO); }
ssize_t pwrite(int file, const void* data, size_t size, off_t offset) {
  return has_failed() ? -1 : syscall(SYS_pwrite64, file, data, size, offset);
}
int fdatasync(int file) { return has_failed() ? -1 : syscall(SYS_fdatasync, file); }
"""


class Pilot(connectors.Pilot):  # type: ignore[misc]
    def start_deployment(self, historian_count: int, **settings: Any) -> None:
        self.commission(historian_count=historian_count, **settings)
        self.token = self.add_token("prometheus", "operator")
        for index in range(historian_count):
            self.start_historian(index + 1)
        for site in self.plcs:
            self.start_controller(site, "--last-epoch", 0)
        for index, name in enumerate(WATCH_NAMES[:historian_count]):
            directory = self.copy_directory(f"{name}-copy")
            if historian_count > 1:
                path = directory / HISTORIAN_FILES[1 - index]
                path.write_text(path.read_text().replace(".sqlite", ".sqlite-on-another-machine"))
            self.start_watch(name, directory)
            self.wait_for_complete_state(name)

    def restart_with_fault_library(self, site: str) -> None:
        """The site's disk then fails writes while the file `root`/fault exists."""
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", self.root / "fault.so"],
                       input=FAULT_LIBRARY_SOURCE, text=True, check=True)
        self.stop_process(site)
        self.start_process(site, "env", f"LD_PRELOAD={self.root}/fault.so", f"FAULT_PATH={self.root}/fault",
                           connectors.BIN_DIRECTORY / "stormmesh-controller", "--config",
                           self.directory / f"sites/{site}/controller.toml")
        self.sleep_for(150)

    def log_line(self, text: str) -> None:
        print(f"[{self.get_time_s():6.0f} s] {text}", flush=True)

    def stop_spill(self, site: str = "R2") -> None:
        self.plcs[site].set_flow(0)
        self.plcs[site].target_level_m = 0.1

    def begin_outage(self, kind: str, number: int) -> None:
        """`kind` is "pause", "cut" or "kill"."""
        name = f"historian-{number}" if number > 1 else "historian"
        self.log_line(f"{kind} {name}")
        if kind == "pause":
            self.processes[name].send_signal(signal.SIGSTOP)
        elif kind == "kill":
            self.stop_process(name, signal.SIGKILL)
        else:
            port = self.get_udp_port(name.replace("-", "_"))
            field = (self.root / "field.toml").read_text()
            ports = ", ".join(re.findall(r'(?m)^address = "[\d.]+:(\d+)"', field))
            subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
                f"table ip outage_{number} {{ chain input {{ type filter hook input priority 0; "
                f"udp sport {port} udp dport {{ {ports} }} drop; "
                f"udp dport {port} udp sport {{ {ports} }} drop; }}; }}\n"))

    def end_outage(self, kind: str, number: int) -> None:
        name = f"historian-{number}" if number > 1 else "historian"
        self.log_line(f"end of {kind} {name}")
        if kind == "pause":
            self.processes[name].send_signal(signal.SIGCONT)
        elif kind == "kill":
            self.start_historian(number)
        else:
            subprocess.run(["nft", "delete", "table", "ip", f"outage_{number}"], check=True)

    def describe_site(self, site: str, watch: str = "watch") -> tuple[str, str, list[str]]:
        """Returns the phase, the site's mode and its alarms."""
        state = self.fetch_state(watch)
        status = state["sites"][list(self.plcs).index(site)] if state["sites"] else {}
        return state["phase"], status.get("mode", ""), status.get("alarms", [])

    def log_changes(self, read_value: Any, duration_s: float) -> None:
        last_value, deadline_s = None, self.get_time_s() + duration_s
        while self.get_time_s() < deadline_s:
            if (value := read_value()) != last_value:
                self.log_line(str(last_value := value))
            self.sleep_for(3)


@contextlib.contextmanager
def run_pilot(speed: float, historian_count: int, **settings: Any) -> Iterator[Pilot]:
    connectors.enter_network_namespace()
    with Pilot(speed) as pilot:
        pilot.start_deployment(historian_count, **settings)
        yield pilot
