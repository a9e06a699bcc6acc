"""Ends any Python process of these tests before it connects a socket beyond this machine.

Dask does that to choose a route, unless every scheduler and worker is given its own address.
"""
import os
import sys
import traceback
from typing import Any


def refuse_other_hosts(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "socket.connect" and isinstance(arguments[1], tuple) and arguments[1][0] != "127.0.0.1":
        traceback.print_stack()
        print(f"refused to connect to {arguments[1]}", file=sys.stderr, flush=True)
        os._exit(1)


sys.addaudithook(refuse_other_hosts)
