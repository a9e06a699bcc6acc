"""Operators' orders on a running cluster."""

from conftest import SECRET, assert_promises_kept, read_csv, run_program


def test_lockout_in_a_partition_is_pending_then_arrives_and_holds_across_a_power_loss(workspace):
    site, asset = next(iter(workspace.actuator_sites.items()))
    workspace.add_table("fault", kind="partition", start_s=0, duration_s=2400, sites=[site])
    workspace.add_table("fault", kind="power_loss", start_s=3600, duration_s=300, sites=[site])
    launcher = workspace.launch("--trace", secret=SECRET, duration_h=1.5)
    launcher.wait_for_time(0)

    lockout = ["lockout", launcher.directory, asset, "--by", "crew 7", "--wait-s", 0.2]
    for secret in (None, "00" * 32):
        refused = run_program(*lockout, secret=secret)
        assert refused.returncode == 2 and "order refused" in refused.stderr
    assert run_program(*lockout, secret=SECRET).stdout.endswith("pending\n")

    launcher.wait_for_exit()
    assert_promises_kept(launcher.read_summary())
    [(order_ms,)] = launcher.query("SELECT MIN(time_ms) FROM records WHERE kind = 'order'")
    assert 2400_000 <= order_ms < 3600_000
    assert launcher.query(f"SELECT MAX(epoch) FROM records WHERE site = '{site}'") == [(2,)]
    assert not [row for row in read_csv(launcher.directory / "trace/actuations.csv")
                if row["asset"] == asset and int(row["time_ms"]) > order_ms + 20_000]
    assert "no running cluster" in run_program(*lockout, secret=SECRET).stderr


def test_override_and_release_are_acknowledged_with_the_generated_secret(workspace):
    asset, scheduled_asset = list(workspace.actuator_sites.values())[:2]
    workspace.add_table("operator", action="lockout", time_s=300, asset=scheduled_asset, by="schedule")
    launcher = workspace.launch(duration_h=1.5)
    launcher.wait_for_time(0)

    def send_order(action, name, *arguments):
        return run_program(action, launcher.directory, name, "--by", "operator", "--wait-s", 300, *arguments)

    override = send_order("override", asset.lower(), "--setting", 1, "--for-s", 3000)
    assert override.stdout.endswith("acknowledged\n")
    assert send_order("release", asset).stdout.endswith("acknowledged\n")
    unknown = send_order("lockout", "no such gate")
    assert unknown.returncode == 2 and "no such gate" in unknown.stderr
    assert send_order("override", asset, "--setting", 1, "--for-s", -5).returncode == 2

    launcher.wait_for_exit()
    assert_promises_kept(launcher.read_summary())
    order_counts = launcher.query("SELECT asset, COUNT(*) FROM records WHERE kind = 'order' GROUP BY asset")
    assert dict(order_counts) == {asset: 2, scheduled_asset: 1}
