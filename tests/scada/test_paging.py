"""The shipped rules and routes, in a real Prometheus and Alertmanager. Only their durations are shortened."""

import contextlib
import http.server
import json
import re
import shutil
import subprocess
import threading

import pytest
from cluster.conftest import PROGRAM, wait_until
from deployment.conftest import HOST, ROOT


class Pager(http.server.HTTPServer):
    """Alertmanager's webhook."""

    def __init__(self):
        self.notifications = notifications = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                notifications.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(200)
                self.end_headers()
        super().__init__((HOST, 9095), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def list_alerts(self, status, **labels):
        return [alert for notification in list(self.notifications) for alert in notification["alerts"]
                if alert["status"] == status and labels.items() <= alert["labels"].items()]

    def wait_for_alert(self, status, **labels):
        return wait_until(lambda: self.list_alerts(status, **labels))[-1]

    def close(self):
        self.shutdown()
        self.server_close()


def start_process(pilot, name, *arguments):
    pilot.processes[name] = subprocess.Popen(arguments, cwd=pilot.path / "paging")


def start_watch(pilot):
    start_process(pilot, "watch", PROGRAM, "watch", pilot.deployment, "--bind", HOST)


@pytest.fixture
def pager(running_pilot):
    directory = shutil.copytree(ROOT / "packaging/prometheus", running_pilot.path / "paging")
    for path in directory.iterdir():
        text = path.read_text().replace("127.0.0.1", HOST).replace("for: 1m", "for: 5s")
        text = re.sub(r"((?:scrape|evaluation|group)_interval|group_wait): \w+", r"\1: 2s", text)
        path.write_text(text.replace("40s", "4s"))
    account = [running_pilot.deployment, "prometheus"]
    subprocess.check_call([PROGRAM, "account", "add", *account, "--role", "viewer", "--no-password"])
    token = subprocess.check_output([PROGRAM, "token", "add", *account, "metrics"])
    (directory / "prometheus.token").write_bytes(token)
    with contextlib.closing(Pager()) as pager:
        start_watch(running_pilot)
        start_process(running_pilot, "alertmanager", "prometheus-alertmanager",
                      "--config.file=alertmanager.yml", f"--web.listen-address={HOST}:9093",
                      "--cluster.listen-address=", "--storage.path=alerts")
        start_process(running_pilot, "prometheus", "prometheus", "--config.file=prometheus.yml",
                      f"--web.listen-address={HOST}:9090", "--storage.tsdb.path=series",
                      "--rules.alert.resend-delay=2s")
        yield pager


def test_a_spill_pages_with_its_site_outfall_and_priority_and_resolves(running_pilot, pager):
    running_pilot.wait_for_reading("R2")
    running_pilot.plcs["R2"].pending_steps_litres.extend([1] * 100_000)
    alert = pager.wait_for_alert("firing", alarm="spill")
    assert alert["labels"] == {"alertname": "StormmeshAlarm", "job": "stormmesh", "alarm": "spill",
                               "site": "R2", "outfall": "CSO_R2", "priority": "high"}
    assert alert["annotations"]["summary"] == "spill at R2, outfall CSO_R2"
    running_pilot.plcs["R2"].pending_steps_litres[1:] = []
    pager.wait_for_alert("resolved", alarm="spill", site="R2")
    assert not pager.list_alerts("firing", priority="low")


def test_a_spill_that_begins_and_ends_while_the_historian_is_down_pages(running_pilot, pager) -> None:
    pilot, plc = running_pilot, running_pilot.plcs["R2"]
    pilot.wait_for_reading("R2")
    for name in ("watch", "historian"):
        pilot.kill_program(name)
    plc.start_spill(1000)
    plc.wait_for_reads(200)
    pilot.start_program("historian")
    wait_until(lambda: pilot.query("SELECT 1 FROM records WHERE reason = 'stop'"))
    start_watch(pilot)
    pager.wait_for_alert("firing", alertname="StormmeshMissedAlarm", alarm="spill", site="R2")
    # Alertmanager repeats an alert with the same start.
    pages = {(alert["labels"]["alertname"], alert["labels"]["outfall"], alert["startsAt"])
             for alert in pager.list_alerts("firing", alarm="spill")}
    assert [page[:2] for page in pages] == [("StormmeshMissedAlarm", "CSO_R2")]


def test_a_dead_gateway_is_one_alert_that_outlasts_a_dead_historian_and_a_dead_watch(running_pilot, pager):
    pilot = running_pilot
    wait_until(lambda: len(pilot.query("SELECT DISTINCT site FROM levels")) == 10)
    pilot.kill_program("R2")
    alert = pager.wait_for_alert("firing", alarm="down", site="R2", outfall="CSO_R2", priority="medium")
    assert re.fullmatch(r"down at R2, outfall CSO_R2; \d+ sites .*", alert["annotations"]["summary"])

    pilot.kill_program("historian")
    pager.wait_for_alert("firing", alertname="StormmeshHistorianDown", priority="high")
    pilot.kill_program("watch")
    pager.wait_for_alert("firing", alertname="StormmeshWatchDown", priority="high")
    pilot.start_program("historian")
    start_watch(pilot)
    pager.wait_for_alert("resolved", alertname="StormmeshWatchDown")
    assert not pager.list_alerts("resolved", alarm="down", site="R2")
    assert not pager.list_alerts("firing", alarm="cut_off") + pager.list_alerts("firing", alarm="silent")

    pilot.start_program("R2")
    pager.wait_for_alert("resolved", alarm="down", site="R2")


def test_each_of_three_neighbouring_plc_failures_pages_and_resolves_by_itself(running_pilot, pager):
    pilot = running_pilot
    wait_until(lambda: len(pilot.query("SELECT DISTINCT site FROM levels")) == 10)
    for site in ("R2", "N4", "N3"):
        pilot.plcs[site].refuses_requests = True
        pager.wait_for_alert("firing", alarm="plc_failure", site=site)
    pilot.plcs["R2"].refuses_requests = False
    pager.wait_for_alert("resolved", alarm="plc_failure", site="R2")
    assert {alert["labels"]["site"] for alert in pager.list_alerts("resolved", alarm="plc_failure")} == {"R2"}
