#!/usr/bin/python3
"""Records a deployment under faults, or checks such a record against the promises. See docs/promises.md.

Recording needs root, nftables, PostgreSQL 15, sqlite3, openssl and the target export_lease_traces.

On one machine, `record` runs in new network and process namespaces, so it reaches nothing outside them and
leaves no process behind.

On several machines of their own, whose clocks must agree within 50 ms: `prepare` once, copy the directory to
each, start `play` on all within a few seconds, and merge the directories for `check`. Cut the power of any
host but the plant's at a minute in which it has no other fault, such as 54 or 107, and repeat its `play` to
resume. The run's directory must keep its unsynced writes through that, and `--disks` need not.

Exit status of `check`: 0 if no rule is violated and each planted defect is found, and otherwise 1.
"""

import argparse
import os
import sys
import traceback
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path.append(str(ROOT / "tests/independent"))
from fault_check.deployment import Deployment  # noqa: E402
from fault_check.layout import Settings  # noqa: E402
from fault_check.network import create_network  # noqa: E402
from fault_check.preparation import prepare_run  # noqa: E402
from fault_check.storm import record_storm  # noqa: E402
from fault_check.verdict import print_verdict  # noqa: E402

LOOPBACK_HOST = "127.0.0.1"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    record, prepare, play, check = map(commands.add_parser, ("record", "prepare", "play", "check"))
    for command in (record, prepare, play, check):
        command.add_argument("directory", type=Path)
    for command in (record, prepare, play):
        command.add_argument("--program", type=Path, default=ROOT / "build/bin/stormmesh")
    for command in (record, prepare):
        command.add_argument("--scenario", type=Path, default=ROOT / "examples/lindmere/cells.toml")
        command.add_argument("--disks", type=Path,
                             help="the user postgres must reach it; default: DIRECTORY/disks")
        command.add_argument("--speed", type=float, default=10)
        command.add_argument("--seed", type=int, default=1, help="of the failing sites and of the orders")
        command.add_argument("--viewers", type=int, default=50)
        command.add_argument("--crews", type=int, default=24)
        command.add_argument("--no-faults", action="store_true", help="keeps only the packet loss")
    for command in (record, play):
        command.add_argument("--keep-disks", action="store_true",
                             help="keeps the sites' disks, 5 MB an actuator")
    record.set_defaults(host=LOOPBACK_HOST, plant_host=LOOPBACK_HOST, historian_hosts=2 * [LOOPBACK_HOST],
                        site_hosts=[LOOPBACK_HOST])
    prepare.add_argument("--plant-host", required=True, help="an IPv4 address; it also runs the clients")
    prepare.add_argument("--historian-hosts", nargs=2, required=True, help="for SQLite and for PostgreSQL")
    prepare.add_argument("--site-hosts", nargs="+", required=True)
    play.add_argument("--host", required=True, help="this machine's address, as given to `prepare`")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.directory.resolve()
    if arguments.command == "check":
        return 0 if print_verdict(directory) else 1
    if arguments.command == "record":
        if os.getpid() != 1:
            os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable,
                                  *sys.argv])
        create_network()
    program = arguments.program.resolve()
    if arguments.command != "play":
        prepare_run(program, directory, arguments.scenario, Settings(
            arguments.speed, arguments.seed, arguments.viewers, arguments.crews, not arguments.no_faults,
            str((arguments.disks or directory / "disks").absolute()), arguments.plant_host,
            arguments.historian_hosts, arguments.site_hosts))
    if arguments.command != "prepare":
        try:
            record_storm(Deployment(program, directory, arguments.host), arguments.keep_disks)
        except BaseException:
            traceback.print_exc()
            os._exit(1)  # An orderly exit would wait for the clients' threads.
    return 0


if __name__ == "__main__":
    sys.exit(main())
