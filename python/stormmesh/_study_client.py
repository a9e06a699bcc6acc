"""The Dask client of `stormmesh study --scheduler ADDRESS`, which exchanges lines of JSON with it.

The first request names the scenario. Each later one is {job_id, segment, hydrology_path}, or {cancel} for all
jobs. A reply is {slot_count}, or has a job_id and one of result, input_error and error. A job that was lost
has none of these three.
"""
import functools
import json
import os
import sys
import threading
import time
from concurrent.futures import Future
from pathlib import Path

from ._core import InputError
from ._study_worker import run_segment
from .siting.dask_executor import DaskExecutor

SLOT_REPORT_PERIOD_S = 1
REPLY_LOCK = threading.Lock()


def send_reply(**reply: object) -> None:
    with REPLY_LOCK:
        print(json.dumps(reply), flush=True)


def report_outcome(job_id: int, future: Future[str]) -> None:
    if future.cancelled():
        send_reply(job_id=job_id)
    elif (error := future.exception()) is None:
        send_reply(job_id=job_id, result=json.loads(future.result()))
    elif isinstance(error, InputError):
        send_reply(job_id=job_id, input_error=str(error))
    elif type(error).__name__ == "KilledWorker":
        send_reply(job_id=job_id)
    else:
        send_reply(job_id=job_id, error=repr(error))


def report_slot_counts(executor: DaskExecutor) -> None:
    try:
        while True:
            send_reply(slot_count=sum(executor.client.nthreads().values()))
            time.sleep(SLOT_REPORT_PERIOD_S)
    finally:
        os._exit(1)  # The scheduler is gone.


def serve_requests(address: str) -> None:
    study_json = sys.stdin.readline()
    executor = DaskExecutor(address)
    threading.Thread(target=report_slot_counts, args=[executor], daemon=True).start()
    futures: list[Future[str]] = []
    for request in map(json.loads, sys.stdin):
        futures = [future for future in futures if not future.done()]
        if "cancel" in request:
            for future in futures:
                future.cancel()
            continue
        hydrology_state = Path(request["hydrology_path"]).read_bytes() if request["hydrology_path"] else b""
        segment_json = json.dumps(request["segment"])
        futures.append(executor.submit(run_segment, study_json, segment_json, hydrology_state))
        futures[-1].add_done_callback(functools.partial(report_outcome, request["job_id"]))


if __name__ == "__main__":
    try:
        serve_requests(sys.argv[1])
    except InputError as connection_error:
        send_reply(input_error=str(connection_error))
