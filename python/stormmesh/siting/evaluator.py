"""Runs trials in parallel and keeps their outcomes on disk, so that a stopped search resumes."""
import functools
import json
import os
import sqlite3
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from pathlib import Path
from typing import Any

from ..batch import iterate_results, time_call
from .trials import GateSet, Outcome, Run, Storm, Study, simulate_storms

# A set of gates is commissioned once for each task, so its storms are split up only to reach this many tasks.
MIN_TASK_COUNT = 10
# The runs of a whole record differ too much in length to time each other. One counts as stalled only
# below this multiple of real time, which is a tenth of that of the slowest public model.
MAX_STORM_S = 14 * 86_400
MIN_RECORD_SPEED = 2500
MAX_THREAD_COUNT = 8  # Of one run. More gain little on 2,400 sites.


def format_run_key(run: Run) -> str:
    gates, seed_index = run
    return json.dumps(run if seed_index else gates)


class Evaluator:
    def __init__(self, study: Study, database_path: Path, executor: Executor | None,
                 process_count: int | None) -> None:
        self.study = study
        self.executor = executor
        self.process_count = process_count
        self.run_count = 0  # These two cover only what this process had simulated.
        self.worker_time_s = 0.0
        self.database = sqlite3.connect(database_path)
        self.database.execute(
            "CREATE TABLE IF NOT EXISTS summaries (gates TEXT, start_s INTEGER, duration_s INTEGER, "
            "outcome TEXT, PRIMARY KEY (gates, start_s, duration_s))")

    def evaluate_sets(self, purpose: str, gate_sets: Sequence[GateSet],
                      storms: Sequence[Storm]) -> list[dict[Storm, Outcome]]:
        """As evaluate_runs, on the study's own seed."""
        return self.evaluate_runs(purpose, [(gates, 0) for gates in gate_sets], storms)

    def evaluate_runs(self, purpose: str, runs: Sequence[Run],
                      storms: Sequence[Storm]) -> list[dict[Storm, Outcome]]:
        """Returns the outcomes of each run, and simulates those that are not stored yet."""
        tasks = []
        part_count = len(storms) if len(runs) < MIN_TASK_COUNT else 1
        longest_first = sorted(storms, key=lambda storm: -storm.duration_s)
        for part in range(part_count):
            for run in dict.fromkeys(runs):
                missing = [storm for storm in longest_first[part::part_count]
                           if self.find_outcome(run, storm) is None]
                if missing:
                    tasks.append((run, missing))
        if tasks:
            self.run_tasks(purpose, tasks)
        return [{storm: outcome for storm in storms if (outcome := self.find_outcome(run, storm))}
                for run in runs]

    def find_outcome(self, run: Run, storm: Storm) -> Outcome | None:
        row = self.database.execute(
            "SELECT outcome FROM summaries WHERE gates = ? AND start_s = ? AND duration_s = ?",
            (format_run_key(run), storm.start_s, storm.duration_s)).fetchone()
        return Outcome(*json.loads(row[0])) if row else None

    def run_tasks(self, purpose: str, tasks: list[tuple[Run, list[Storm]]]) -> None:
        start_s = time.monotonic()
        run_count = sum(len(storms) for _, storms in tasks)
        print(f"{purpose}: {run_count} runs", end="", file=sys.stderr, flush=True)
        # Local cores that get no task of their own help with the others. No result depends on that.
        core_count = 1 if self.executor else self.process_count or len(os.sched_getaffinity(0))
        thread_count = min(max(core_count // len(tasks), 1), MAX_THREAD_COUNT)
        calls: list[Callable[[], Any]] = [
            functools.partial(time_call, functools.partial(simulate_storms, self.study, gates, storms,
                                                           thread_count, seed_index))
            for (gates, seed_index), storms in tasks
        ]
        longest_s = max(storm.duration_s for _, storms in tasks for storm in storms)
        min_timeout_s = longest_s / MIN_RECORD_SPEED if longest_s > MAX_STORM_S else 0
        for index, (outcomes, duration_s) in iterate_results(
                calls, self.executor, process_count=self.process_count, retries_stalled_calls=True,
                min_timeout_s=min_timeout_s):
            run, storms = tasks[index]
            with self.database:
                self.database.executemany("INSERT INTO summaries VALUES (?, ?, ?, ?)", [
                    (format_run_key(run), storm.start_s, storm.duration_s, json.dumps(outcome))
                    for storm, outcome in zip(storms, outcomes)])
            self.worker_time_s += duration_s
        self.run_count += run_count
        print(f" in {time.monotonic() - start_s:.0f} s", file=sys.stderr)
