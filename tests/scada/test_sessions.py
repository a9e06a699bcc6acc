"""The bridge's MQTT sessions: births, deaths, rebirths, the primary host, TLS and failures."""

import contextlib
import json
import select
import signal
import socket
import time

import pytest
from cluster.conftest import SITE_COUNT, TIMEOUT_S, run_program, wait_until
from deployment.conftest import HOST
from sparkplug_host import GROUP_ID, NODE_ID, Broker, Host, create_certificate

REBIRTH = "Node Control/Rebirth"


def list_certificates(host):
    return [(message.type, message.metrics["bdSeq"]["value"]) for message in host.messages
            if message.type in ("NBIRTH", "NDEATH")]


def wait_for_births(host, birth_count):
    host.wait_until(lambda: host.count_messages("NBIRTH") == birth_count and len(host.metrics) == 11)


def test_each_end_of_the_bridge_is_a_death_with_the_bdseq_of_its_birth(pilot, host, start_bridge):
    pilot.commission()
    bridge = start_bridge()
    wait_for_births(host, 1)
    bridge.terminate()
    assert bridge.wait(TIMEOUT_S) == 0
    start_bridge()
    wait_for_births(host, 2)
    pilot.kill_program("bridge")
    host.wait_until(lambda: not host.online)
    assert list_certificates(host) == [("NBIRTH", 0), ("NDEATH", 0), ("NBIRTH", 1), ("NDEATH", 1)]

    (pilot.path / "scada.toml.bdseq").write_text("255\n")
    start_bridge()
    wait_for_births(host, 3)
    assert host.birth_death_sequence == 0


def test_a_frozen_bridge_dies_and_stops_neither_logs_nor_lockouts(running_pilot, host, start_bridge):
    pilot = running_pilot
    bridge = start_bridge(keep_alive_s=5)
    wait_for_births(host, 1)
    bridge.send_signal(signal.SIGSTOP)
    pilot.kill_program("historian")
    pilot.start_program("historian")
    pilot.send_order("lockout", "G_R2")
    pilot.add_spill("R6", 200)
    host.wait_until(lambda: not host.online)
    bridge.send_signal(signal.SIGCONT)
    host.wait_for_reading("R2", "Mode", "lockout")
    host.wait_for_reading("", "Outfalls/CSO_R6/Volume", 0.2)
    assert host.birth_death_sequence > 0


def test_only_a_rebirth_request_has_an_effect(running_pilot, host, start_bridge):
    pilot = running_pilot
    start_bridge()
    wait_for_births(host, 1)
    host.send_command("Actuators/G_R2/Position", 0, "Double", device="R2")
    host.send_command("Node Control/Reboot", True)
    host.send_command(REBIRTH, False)
    host.send_command(REBIRTH, "true", "String")
    for payload in (b"", b"\x12\xff\xff\xff", b"\x12\x01\x70", b"{}"):
        host.publish(f"spBv1.0/{GROUP_ID}/NCMD/{NODE_ID}", payload)
    pilot.add_spill("R2", 100)
    host.wait_for_reading("", "Outfalls/CSO_R2/Volume", 0.1)
    assert host.count_messages("NBIRTH") == 1
    host.send_command(REBIRTH, True)
    wait_for_births(host, 2)
    assert list_certificates(host) == [("NBIRTH", 0), ("NBIRTH", 0)]
    assert host.get_reading("", "Outfalls/CSO_R2/Volume")[0] == 0.1
    assert pilot.query("SELECT count(*) FROM orders") == [(0,)]


def test_a_restarted_broker_gets_births_with_what_changed_meanwhile(running_pilot, broker, start_bridge):
    pilot = running_pilot
    with contextlib.closing(Host(broker)) as host:
        bridge = start_bridge()
        wait_for_births(host, 1)
    broker.close()
    pilot.wait_for_log("bridge", "Connection refused")
    pilot.add_spill("R2", 300)
    bridge.send_signal(signal.SIGSTOP)  # So that the host subscribes first.
    broker.start()
    with contextlib.closing(Host(broker)) as host:
        bridge.send_signal(signal.SIGCONT)
        wait_for_births(host, 1)
        assert host.birth_death_sequence > 0
        host.wait_for_reading("", "Outfalls/CSO_R2/Volume", 0.3)


def publish_state(host, is_online, timestamp):
    payload = json.dumps({"online": is_online, "timestamp": timestamp})
    host.publish("spBv1.0/STATE/scada1", payload, retain=True)


def test_the_bridge_follows_its_primary_host_between_brokers(pilot, broker, host, start_bridge):
    pilot.commission()
    with (contextlib.closing(Broker(pilot.path, HOST, 18884)) as second_broker,
          contextlib.closing(Host(second_broker)) as second_host):
        start_bridge(brokers=[broker.url, second_broker.url], primary_host="scada1")
        pilot.wait_for_log("bridge", f"{second_broker.url}: the primary host scada1 is not online")
        assert "publishing" not in pilot.read_log("bridge")
        publish_state(host, True, 2000)
        wait_for_births(host, 1)

        # The late will of an earlier session, a payload of Sparkplug 2.2, and then a new session.
        publish_state(host, False, 1000)
        host.publish("spBv1.0/STATE/scada1", "OFFLINE")
        publish_state(host, True, 3000)
        wait_for_births(host, 2)
        assert host.count_messages("NDEATH") == 0

        publish_state(second_host, True, 500)
        publish_state(host, False, 3000)
        host.wait_until(lambda: not host.online)
        wait_for_births(second_host, 1)


@pytest.mark.parametrize("keys, expected_text", [
    ({"ca_file": "other.pem"}, "certificate verify failed"),
    ({"ca_file": None}, "certificate verify failed"),
    ({"password": "wrong"}, "not authorised"),
    ({"certificate_file": None, "key_file": None}, "warning: mqtts://"),
    ({"key_file": "other.key"}, "Unable to load client key file"),
])
def test_a_refused_connection_names_its_cause_and_publishes_nothing(pilot, start_bridge, keys, expected_text):
    pilot.commission()
    create_certificate(pilot.path / "other.pem", HOST)
    bridge = start_bridge(**keys)
    pilot.wait_for_log("bridge", expected_text)
    bridge.terminate()
    assert bridge.wait(TIMEOUT_S) == 0
    assert "publishing" not in pilot.read_log("bridge")


def test_a_certificate_for_another_address_is_refused(pilot, broker, start_bridge):
    pilot.commission()
    broker.close()
    create_certificate(pilot.path / "broker.pem", "127.0.0.2")
    broker.start()
    start_bridge()
    pilot.wait_for_log("bridge", "host name verification failed")
    assert "publishing" not in pilot.read_log("bridge")


def test_a_silent_broker_times_out_and_the_next_is_tried(pilot, broker, host, start_bridge):
    pilot.commission()
    with socket.create_server((HOST, 18885)):
        start_bridge(brokers=[f"mqtts://{HOST}:18885", broker.url])
        wait_for_births(host, 1)
    assert "18885: no CONNACK within 10 s" in pilot.read_log("bridge")


def test_births_that_take_longer_than_two_keep_alives_arrive_in_one_session(
        pilot, broker, start_bridge, city_directory) -> None:
    """A birth has over 1,000 bytes, so they take over 15 s on this link."""
    birth_byte_count = 1000 * SITE_COUNT
    bytes_per_s = birth_byte_count / 15
    result = run_program("commission", city_directory / "scenario.toml", "--out", pilot.deployment)
    assert result.returncode == 0, result.stderr
    with socket.socket() as listener, socket.create_connection((HOST, broker.port)) as upstream:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        listener.bind((HOST, 0))
        listener.listen()
        listener.settimeout(TIMEOUT_S)
        start_bridge(brokers=[f"mqtts://{HOST}:{listener.getsockname()[1]}"], keep_alive_s=6)
        with listener.accept()[0] as bridge:
            start_s, byte_count = time.monotonic(), 0
            while byte_count < birth_byte_count:
                is_due = byte_count <= bytes_per_s * (time.monotonic() - start_s)
                for source in select.select([upstream, bridge] if is_due else [upstream], [], [], 0.02)[0]:
                    data = source.recv(256)
                    assert data and "keep_alive_s" not in pilot.read_log("bridge"), pilot.read_log("bridge")
                    (upstream if source is bridge else bridge).sendall(data)
                    byte_count += len(data) if source is bridge else 0


def test_the_bridge_feeds_the_watchdog_without_a_broker(pilot, broker, start_bridge, monkeypatch):
    pilot.commission()
    broker.close()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(f"\0stormmesh-scada-{HOST}")
        manager.settimeout(TIMEOUT_S)
        monkeypatch.setenv("NOTIFY_SOCKET", f"@stormmesh-scada-{HOST}")
        start_bridge()
        wait_until(lambda: "Connection refused" in pilot.read_log("bridge"))
        for _ in range(2):
            assert manager.recv(100).split() == [b"READY=1", b"WATCHDOG=1"]


@pytest.mark.parametrize("keys, expected_text", [
    ({"brokers": []}, ":1: brokers is empty"),
    ({"brokers": f"mqtts://{HOST}"}, ":1: brokers must be a list"),
    ({"brokers": [f"mqtts://scada:secret@{HOST}"]}, ":1: brokers must each be mqtts://HOST[:PORT]"),
    ({"brokers": [f"mqtts://{HOST}:65536"]}, ":1: brokers has the port 65536"),
    ({"brokers": [f"mqtts://{HOST}", f"mqtt://{HOST}"]}, ":1: brokers mixes"),
    ({"brokers": [f"mqtt://{HOST}"]}, ":3: ca_file has no effect with mqtt://"),
    ({"group": "a/b"}, ":2: group must have at most 255 bytes, and none of + / #"),
    ({"group": None}, "group is missing"),
    ({"ca_file": "missing.pem"}, ":3: ca_file cannot be read"),
    ({"key_file": None}, "key_file is missing"),
    ({"username": None}, "username is missing"),
    ({"qos": 1}, ":8: qos is unknown"),
])
def test_a_bad_configuration_names_its_line_and_key(broker, keys, expected_text):
    result = run_program("scada", broker.directory, "--config", broker.write_bridge_config(**keys))
    assert result.returncode == 2 and expected_text in result.stderr and "secret" not in result.stderr
