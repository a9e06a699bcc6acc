"""Logins on the dashboard's page."""

import pytest
from browser import PHONE_SIZE
from conftest import GATE_NAME, SITE_NAME, append_table
from dashboard import review_order, start_cluster
from login_client import add_accounts, get_password, run_command, start_watch


def wait_for_page(page, selector):
    """Waits for the end of a reload."""
    page.wait_until(lambda: page.list_texts(selector))
    page.wait_until_ready()


def submit_login(page, name, password):
    wait_for_page(page, "#login")
    page.fill_field("[name=name]", name)
    page.fill_field("[name=password]", password)
    page.find("#login button").click()


def log_in(page, name, password=None):
    submit_login(page, name, password or get_password(name))
    wait_for_page(page, "#session")


def press_menu_button(page, index):
    page.find("#session summary").click()
    page.find(f"#session button:nth-of-type({index + 1})").click()


def switch_login(page, name):
    press_menu_button(page, 1)
    log_in(page, name)


def confirm_as_login(page):
    """Returns the dialog's error, or an empty string once it has closed."""
    assert not page.find("[name=author]").is_displayed() and not page.find("[name=key]").is_displayed()
    page.find("dialog [type=submit]").click()
    page.wait_until(lambda: not page.list_texts("dialog [type=submit]:disabled"))
    return page.read_text("dialog[open] .error")


def test_orders_and_alarm_actions_carry_the_name_of_the_login(page, city_copy):
    append_table(city_copy / "scenario.toml", "fault", kind="clock_jump", start_s=60, duration_s=36_000,
                 value=3600, sites=[SITE_NAME])
    with start_cluster(city_copy, "--speed", 60) as launcher:
        add_accounts(launcher.directory, bob="operator", carol="supervisor", victor="viewer",
                     **{"<b>alice</b>": "operator"})
        with start_watch(launcher.directory) as url:
            page.open(url)
            log_in(page, "<b>alice</b>")
            page.search_asset(GATE_NAME)
            review_order(page, "lockout")
            assert "under your name, <b>alice</b>" in page.read_text("dialog")
            assert confirm_as_login(page) == ""
            page.wait_for_text("#active-orders", "lockout by <b>alice</b> in force")

            # The selection outlasts each login.
            switch_login(page, "victor")
            page.wait_for_text("#order-form", "victor, a viewer")
            assert page.list_texts("#order-form button") == []

            switch_login(page, "bob")
            page.wait_for_text("#active-orders", "in force")
            assert page.list_texts("[name=action] option") == ["override", "lockout", "release"]
            review_order(page, "release")
            assert "ask a supervisor" in confirm_as_login(page)
            page.find("dialog .secondary").click()

            switch_login(page, "carol")
            page.wait_for_text("#active-orders", "in force")
            review_order(page, "remove")
            assert confirm_as_login(page) == ""
            page.wait_for_text("#orders", "removal of <b>alice</b>'s lockout")
            page.wait_for_text("#orders", "removed by carol")

            page.wait_until(lambda: page.list_texts(".alarm-actions button"))
            page.press_button(".alarm-actions button")
            assert confirm_as_login(page) == ""
            authors = page.wait_until(lambda: launcher.query("SELECT DISTINCT author FROM alarm_actions"))
            assert authors == [("carol",)]


@pytest.fixture
def run_directory(city_directory, tmp_path):
    run_command("run", city_directory / "scenario.toml", "--out", tmp_path / "run", "--duration-h", 0.1)
    add_accounts(tmp_path / "run", alice="operator")
    return tmp_path / "run"


def test_a_phone_logs_in_changes_its_password_and_loses_its_session_with_the_account(page, run_directory):
    with start_watch(run_directory) as url:
        page.open(url, PHONE_SIZE)
        assert page.read_text("#data") == "{}" and not page.has_horizontal_overflow()
        submit_login(page, "alice", "not the password")
        page.wait_for_text("#login .error", "the name or the password is wrong")
        log_in(page, "ALICE", get_password("alice"))
        assert page.read_text("#session summary") == "alice · operator"
        assert page.run_script("return document.cookie") == ""

        press_menu_button(page, 0)
        assert not page.has_horizontal_overflow()
        page.assert_usable_by_touch()
        new_password = "correct hørse battery"
        for passwords, message in (((get_password("alice"), new_password, "a typing error"), "differ"),
                                   ((get_password("alice"), "short", "short"), "at least 12"),
                                   (("not the password", new_password, new_password), "password is wrong"),
                                   ((get_password("alice"), new_password, new_password), "")):
            for field, password in zip(("password", "new-password", "repeated-password"), passwords):
                page.fill_field(f"[name={field}]", password)
            error = confirm_as_login(page)
            assert message in error and bool(error) == bool(message)
        page.reload()
        press_menu_button(page, 1)
        log_in(page, "alice", new_password)

        run_command("account", "remove", run_directory, "alice")
        wait_for_page(page, "#login")
