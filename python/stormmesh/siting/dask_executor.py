"""A Dask cluster as a concurrent.futures executor."""
import importlib
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import Any

from .._core import InputError

# Workers send a heartbeat at least this often, even in a cluster of hundreds.
HEARTBEAT_TIMEOUT_S = 8


class DaskExecutor(Executor):
    def __init__(self, address: str) -> None:
        try:
            self.client = importlib.import_module("distributed").Client(address)
        except (ImportError, OSError, ValueError) as error:
            raise InputError(f"--scheduler {address}: {error}") from None

    def submit(self, function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Future[Any]:
        """Avoids frozen workers, to which Dask would go on assigning tasks for 5 minutes."""
        # Without n_workers, the releases from 2025.4 on list only five. Earlier ones ignore the keyword.
        workers = self.client.scheduler_info(n_workers=-1)["workers"]
        newest_s = max((worker["last_seen"] for worker in workers.values()), default=0)
        responsive = [address for address, worker in workers.items()
                      if newest_s - worker["last_seen"] < HEARTBEAT_TIMEOUT_S]
        # With pure=False, a stalled task gets a new key when it is submitted again.
        executor: Executor = self.client.get_executor(
            pure=False, workers=responsive if len(responsive) < len(workers) else None)
        return executor.submit(function, *arguments, **keywords)

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self.client.close()
