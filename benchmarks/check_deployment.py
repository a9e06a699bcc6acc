#!/usr/bin/python3
"""Records a deployment under faults, or checks such a record against the promises. See docs/promises.md.

`record` needs root, nftables, PostgreSQL 15, sqlite3 and the target export_lease_traces. It runs in new
network and process namespaces, so it reaches nothing outside them and leaves no process behind.
Exit status of `check`: 0 if no rule is violated and each planted defect is found, and otherwise 1.
"""

import argparse
import os
import sys
import traceback
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path.append(str(ROOT / "tests/independent"))
from fault_check.storm import record_storm  # noqa: E402
from fault_check.verdict import print_verdict  # noqa: E402


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record")
    record.add_argument("directory", type=Path, help="must not exist, and the user postgres must reach it")
    record.add_argument("--scenario", type=Path, default=ROOT / "examples/lindmere/cells.toml")
    record.add_argument("--program", type=Path, default=ROOT / "build/bin/stormmesh")
    record.add_argument("--speed", type=float, default=10)
    record.add_argument("--seed", type=int, default=1, help="of the failing sites and of the orders")
    record.add_argument("--viewers", type=int, default=50)
    record.add_argument("--crews", type=int, default=24)
    record.add_argument("--no-faults", action="store_true", help="keeps only the packet loss")
    record.add_argument("--keep-disks", action="store_true", help="keeps the sites' disks, 5 MB an actuator")
    commands.add_parser("check").add_argument("directory", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "check":
        return 0 if print_verdict(arguments.directory) else 1
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable,
                              *sys.argv])
    try:
        record_storm(arguments)
    except BaseException:
        traceback.print_exc()
        os._exit(1)  # An orderly exit would wait for the clients' threads.
    return 0


if __name__ == "__main__":
    sys.exit(main())
