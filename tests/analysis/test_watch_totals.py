"""Which totals the dashboard's page shows as exact."""

import json
import re
from typing import Any

from test_watch_page import server  # noqa: F401


def open_without_logger(page: Any, stub: Any, discharge: str) -> int:
    """Takes the meter from the first node of the class `discharge`, and returns that node."""
    def send_request(path: str) -> tuple[int, str]:
        status, body = send_unchanged_request(path)
        return status, re.sub(rf'("discharge":"{discharge}"),"logger":\d+', r"\1", body, count=1)

    send_unchanged_request = stub.watcher.send_request
    stub.watcher.send_request = send_request
    stub.state["spills"] = []
    page.open(stub.url)
    nodes = json.loads(page.read_text("#data"))["network"]["nodes"]
    node, = (index for index, node in enumerate(nodes)
             if node["discharge"] == discharge and "logger" not in node)
    return node


def test_the_flooding_is_a_lower_bound_without_a_meter(page: Any, server: Any) -> None:  # noqa: F811
    open_without_logger(page, server, "flood")
    assert "streets at least 0 m³" in page.read_text("#tiles")


def test_the_old_name_of_an_outfall_is_not_unknown(page: Any, server: Any) -> None:  # noqa: F811
    node = open_without_logger(page, server, "river")
    assert "1 outfall unknown" in page.read_text("#tiles")
    server.state["former_outfalls"] = [node]
    page.wait_for_text("#tiles", "0 spilling now · streets 0 m³")
