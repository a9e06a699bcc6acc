"""A deployment on PostgreSQL, set up and failed over as in docs/backup.md."""

import contextlib
import os
import select
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

from analysis.dashboard import start_watcher
from cluster.conftest import read_csv, wait_until
from conftest import replace_text
from peers.test_several_historians import (SECOND_HISTORIAN, add_historian, start_historian,
                                           wait_until_caught_up)


class PostgresServer:
    """Listens only on a Unix socket in its own directory, and ends with `stack` or with this process."""

    def __init__(self, stack, *creation_command):
        self.host = stack.enter_context(tempfile.TemporaryDirectory())
        os.chmod(self.host, 0o777)
        self.run_program(*creation_command, "-D", "data", "--no-sync")
        self.process = stack.enter_context(
            self.start_program("postgres", "-D", "data", "-k", self.host, "-c", "listen_addresses="))
        stack.callback(self.crash)
        wait_until(lambda: self.start_program("pg_isready").wait() == 0)

    def start_program(self, name, *arguments, stdout=None):
        user = ["--reuid", "postgres", "--regid", "postgres", "--clear-groups"] if os.geteuid() == 0 else []
        command = ["setpriv", *user, "--pdeathsig", "QUIT", f"/usr/lib/postgresql/15/bin/{name}", *arguments]
        return subprocess.Popen(command, cwd=self.host, env={"PGHOST": self.host, "PGUSER": "postgres"},
                                stdout=stdout, text=True)

    def run_program(self, *command):
        process = self.start_program(*command, stdout=subprocess.PIPE)
        output = process.communicate()[0]
        assert process.returncode == 0, command
        return output

    @contextlib.contextmanager
    def freeze(self):
        """Its connections stay open and silent, as those of a paused machine do."""
        self.process.send_signal(signal.SIGSTOP)
        children = Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split()
        for child in children:
            os.kill(int(child), signal.SIGSTOP)
        try:
            yield
        finally:
            for process_id in [*children, self.process.pid]:
                os.kill(int(process_id), signal.SIGCONT)

    def crash(self):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()


def test_p2_a_lockout_and_a_spill_survive_the_loss_of_the_primary(pilot):
    with contextlib.ExitStack() as stack:
        primary = PostgresServer(stack, "initdb", "-U", "postgres", "--encoding", "UTF8")
        primary.run_program("createuser", "stormmesh")
        primary.run_program("createdb", "--owner", "stormmesh", "stormmesh")
        primary.run_program("psql", "-c", "ALTER SYSTEM SET synchronous_standby_names = '*'",
                            "-c", "SELECT pg_reload_conf()")
        standby = PostgresServer(stack, "pg_basebackup", "-h", primary.host, "-R", "-c", "fast")
        state_query = "SELECT sync_state FROM pg_stat_replication"
        wait_until(lambda: primary.run_program("psql", "-Atc", state_query) == "sync\n")
        replace_text(pilot.path / "field.toml", "historian.sqlite",
                     f"postgresql:///stormmesh?user=stormmesh&host={primary.host},{standby.host}")
        pilot.commission()
        for site in pilot.list_sites():
            pilot.start_plc(site)
            pilot.start_program(site)
        pilot.start_program("historian")
        watcher = stack.enter_context(start_watcher(pilot.deployment))

        def read_spill_ml():
            return sum(spill["total_ml"] for spill in watcher.read_state()["spills"])

        watcher.wait_for_phase("running")
        pilot.send_order("lockout", "G_R6")
        # R6 has acknowledged the order, so it is sampling. Its first reading needs seven samples.
        pilot.plcs["R6"].wait_for_reads(40)
        pilot.plcs["R6"].start_spill(2000)
        wait_until(lambda: read_spill_ml() == 2_000_000)

        primary.crash()
        pilot.plcs["R6"].start_spill(3000)
        standby.run_program("pg_ctl", "promote", "-D", "data")
        wait_until(lambda: read_spill_ml() == 5_000_000)
        assert "locked out" in pilot.run_command("override", "G_R6", "--by", "bob", "--setting", 1,
                                                 "--for-s", 60, expected_status=2)
        pilot.send_order("release", "G_R6")
        alarm_query = "SELECT alarm FROM store_alarms WHERE cleared_ms IS NULL"
        wait_until(lambda: standby.run_program("psql", "-Atc", alarm_query, "stormmesh") == "no_standby\n")
        PostgresServer(stack, "pg_basebackup", "-h", standby.host, "-R", "-c", "fast")
        wait_until(lambda: standby.run_program("psql", "-Atc", alarm_query, "stormmesh") == "")
        assert "verified" in pilot.run_command("backup", pilot.path / "backup.sqlite")
        pilot.run_command("report")
        assert sum(float(row["volume_m3"]) for row in read_csv(pilot.deployment / "spills.csv")) == 5


def test_watch_leaves_a_frozen_server_for_the_store_of_the_other_historian(pilot):
    with contextlib.ExitStack() as stack:
        server = PostgresServer(stack, "initdb", "-U", "postgres", "--encoding", "UTF8")
        replace_text(pilot.path / "field.toml", "historian.sqlite",
                     f"postgresql:///postgres?user=postgres&host={server.host}")
        add_historian(pilot.path / "field.toml")
        pilot.commission()
        for site in pilot.list_sites():
            pilot.start_plc(site)
            pilot.start_program(site)
        pilot.start_program("historian")
        watcher = stack.enter_context(start_watcher(pilot.deployment))
        watcher.wait_for_phase("running")
        start_historian(pilot, "historian-2")
        wait_until_caught_up(pilot, "historian-2")

        with server.freeze():
            frozen_state = watcher.read_state()
            state = wait_until(lambda: (state := watcher.read_state()) != frozen_state and state)
            # A read that waits for the frozen server ends in the phase `waiting`, with its timeout.
            assert "waiting" not in (frozen_state["phase"], state["phase"]), (frozen_state["problem"], state)


def test_a_backup_waits_for_a_store_whose_first_host_is_silent(pilot):
    with contextlib.ExitStack() as stack:
        server = PostgresServer(stack, "initdb", "-U", "postgres", "--encoding", "UTF8")
        first_host = stack.enter_context(tempfile.TemporaryDirectory())
        uri = f"postgresql:///postgres?user=postgres&host={first_host},{server.host}"
        add_historian(pilot.path / "field.toml", f'{SECOND_HISTORIAN}store = "{uri}"\n')
        pilot.commission()
        start_historian(pilot, "historian-2")
        query = "SELECT 1 FROM heartbeat"
        wait_until(lambda: server.start_program("psql", "-c", query, stdout=subprocess.DEVNULL).wait() == 0)
        # Each connection now waits for its `connect_timeout`. The first historian has no store here.
        listener = stack.enter_context(socket.socket(socket.AF_UNIX))
        listener.bind(f"{first_host}/.s.PGSQL.5432")
        listener.listen(100)
        pilot.run_command("backup", pilot.path / "backup.sqlite")


def test_viewers_of_a_frozen_server_delay_no_request_that_needs_no_store(pilot):
    with contextlib.ExitStack() as stack:
        server = PostgresServer(stack, "initdb", "-U", "postgres", "--encoding", "UTF8")
        replace_text(pilot.path / "field.toml", "historian.sqlite",
                     f"postgresql:///postgres?user=postgres&host={server.host}")
        pilot.commission()
        pilot.start_program("historian")
        watcher = stack.enter_context(start_watcher(pilot.deployment))
        wait_until(lambda: watcher.read_state()["phase"] != "waiting")

        def open_viewer():
            viewer = stack.enter_context(socket.create_connection(("127.0.0.1", watcher.port)))
            viewer.sendall(b"GET /api/state HTTP/1.1\r\nHost: localhost\r\n\r\n")
            return viewer

        with server.freeze():
            # Once the last snapshot has expired.
            wait_until(lambda: not select.select([open_viewer()], [], [], 1)[0])
            viewers = [open_viewer() for _ in range(40)]
            assert {watcher.send_request(path)[0] for path in ("/api/clock", "/api/session", "/")} == {200}
            assert select.select(viewers, [], [], 0)[0] == []
