"""The second historian withdraws an override that the first still sends, during an outage of the site's PLC.

Both historians are healthy. Two PLCs stop answering, each of their gates gets an override of a day, and the
PLCs return 15 minutes later. --control has one historian.
"""

from shared_harnesses import load_harness

harness = load_harness("crews")

ASSETS = ("G_N3", "G_N7")


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(20, historian_count=1 if is_control else 2) as deployment:
        plcs = [deployment.plcs[deployment.assets[asset][0]] for asset in ASSETS]
        for plc in plcs:
            plc.is_online = False
        deployment.sleep_seconds(60)
        order_ids = [deployment.require_order("override", asset, "alice", "--setting", 0.3, "--for-s", 86400,
                                              state="pending", wait_s=10).order_id for asset in ASSETS]

        def list_states() -> list[list[str]]:
            return [[(deployment.find_listed_order(index, order_id) or {}).get("state", "")
                     for order_id in order_ids] for index in range(len(deployment.watches))]

        violations = []
        for _ in range(6):
            deployment.sleep_seconds(150)
            deployment.log_line(f"states by watch: {list_states()}, alarms "
                                f"{[alarm['alarm'] for alarm in deployment.read_state(0)['alarms']]}")
        if any(state != "pending" for states in list_states() for state in states):
            violations.append(f"the overrides that are still sent are listed as {list_states()}")
        for plc in plcs:
            plc.is_online = True
        deployment.sleep_seconds(400)
        deployment.log_line(f"states by watch: {list_states()}")
        for asset, order_id in zip(ASSETS, order_ids):
            if deployment.read_plc(asset)["override"] != order_id:
                violations.append(f"the override of {asset} is not in force, although no order followed it: "
                                  f"{deployment.find_listed_order(0, order_id)}")
        return violations


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
