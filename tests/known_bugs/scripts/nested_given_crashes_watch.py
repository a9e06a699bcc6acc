"""A release whose `given` is a deeply nested JSON array ends `watch` with SIGSEGV.

The request has an operator's token, and is within the limit on a body. --control nests 10 levels.
"""

import http.client

import clients_harness as harness


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(10, historian_count=1) as deployment:
        depth, watch = 10 if is_control else 200_000, deployment.watches[0]
        body = '{"action": "release", "asset": "G_R2", "given": ' + "[" * depth + "]" * depth + "}"
        connection = http.client.HTTPConnection("127.0.0.1", watch.port, 20)
        try:
            connection.request("POST", "/api/orders", body,
                               {"Authorization": f"Bearer {deployment.tokens['alice']}"})
            deployment.log_line(f"status {connection.getresponse().status}")
        except (OSError, http.client.HTTPException) as error:
            deployment.log_line(repr(error))
        exit_status = deployment.wait_until(watch.process.poll, 30)
        return [f"watch ended with status {exit_status}"] if exit_status else []


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
