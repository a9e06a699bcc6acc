"""Derives from a program's system calls what a power loss at each of them would keep.

By fsync(2), a file's data is durable after a sync of that file, and its name after a sync of its directory.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

WRITE_CALLS = ("write", "pwrite64", "sendfile", "ftruncate")
SYNC_CALLS = ("fsync", "fdatasync")
SEND_CALLS = ("sendto", "sendmsg", "sendmmsg")
DESCRIPTOR_PATTERN = re.compile(r"\d+<((?:\\x..)*)>")
STRING_PATTERN = re.compile(r'"((?:\\x..)*)"')


class SystemCall(NamedTuple):
    thread_id: int
    name: str
    descriptor_paths: list[Path]
    strings: list[bytes]
    text: str


def make_strace_command(trace_path: Path) -> list[str]:
    """The traced program keeps the id of the process that this command starts."""
    names = ",".join(["openat", "mkdir", "rename", *WRITE_CALLS, *SYNC_CALLS, *SEND_CALLS])
    return ["strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--successful-only", "-y", "-xx",
            "--string-limit=4096", f"--trace={names}", f"--output={trace_path}",
            "--env=LSAN_OPTIONS=detect_leaks=0"]  # The leak sanitizer does not work under ptrace.


def decode_string(text: str) -> bytes:
    return bytes.fromhex(text.replace("\\x", ""))


def read_calls(trace_path: Path) -> Iterator[SystemCall]:
    for line in trace_path.read_text().splitlines():
        if match := re.fullmatch(r"(\d+) +(\w+)\((.*\) += \d.*)", line):
            paths = [Path(decode_string(path).decode()) for path in DESCRIPTOR_PATTERN.findall(match[3])]
            yield SystemCall(int(match[1]), match[2], paths,
                             list(map(decode_string, STRING_PATTERN.findall(match[3]))), match[3])


class DiskState:
    """`existing_paths` are durable before the first call. The calls must use absolute paths."""

    def __init__(self, existing_paths: set[Path]) -> None:
        self.known_paths = set(existing_paths)
        self.unsynced_names: set[Path] = set()
        self.unsynced_writes: dict[Path, list[bytes]] = defaultdict(list)
        self.synced_writes: dict[Path, list[bytes]] = defaultdict(list)

    def add_name(self, path: Path) -> None:
        self.known_paths.add(path)
        self.unsynced_names.add(path)

    def rename_path(self, source: Path, destination: Path) -> None:
        self.known_paths.discard(source)
        self.unsynced_names.discard(source)
        self.add_name(destination)
        self.unsynced_writes[destination] = self.unsynced_writes.pop(source, [])
        self.synced_writes[destination] = self.synced_writes.pop(source, [])

    def apply_call(self, call: SystemCall) -> None:
        if call.name == "openat":
            if "O_CREAT" in call.text and call.descriptor_paths[-1] not in self.known_paths:
                self.add_name(call.descriptor_paths[-1])
        elif call.name == "mkdir":
            self.add_name(Path(call.strings[0].decode()))
        elif call.name == "rename":
            self.rename_path(*(Path(path.decode()) for path in call.strings))
        elif call.name in WRITE_CALLS:
            self.unsynced_writes[call.descriptor_paths[0]].append(b"".join(call.strings))
        elif call.name in SYNC_CALLS:
            path = call.descriptor_paths[0]
            self.synced_writes[path] += self.unsynced_writes.pop(path, [])
            self.unsynced_names = {name for name in self.unsynced_names if name.parent != path}

    def is_name_durable(self, path: Path) -> bool:
        return self.unsynced_names.isdisjoint([path, *path.parents])

    def is_durable(self, path: Path) -> bool:
        return self.is_name_durable(path) and not self.unsynced_writes[path]
