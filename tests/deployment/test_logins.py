"""Accounts of a running deployment, through the API and the command line."""

import contextlib
import json
import os
import pty
import re
import shutil
import sqlite3
import subprocess
from pathlib import Path

import pytest
from login_client import (Client, add_accounts, create_certificate, format_basic_credentials, get_password,
                          run_command, start_proxy, start_watch)

from conftest import HOST, OWN_STORE, PROGRAM, TIMEOUT_S, Pilot, replace_text, run_program, wait_until

WAIT = ("--wait-s", TIMEOUT_S / 2)
REMOVAL_QUERY = ("SELECT removal.author, lockout.author FROM orders AS removal "
                 "JOIN orders AS lockout ON lockout.order_id = removal.target_id WHERE removal.action = 3")


def get_replica_path(pilot: Pilot) -> Path:
    deployment_id = pilot.read_config("historian")["program"]["deployment_id"]
    return Path(f"{pilot.get_config_path('historian')}.accounts-{deployment_id}")


def give_order(destination, action, name, *arguments, status=0):
    output = run_command(action, destination, "G_R2", "--by", name, *WAIT, *arguments, login=name,
                         status=status)
    assert status != 0 or f"by {name}: acknowledged" in output
    return output


def connect_as(url, name, authority_path=None):
    client = Client(url, authority_path)
    assert client.log_in(name) == 200
    return client


@pytest.mark.parametrize("uses_url", [True, False], ids=["url", "directory"])
def test_only_a_supervisor_ends_the_lockout_of_another(running_pilot, uses_url):
    pilot = running_pilot
    add_accounts(pilot.deployment, alice="operator", bob="operator", carol="supervisor", victor="viewer")
    with start_watch(pilot.deployment) as url:
        destination = url if uses_url else pilot.deployment
        order_id = int(re.search(r"\d+", give_order(destination, "lockout", "alice"))[0])
        for password in ((), (get_password("bob"),)):
            run_command("release", destination, "G_R2", "--by", "alice", lines=password, status=2)
        assert "is a viewer" in give_order(destination, "lockout", "victor", status=2)
        assert "'bob' has no" in give_order(destination, "release", "bob", status=2)
        assert "'bob' has no" in give_order(destination, "release", "bob", "--order", order_id, status=2)
        assert "only a supervisor" in give_order(destination, "release", "bob", "--owner", "ALICE", status=2)
        token = run_command("token", "add", pilot.deployment, "bob", "script").strip()
        assert "the login is 'bob'" in run_command("release", destination, "G_R2", "--by", "alice",
                                                   token=token,
                                                   status=2)
        bob = connect_as(url, "bob")
        release = {"asset": "G_R2", "action": "release", "order": order_id}
        for change, status in (({"author": "alice"}, 403), ({"owner": "alice"}, 403), ({}, 400),
                               ({"action": "remove"}, 400)):
            assert bob.send_request("/api/orders", release | change)[0] == status

        assert "by bob: acknowledged" in run_command("lockout", destination, "G_R2", *WAIT, token=token)
        wait_until(lambda: bob.list_lockout_authors() == ["alice", "bob"])
        give_order(destination, "release", "bob")
        run_command("account", "remove", pilot.deployment, "alice")
        wait_until(lambda: bob.list_lockout_authors() == ["alice"])
        give_order(destination, "release", "alice", status=2)
        give_order(destination, "release", "carol", "--owner", "alice")
        wait_until(lambda: bob.list_lockout_authors() == [])
        assert pilot.query(REMOVAL_QUERY) == [("carol", "alice")]
        give_order(destination, "override", "bob", "--setting", 0.5, "--for-s", 3600)


def test_lockouts_from_before_the_accounts_are_released_and_an_old_copy_releases_none(running_pilot,
                                                                                      tmp_path):
    pilot = running_pilot
    for name in ("Crew  7", "divers"):
        assert "acknowledged" in pilot.run_command("lockout", "G_R2", "--by", name, *WAIT)
    old_copy = shutil.copytree(pilot.deployment, tmp_path / "copy",
                               ignore=shutil.ignore_patterns("*.sqlite*"))
    with start_watch(pilot.deployment) as url:
        lockout = {"asset": "G_R2", "action": "lockout", "author": "anyone"}
        assert "no accounts yet" in Client(url, Authorization="Bearer x").send_request("/api/orders",
                                                                                       lockout)[1]
        assert Client(url).send_request("/api/state")[0] == 200
        add_accounts(pilot.deployment, **{"crew 7": "operator", "carol": "supervisor"})
        assert Client(url).send_request("/api/state")[0] == 401

        # As `watch` does every few seconds.
        wait_until(lambda: run_command("account", "list", pilot.deployment) and
                   get_replica_path(pilot).exists())
        assert "the order has no login" in give_order(old_copy, "release", "divers", status=2)
        give_order(old_copy, "lockout", "fitters")
        pilot.run_command("rotate-keys")
        assert "has not confirmed" in run_program("account", "list", old_copy).stderr
        assert not (old_copy / "accounts.json").exists()
        give_order(url, "release", "crew 7")
        give_order(url, "release", "carol", "--owner", "divers")
        carol = connect_as(url, "carol")
        wait_until(lambda: carol.list_lockout_authors() == ["fitters"])


def test_a_change_reaches_the_watch_of_another_machine_through_the_historian(running_pilot, tmp_path):
    pilot = running_pilot
    standby = shutil.copytree(pilot.deployment, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sqlite*"))
    # More than one datagram holds.
    for index in range(8):
        run_command("account", "add", pilot.deployment, f"viewer {index}", "--role", "viewer",
                    "--no-password",
                    "--proxy-user", f"{index}{'x' * 200}@example.org")
    add_accounts(pilot.deployment, alice="operator", bob="operator")
    with start_watch(pilot.deployment) as url, start_watch(standby) as standby_url:
        wait_until(lambda: (standby / "accounts.json").exists() and "bob" in run_command("account", "list",
                                                                                         standby))
        assert run_command("account", "list", standby) == run_command("account", "list", pilot.deployment)
        alice, bob = connect_as(standby_url, "alice"), connect_as(url, "bob")
        old_text = (standby / "accounts.json").read_text()

        # Each machine makes a change while they cannot exchange them.
        pilot.kill_program("historian")
        get_replica_path(pilot).unlink()
        run_command("account", "remove", pilot.deployment, "alice")
        run_command("account", "change", standby, "alice", "--role", "supervisor")
        run_command("account", "password", standby_url, "bob", login="bob", lines=("a password for two",))
        pilot.start_program("historian")
        for client in alice, bob:
            wait_until(lambda: client.send_request("/api/session")[0] == 401)
        assert bob.log_in("bob", "a password for two") == 200
        (standby / "accounts.json").write_text(old_text)
        assert alice.log_in("alice") == 401
    assert "by bob: acknowledged" in run_command("lockout", standby, "G_R2", "--by", "bob", *WAIT,
                                                 lines=("a password for two",))


def test_a_removal_while_the_historian_is_down_reaches_an_installed_watch(pilot, tmp_path):
    pilot.commission()
    installed_path = Path(shutil.copy(pilot.get_config_path("historian"), tmp_path))

    def start_historian():
        pilot.processes["historian"] = subprocess.Popen([f"{PROGRAM}-historian", "--config", installed_path])
    start_historian()
    add_accounts(pilot.deployment, alice="operator")
    change = ("account", "change", pilot.deployment, "alice", "--role", "viewer")
    wait_until(lambda: run_command(*change) and (pilot.deployment / "historian.location").exists())
    standby = shutil.copytree(pilot.deployment, tmp_path / "copy")
    with start_watch(standby) as url:
        alice = connect_as(url, "alice")
        pilot.kill_program("historian")
        run_command("account", "remove", pilot.deployment, "alice")
        start_historian()
        wait_until(lambda: alice.send_request("/api/session")[0] == 401)


def test_a_name_is_reused_only_once_its_lockouts_have_ended(running_pilot):
    pilot = running_pilot
    add_accounts(pilot.deployment, alice="operator", carol="supervisor")
    give_order(pilot.deployment, "lockout", "alice")
    run_command("account", "remove", pilot.deployment, "alice")
    addition = ("account", "add", pilot.deployment, "ALICE", "--role", "operator", "--no-password")
    assert "has lockouts on G_R2" in run_command(*addition, status=2)
    machine = shutil.copytree(pilot.deployment, pilot.path / "copy",
                              ignore=shutil.ignore_patterns("*.sqlite*", "*.tmp*"))
    assert "only a store shows" in run_command(*addition[:2], machine, *addition[3:], status=2)
    give_order(pilot.deployment, "release", "carol", "--owner", "alice")
    wait_until(lambda: run_program(*addition).returncode == 0)


def test_accounts_work_through_the_second_historian_when_the_first_is_dead(pilot, tmp_path):
    replace_text(pilot.path / "field.toml", r"^\[historian\]",
                 f'[historian_2]\naddress = "{HOST}:7399"\n\n[historian]')
    pilot.commission()
    standby = shutil.copytree(pilot.deployment, tmp_path / "copy")
    pilot.processes["historian-2"] = subprocess.Popen([f"{PROGRAM}-historian", "--config",
                                                       standby / "historian-2.toml"])
    pilot.start_everything()
    add_accounts(pilot.deployment, alice="operator", carol="supervisor")
    with start_watch(pilot.deployment), start_watch(standby) as url:
        alice = Client(url)
        wait_until(lambda: "carol" in run_command("account", "list", standby))
        assert alice.log_in("alice") == 200
        give_order(url, "lockout", "alice")
        wait_until(lambda: alice.list_lockout_authors() == ["alice"])
        pilot.kill_program("historian")
        run_command("account", "remove", pilot.deployment, "alice")
        wait_until(lambda: alice.send_request("/api/session")[0] == 401)
        give_order(url, "release", "carol", "--owner", "alice")
        carol = connect_as(url, "carol")
        wait_until(lambda: carol.list_lockout_authors() == [])


def test_a_lockout_needs_neither_the_accounts_file_nor_the_first_watch(running_pilot):
    pilot = running_pilot
    add_accounts(pilot.deployment, alice="operator")
    accounts_path = pilot.deployment / "accounts.json"
    with start_watch(pilot.deployment) as dead_url:
        wait_until(get_replica_path(pilot).exists)
    accounts_path.write_text("{")
    with start_watch(pilot.deployment) as url:
        wait_until(lambda: Client(url).send_request("/api/state")[0] == 401)
        give_order(f"{dead_url},{url}", "lockout", "alice")
    assert "nothing was sent" in give_order(url, "lockout", "alice", status=1)
    assert "accounts.json" in run_command("account", "remove", pilot.deployment, "alice", status=2)

    pilot.kill_program("historian")
    get_replica_path(pilot).write_text("{")
    pilot.start_program("historian")
    with start_watch(pilot.deployment) as url:
        assert Client(url).send_request("/api/state")[0] == 503
    assert "by crew: acknowledged" in run_command("lockout", pilot.deployment, "G_R2", "--by", "crew", *WAIT)
    assert "only a lockout" in give_order(pilot.deployment, "release", "alice", status=2)
    assert accounts_path.read_text() == "{"


def lose_historian_disk(pilot):
    """Leaves `root.key` and the TOML files."""
    pilot.kill_program("historian")
    for pattern in ("accounts.json*", "historian.toml.*", "historian.sqlite*"):
        for path in pilot.deployment.glob(pattern):
            path.unlink()


def test_a_backup_restores_the_accounts_after_the_loss_of_the_only_historians_disk(running_pilot):
    pilot = running_pilot
    record_path, backup_path = pilot.deployment / "deployment.toml", pilot.path / "backup.sqlite"
    record_without_logins = record_path.read_text()
    add_accounts(pilot.deployment, alice="operator", bob="operator")
    run_command("account", "remove", pilot.deployment, "bob")
    pilot.run_command("backup", backup_path)
    # A backup from a directory that has lost the accounts keeps those of the file that it replaces.
    pilot.kill_program("historian")
    for path in (pilot.deployment / "accounts.json", get_replica_path(pilot)):
        path.unlink(missing_ok=True)
    pilot.start_program("historian")
    pilot.run_command("backup", backup_path)
    assert b"$argon2id$" not in backup_path.read_bytes()

    lose_historian_disk(pilot)
    record_path.write_text(record_without_logins)
    assert "not the historian's" not in pilot.run_command("restore", backup_path, *OWN_STORE)
    assert pilot.query("SELECT name FROM sqlite_schema WHERE name LIKE '%account%'") == []
    pilot.start_program("historian")
    with start_watch(pilot.deployment) as url:
        assert Client(url).send_request("/api/state")[0] == 401
        assert Client(url).log_in("bob") == 401
        give_order(url, "lockout", "alice")

    lose_historian_disk(pilot)
    record_path.write_text(record_without_logins)
    with contextlib.closing(sqlite3.connect(backup_path)) as backup, backup:
        backup.execute("UPDATE backup_accounts SET nonce = zeroblob(24)")
    assert "is damaged" in pilot.run_command("restore", backup_path, *OWN_STORE, expected_status=2)
    pilot.run_command("restore", backup_path, *OWN_STORE, "--skip-damaged")
    with start_watch(pilot.deployment) as url:
        assert Client(url).send_request("/api/state")[0] == 503


def test_the_loss_of_every_copy_of_the_accounts_does_not_turn_logins_off(running_pilot, tmp_path):
    pilot = running_pilot
    copy_without_logins = shutil.copytree(pilot.deployment, tmp_path / "copy",
                                          ignore=shutil.ignore_patterns("*.sqlite*"))
    add_accounts(pilot.deployment, alice="operator")
    pilot.apply_scenario()
    lose_historian_disk(pilot)
    pilot.start_program("historian")
    certificate_path, key_path = create_certificate(tmp_path)
    with start_watch(copy_without_logins, "--tls-cert", certificate_path, "--tls-key", key_path) as url:
        assert Client(url, certificate_path).send_request("/api/state")[0] == 401
    with start_watch(pilot.deployment) as url:
        assert Client(url).send_request("/api/state")[0] == 503
        assert "requires logins" in run_command("account", "list", pilot.deployment, status=2)
        assert "acknowledged" in run_command("lockout", pilot.deployment, "G_R2", "--by", "crew", *WAIT)
        assert "only a lockout" in give_order(pilot.deployment, "release", "crew", status=2)
        add_accounts(pilot.deployment, crew="operator")
        give_order(url, "release", "crew")


def test_a_copy_from_before_the_first_account_requires_logins_without_a_historian(pilot, tmp_path):
    pilot.commission()
    old_copy = shutil.copytree(pilot.deployment, tmp_path / "copy")
    add_accounts(pilot.deployment, alice="operator")
    with start_watch(old_copy) as url:
        for path in ("/", "/api/state", "/metrics"):
            status, text = Client(url).send_request(path)
            assert status == 503 and "no historian" in text
        pilot.start_program("historian")
        wait_until(lambda: "alice" in run_command("account", "list", pilot.deployment) and
                   Client(url).send_request("/api/state")[0] == 401)


def test_a_watch_without_accounts_shows_that_its_historian_has_stopped(pilot):
    pilot.commission()
    pilot.start_program("historian")
    with start_watch(pilot.deployment) as url:
        wait_until(lambda: Client(url).send_request("/api/state")[0] == 200)
        pilot.kill_program("historian")
        wait_until(lambda: json.loads(Client(url).send_request("/api/state")[1])["phase"] == "stalled")


def test_the_proxy_of_the_guide_makes_each_user_the_author_of_their_own_orders(running_pilot, tmp_path):
    pilot = running_pilot
    run_command("account", "add", pilot.deployment, "operator1", "--role", "operator", "--no-password")
    run_command("account", "add", pilot.deployment, "operator2", "--role", "operator", "--no-password",
                "--proxy-user", "two@example.org")
    proxy_key = "ab" * 32
    (tmp_path / "proxy.key.txt").write_text(proxy_key + "\r\n")
    with start_watch(pilot.deployment, "--proxy-key-file", tmp_path / "proxy.key.txt") as watch_url, \
            start_proxy(tmp_path, watch_url, proxy_key,
                        ["operator1", "operator2", "two@example.org", "guest"]) as (url, certificate_path):
        def sign_on(user):
            return Client(url, certificate_path, Origin=url.rstrip("/"),
                          Authorization=format_basic_credentials(user, f"sign-on of {user}"))

        output = run_command("lockout", url, "G_R2", "--by", "two@example.org", "--ca-file", certificate_path,
                             *WAIT, lines=("sign-on of two@example.org",))
        assert "by operator2: acknowledged" in output
        first = sign_on("operator1")
        lockout = {"asset": "G_R2", "action": "lockout"}
        assert first.send_request("/api/orders", lockout | {"author": "operator2"})[0] == 403
        assert first.send_request("/api/orders", lockout, Origin="https://other.example")[0] == 403
        assert first.send_request("/api/orders", lockout, **{"Content-Type": "text/plain"})[0] == 415
        status, text = first.send_request("/api/orders", lockout, **{"X-Forwarded-User": "two@example.org"})
        assert status == 200 and json.loads(text)["author"] == "operator1"
        wait_until(lambda: first.list_lockout_authors() == ["operator1", "operator2"])

        for user in ("guest", "operator2"):
            assert sign_on(user).send_request("/")[0] == 403
        assert Client(url, certificate_path).send_request("/api/state")[0] == 401
        beside_proxy = Client(watch_url, **{"X-Forwarded-User": "operator1"})
        assert beside_proxy.send_request("/api/state")[0] == 401
        assert beside_proxy.send_request("/api/state", **{"X-Proxy-Key": "cd" * 32})[0] == 403


def test_tls_verifies_the_server_and_follows_a_renewed_certificate(running_pilot, tmp_path):
    pilot = running_pilot
    add_accounts(pilot.deployment, alice="operator")
    certificate_path, key_path = create_certificate(tmp_path)
    other_certificate_path, other_key_path = create_certificate(tmp_path, "other", "127.0.0.2")
    assert "cannot use the certificate" in run_command("watch", pilot.deployment, "--port", 0, "--tls-cert",
                                                       certificate_path, "--tls-key", other_key_path,
                                                       status=2)
    assert "needs --tls-cert" in run_command("watch", pilot.deployment, "--bind", "0.0.0.0", status=2)
    with start_watch(pilot.deployment, "--tls-cert", certificate_path, "--tls-key", key_path) as url:
        assert "not trusted" in give_order(url, "lockout", "alice", status=1)
        give_order(url, "lockout", "alice", "--ca-file", certificate_path)
        client = connect_as(url, "alice", certificate_path)
        attributes = {header.split("; ", 3)[3] for header in client.cookie_headers}
        assert attributes == {"HttpOnly; SameSite=Lax; Secure"}
        with contextlib.suppress(ConnectionError):
            assert Client(url.replace("https", "http")).send_request("/api/state")[0] != 200

        # Between the two files of a renewal, the old pair stays.
        client.authority_path = shutil.copy(certificate_path, tmp_path / "old.crt")
        shutil.copy(other_certificate_path, certificate_path)
        assert client.send_request("/api/state")[0] == 200
        shutil.copy(other_key_path, key_path)
        assert "IP address mismatch" in give_order(url, "release", "alice", "--ca-file", certificate_path,
                                                   status=1)
        create_certificate(tmp_path)
        give_order(url, "release", "alice", "--ca-file", certificate_path)


def test_accounts_and_tokens_are_added_listed_changed_and_removed(pilot):
    pilot.commission()
    directory = pilot.deployment
    run_command("account", "add", directory, "Jörg", "--role", "Operator", lines=("\ufeffa long password\r",))
    run_command("account", "add", directory, "=scraper", "--role", "viewer", "--no-password")
    token = run_command("token", "add", directory, "=scraper", "metrics", "--days", 30).strip()
    for name, password, message in (("JÖRG", "a long password", "exists already"),
                                    ("a", "short", "at least 12"),
                                    ("a", "", "is missing")):
        assert message in run_command("account", "add", directory, name, "--role", "viewer",
                                      lines=(password,),
                                      status=2)
    assert "no deployment" in run_command("account", "list", directory / "sites", status=2)
    assert run_command("account", "list", directory).splitlines()[1:] == ["\"'=scraper\",viewer,false,,1",
                                                                          "Jörg,operator,true,,0"]
    assert re.search(r",metrics,20\d\d-.*Z$", run_command("token", "list", directory))
    text = (directory / "accounts.json").read_text()
    assert "$argon2id$" in text and "a long password" not in text and token not in text
    assert (directory / "accounts.json").stat().st_mode & 0o077 == 0

    with start_watch(directory) as url:
        scraper, user = Client(url, Authorization=f"Bearer {token}"), Client(url)
        assert "stormmesh_historian_readable" in scraper.send_request("/metrics")[1]
        assert user.log_in("jörg", "a long password") == 200
        run_command("account", "change", directory, "Jörg", "--role", "viewer")
        assert json.loads(user.send_request("/api/session")[1])["role"] == "viewer"
        run_command("account", "change", directory, "Jörg", "--password", login="Jörg")
        assert user.send_request("/api/session")[0] == 401 and user.log_in("Jörg") == 200
        run_command("token", "remove", directory, "=scraper", "metrics")
        assert scraper.send_request("/metrics")[0] == 401
    with start_watch(directory, "--session-s", 1) as url:
        user = connect_as(url, "Jörg")
        wait_until(lambda: user.send_request("/api/session")[0] == 401)


@pytest.mark.parametrize("repetition, status", [(b"a long password", 0), (b"a typing error", 2)])
def test_a_terminal_is_asked_twice_for_a_password_and_does_not_show_it(pilot, repetition, status):
    pilot.commission()
    master, slave = pty.openpty()
    command = [PROGRAM, "account", "add", pilot.deployment, "alice", "--role", "viewer"]
    with subprocess.Popen(command, stdin=slave, stderr=slave, start_new_session=True) as process:
        transcript = b""
        for prompt, answer in ((b"of 'alice': ", b"a long password"), (b"again: ", repetition)):
            while prompt not in transcript:
                transcript += os.read(master, 1000)
            os.write(master, answer + b"\n")
    os.close(master)
    os.close(slave)
    assert process.returncode == status and b"a long password" not in transcript
    assert (pilot.deployment / "accounts.json").exists() == (status == 0)


def test_a_new_deployment_takes_no_accounts_from_its_historians_earlier_one(pilot: Pilot) -> None:
    def list_confirmed_accounts() -> str:
        result = run_program("account", "list", pilot.deployment)
        return "" if "has not confirmed" in result.stderr else str(result.stdout)

    pilot.commission()
    pilot.start_program("historian")
    add_accounts(pilot.deployment, trainee="supervisor")
    wait_until(list_confirmed_accounts)
    pilot.kill_program("historian")
    [old_copy] = pilot.deployment.glob("historian.toml.accounts*")
    old_text = old_copy.read_text()
    shutil.rmtree(pilot.deployment)
    pilot.commission()
    old_copy.write_text(old_text)
    pilot.start_program("historian")
    assert "trainee" not in wait_until(list_confirmed_accounts)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_a_removal_on_another_machine_during_an_outage_reaches_the_historian(pilot, tmp_path):
    pilot.commission()
    add_accounts(pilot.deployment, alice="operator")
    other_machine = shutil.copytree(pilot.deployment, tmp_path / "copy")
    run_command("account", "remove", other_machine, "alice")
    pilot.start_program("historian")
    wait_until(lambda: run_command("account", "list", pilot.deployment) and get_replica_path(pilot).exists())
    if "alice" in run_command("account", "list", pilot.deployment):
        pytest.fail("the removed account is still valid")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="README.md, Known issues")
def test_a_restore_revives_no_removed_account(running_pilot):
    pilot = running_pilot
    add_accounts(pilot.deployment, alice="operator", bob="operator")
    pilot.run_command("backup", pilot.path / "backup.sqlite")
    run_command("account", "remove", pilot.deployment, "bob")
    lose_historian_disk(pilot)
    pilot.run_command("restore", pilot.path / "backup.sqlite", *OWN_STORE)
    accounts = run_command("account", "list", pilot.deployment)
    assert "alice" in accounts
    if "bob" in accounts:
        pytest.fail("the removed account is valid again")
