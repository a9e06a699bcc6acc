"""A `watch` that runs from a copy of the deployment, as in docs/install.md."""

import re
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from deployment.conftest import HOST, TIMEOUT_S, Pilot, pilot, replace_text, wait_until  # noqa: E402, F401
from login_client import Client, run_command, start_watch  # noqa: E402
from peers.test_several_historians import add_historian, start_historian, wait_until_caught_up  # noqa: E402


def commission_with_tokens(rig: Pilot, *names: str) -> list[str]:
    replace_text(rig.path / "field.toml", r'"historian\.sqlite"', f'"{rig.deployment}/historian.sqlite"')
    rig.commission()
    rig.start_everything()
    for name in names:
        run_command("account", "add", rig.deployment, name, "--role", "operator", "--no-password")
    return [run_command("token", "add", rig.deployment, name, "laptop").strip() for name in names]


def copy_deployment(rig: Pilot, name: str) -> Path:
    return Path(shutil.copytree(rig.deployment, rig.path / name, dirs_exist_ok=True,
                                ignore=shutil.ignore_patterns("root.key", "*.sqlite*", "*.tmp*")))


def send_lockout(destination: object, asset: str, token: str) -> str:
    return run_command("lockout", destination, asset, "--wait-s", TIMEOUT_S / 2, token=token)


def read_status(url: str, token: str) -> tuple[int, str]:
    return Client(url, Authorization=f"Bearer {token}").send_request("/api/state")


def test_a_running_watch_follows_a_rotation_and_another_copy_is_shut_out(pilot: Pilot) -> None:  # noqa: F811
    crew_token, leaver_token = commission_with_tokens(pilot, "crew", "leaver")
    installed_copy, withdrawn_copy = (copy_deployment(pilot, name) for name in ("installed", "withdrawn"))
    with start_watch(installed_copy) as url, ThreadPoolExecutor() as executor:
        # This order waits throughout the rotation.
        pilot.stop_plc("N7")
        waiting_order = executor.submit(send_lockout, url, "G_N7", crew_token)
        wait_until(lambda: pilot.query("SELECT 1 FROM orders"))
        pilot.run_command("rotate-keys")
        assert "acknowledged" in send_lockout(url, "G_R2", crew_token)
        pilot.start_plc("N7")
        assert "acknowledged" in waiting_order.result()
        assert read_status(url, leaver_token)[0] == 200
        run_command("account", "remove", pilot.deployment, "leaver")
        wait_until(lambda: read_status(url, leaver_token)[0] == 401)
    assert "did not answer" in run_command("lockout", withdrawn_copy, "G_N3", token=leaver_token, status=1)
    assert not pilot.plcs["N3"].gates[0].is_locked_out


def test_a_watch_that_missed_two_rotations_reaches_both_historians(pilot: Pilot) -> None:  # noqa: F811
    add_historian(pilot.path / "field.toml")
    [token] = commission_with_tokens(pilot, "crew")
    start_historian(pilot, "historian-2")
    wait_until_caught_up(pilot, "historian-2")
    installed_copy = copy_deployment(pilot, "installed")
    for _ in range(2):
        pilot.run_command("rotate-keys")
    pilot.kill_program("historian-2")
    with start_watch(installed_copy) as url:
        assert "acknowledged" in send_lockout(url, "G_R2", token)
    # Only the file of the dead historian is on this machine.
    assert (installed_copy / "historian.location").read_text() == str(pilot.deployment / "historian.toml")
    pilot.kill_program("historian")
    start_historian(pilot, "historian-2")
    wait_until_caught_up(pilot, "historian-2")
    assert "acknowledged" in send_lockout(installed_copy, "G_N3", token)


def test_a_watch_that_is_cut_off_from_a_running_historian_shows_nothing(pilot: Pilot) -> None:  # noqa: F811
    [token] = commission_with_tokens(pilot, "crew")
    installed_copy = copy_deployment(pilot, "installed")
    address = pilot.read_config("historian")["program"]["address"]
    replace_text(installed_copy / "historian.toml", re.escape(address), f"{HOST}:7398")
    with start_watch(installed_copy) as url:
        assert read_status(url, token)[0] == 200
        wait_until(lambda: read_status(url, token)[0] == 503)
        assert "cannot reach it" in read_status(url, token)[1]
        shutil.copy(pilot.get_config_path("historian"), installed_copy)
        wait_until(lambda: read_status(url, token)[0] == 200)


def test_an_unconfirmed_watch_takes_a_lockout_and_passes_on_a_release(pilot: Pilot) -> None:  # noqa: F811
    [token] = commission_with_tokens(pilot, "crew")
    isolated_copy, connected_copy = (copy_deployment(pilot, name) for name in ("isolated", "connected"))
    address = pilot.read_config("historian")["program"]["address"]
    replace_text(isolated_copy / "historian.toml", re.escape(address), f"{HOST}:7398")
    with start_watch(isolated_copy) as isolated_url, start_watch(connected_copy) as connected_url:
        wait_until(lambda: read_status(isolated_url, token)[0] == 503)
        assert "did not answer" in run_command("lockout", isolated_url, "G_R2", "--wait-s", 1, token=token,
                                               status=1)
        assert "acknowledged" in send_lockout(connected_url, "G_R2", token)
        assert "only lockouts" in run_command("release", isolated_url, "G_R2", token=token, status=1)
        assert "acknowledged" in run_command("release", f"{isolated_url},{connected_url}", "G_R2",
                                             "--wait-s", TIMEOUT_S / 2, token=token)


def test_a_list_of_urls_does_not_wait_at_a_watch_that_is_cut_off(pilot: Pilot) -> None:  # noqa: F811
    [token] = commission_with_tokens(pilot, "crew")
    isolated_copy, connected_copy = (copy_deployment(pilot, name) for name in ("isolated", "connected"))
    address = pilot.read_config("historian")["program"]["address"]
    replace_text(isolated_copy / "historian.toml", re.escape(address), f"{HOST}:7398")
    with start_watch(isolated_copy) as isolated_url, start_watch(connected_copy) as connected_url:
        wait_until(lambda: read_status(isolated_url, token)[0] == 503)
        assert "acknowledged" in run_command("lockout", f"{isolated_url},{connected_url}", "G_R2",
                                             "--wait-s", 86_400, token=token)


def test_a_watch_that_cannot_save_the_location_follows_keys_and_accounts(pilot: Pilot) -> None:  # noqa: F811
    crew_token, leaver_token = commission_with_tokens(pilot, "crew", "leaver")
    installed_copy = copy_deployment(pilot, "installed")
    # File modes would not stop root.
    (installed_copy / "historian.location").mkdir()
    pilot.run_command("rotate-keys")
    with start_watch(installed_copy) as url:
        run_command("account", "remove", pilot.deployment, "leaver")
        wait_until(lambda: read_status(url, leaver_token)[0] == 401)
        assert "acknowledged" in send_lockout(url, "G_R2", crew_token)
        (installed_copy / "historian.location").rmdir()
        wait_until((installed_copy / "historian.location").is_file)


def test_a_watch_without_a_historians_file_says_that_its_copy_is_old(pilot: Pilot) -> None:  # noqa: F811
    [token] = commission_with_tokens(pilot, "crew")
    installed_copy = copy_deployment(pilot, "installed")
    pilot.run_command("rotate-keys")
    config_path = pilot.get_config_path("historian")
    hidden_path = config_path.rename(pilot.path / "historian.toml")
    with start_watch(installed_copy) as url:
        wait_until(lambda: read_status(url, token)[0] == 503)
        assert "Replace its copy" in read_status(url, token)[1]
        shutil.copy(hidden_path, installed_copy)
        wait_until(lambda: read_status(url, token)[0] == 200)
        assert "acknowledged" in send_lockout(url, "G_R2", token)


def test_a_watch_without_accounts_shows_nothing_once_it_is_cut_off(pilot: Pilot) -> None:  # noqa: F811
    commission_with_tokens(pilot)
    installed_copy = copy_deployment(pilot, "installed")
    address = pilot.read_config("historian")["program"]["address"]
    with start_watch(installed_copy) as url:
        wait_until(lambda: read_status(url, "")[0] == 200)
        replace_text(installed_copy / "historian.toml", re.escape(address), f"{HOST}:7398")
        wait_until(lambda: read_status(url, "")[0] == 503)
        assert "cannot reach it" in read_status(url, "")[1]


def test_a_list_of_urls_passes_a_watch_that_has_missed_the_account(pilot: Pilot) -> None:  # noqa: F811
    commission_with_tokens(pilot, "first")
    isolated_copy = copy_deployment(pilot, "isolated")
    address = pilot.read_config("historian")["program"]["address"]
    replace_text(isolated_copy / "historian.toml", re.escape(address), f"{HOST}:7398")
    # Without a store, this `watch` cannot tell that it is cut off.
    replace_text(isolated_copy / "historian.toml", r'/historian\.sqlite"', '/absent.sqlite"')
    run_command("account", "add", pilot.deployment, "crew", "--role", "operator", "--no-password")
    token = run_command("token", "add", pilot.deployment, "crew", "laptop").strip()
    with start_watch(isolated_copy) as isolated_url, start_watch(pilot.deployment) as connected_url:
        assert "acknowledged" in send_lockout(f"{isolated_url},{connected_url}", "G_R2", token)
        for urls in (f"{isolated_url},{connected_url}", f"{isolated_url},http://{HOST}:7398"):
            assert "token" in run_command("lockout", urls, "G_R6", token="wrong", status=2)
    assert pilot.query("SELECT count(*) FROM orders") == [(1,)]
