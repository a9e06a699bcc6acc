"""Many runs at once, on any concurrent.futures executor."""
import contextlib
import copy
import multiprocessing
import os
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, BrokenExecutor, Executor, Future, ProcessPoolExecutor, wait
from os import PathLike
from typing import Any, TypeVar

from . import _core
from .simulation import Actions, Simulation, Summary

Result = TypeVar("Result")

# A job that kills its worker this often in a row is the cause, and not the victim, of the failures.
MAX_POOL_FAILURE_COUNT = 3
# Jobs count as stalled when none has ended for this multiple of the longest one's time, or for the minimum.
STALL_FACTOR = 5
MIN_STALL_TIMEOUT_S = 10.0
FIRST_STALL_TIMEOUT_S = 600.0  # Until a job has ended.


class Job:
    """One run. `rule` maps Simulation.state() to actions, and `options` are those of Simulation.

    A job is pickled for its worker, so define `rule` at the top level of a module. Without a rule, the policy
    is `mesh` unless `options` name another.
    """

    def __init__(self, scenario: str | PathLike[str], rule: Callable[[list[float]], Actions] | None = None,
                 **options: Any) -> None:
        self.scenario = os.path.abspath(scenario)
        self.rule = rule
        self.options: dict[str, Any] = {"policy": "mesh" if rule is None else "external", **options}

    def __call__(self) -> Summary:
        with Simulation(self.scenario, **self.options) as simulation:
            while self.rule is not None and not simulation.step(self.rule(simulation.state())):
                pass
            return simulation.summary()


def make_call(job: Callable[[], Summary] | str | PathLike[str]) -> Callable[[], Summary]:
    if isinstance(job, (str, PathLike)):
        return Job(job)
    return job


def claim_output_directories(calls: list[Callable[[], Summary]]) -> list[Callable[[], Summary]]:
    """Lets each job replace what its own killed attempt has left, if its directory holds no run yet."""
    claimed_calls: list[Callable[[], Summary]] = []
    directories: set[str] = set()
    for call in calls:
        if isinstance(call, Job) and call.options.get("output_directory") is not None:
            directory = os.path.realpath(call.options["output_directory"])
            if directory in directories:
                raise _core.InputError(f"two jobs have the output_directory {directory}")
            directories.add(directory)
            if not os.path.exists(os.path.join(directory, "run.json")):
                call = copy.copy(call)
                call.options = {**call.options, "force": True}
        claimed_calls.append(call)
    return claimed_calls


def run_batch(jobs: Iterable[Callable[[], Summary] | str | PathLike[str]],
              executor: Executor | None = None) -> list[Summary]:
    """Returns the summary of each job, in order. A path stands for Job(path).

    Without `executor`, the jobs run in processes on the local cores, and those of a killed process run again.
    """
    calls = claim_output_directories(list(map(make_call, jobs)))
    summaries = dict(iterate_results(calls, executor))
    return [summaries[index] for index in range(len(calls))]


def iterate_results(calls: Sequence[Callable[[], Result]], executor: Executor | None = None, *,
                    process_count: int | None = None,
                    retries_stalled_calls: bool = False,
                    min_timeout_s: float = 0) -> Iterator[tuple[int, Result]]:
    """Yields (index, result) once for each call, as they end.

    Set `retries_stalled_calls` only for calls of similar length that may safely run twice. No call counts
    as stalled before `min_timeout_s`.
    """
    unfinished = dict(enumerate(calls))
    failure_count = 0
    timeout_scale = 1
    longest_s = 0.0
    while unfinished:
        local_count = min(process_count or len(os.sched_getaffinity(0)), len(unfinished))
        indices: dict[Future[tuple[Result, float]], int] = {}
        try:
            with open_process_pool(local_count) if executor is None else contextlib.nullcontext(
                    executor) as pool:
                indices = {pool.submit(time_call, call): index for index, call in unfinished.items()}
                while indices:
                    timeout_s = timeout_scale * max(min_timeout_s, MIN_STALL_TIMEOUT_S,
                                                    STALL_FACTOR * longest_s or FIRST_STALL_TIMEOUT_S)
                    done, _ = wait(indices, timeout_s if retries_stalled_calls else None, FIRST_COMPLETED)
                    if not done:
                        timeout_scale *= 2
                        break
                    for future in done:
                        result, duration_s = future.result()
                        failure_count, longest_s = 0, max(longest_s, duration_s)
                        del unfinished[indices[future]]
                        yield indices.pop(future), result
        except BrokenExecutor:
            failure_count += 1
            if executor is not None or failure_count == MAX_POOL_FAILURE_COUNT:
                raise
        finally:
            for future in indices:
                future.cancel()


def time_call(call: Callable[[], Result]) -> tuple[Result, float]:
    start_s = time.monotonic()
    return call(), time.monotonic() - start_s


def _exit_with_parent(parent_pid: int) -> None:
    """The kernel sends no signal for a parent that has died already. A fork server is its workers' parent."""
    _core.exit_with_parent()
    if os.getppid() != parent_pid and multiprocessing.get_start_method() != "forkserver":
        os._exit(1)


@contextlib.contextmanager
def open_process_pool(process_count: int) -> Iterator[Executor]:
    """Kills its processes on exit, since a shutdown would wait for one that is stopped or still busy."""
    other_processes = set(multiprocessing.active_children())
    with ProcessPoolExecutor(process_count, initializer=_exit_with_parent, initargs=(os.getpid(),)) as pool:
        try:
            yield pool
        finally:
            for process in set(multiprocessing.active_children()) - other_processes:
                process.kill()
