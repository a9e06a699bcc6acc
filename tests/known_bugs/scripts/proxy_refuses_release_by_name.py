"""Behind a proxy that balances two `watch` processes, every release by name is refused with exit status 2.

nginx has an `upstream` with both, as docs/several-historians.md suggests. --control marks the second
as `backup`.
"""

import signal

import clients_harness as harness

PROXY_PORT = 20020


def run_scenario(is_control: bool) -> list[str]:
    with harness.run_deployment(10) as deployment:
        config_path = deployment.root / "nginx.conf"
        first_port, second_port = (watch.port for watch in deployment.watches)
        config_path.write_text(
            f"daemon off; master_process off; pid {deployment.root}/nginx.pid; error_log stderr;\n"
            f"events {{}} http {{ access_log off; upstream watches {{ server 127.0.0.1:{first_port};\n"
            f"server 127.0.0.1:{second_port} {'backup' if is_control else ''}; }}\n"
            f"server {{ listen 127.0.0.1:{PROXY_PORT}; location / {{ proxy_pass http://watches;\n"
            "proxy_read_timeout 1h; proxy_set_header Host $http_host; } } }\n")
        proxy = deployment.add_program("nginx", PROXY_PORT, deployment.root, "/usr/sbin/nginx",
                                       "-e", "stderr", "-c", config_path)
        proxy.start_process()
        deployment.sleep_seconds(20)
        proxy_index = PROXY_PORT - harness.crews.FIRST_WATCH_PORT
        deployment.require_order("lockout", "G_R2", "alice", watch_index=proxy_index)
        receipts = [deployment.send_order("release", "G_R2", "alice", watch_index=proxy_index)
                    for _ in range(3)]
        proxy.stop_process(signal.SIGTERM)
        return [f"release: {receipt}" for receipt in receipts if receipt.state != "acknowledged"]


if __name__ == "__main__":
    harness.run_reproducer(run_scenario, __doc__)
