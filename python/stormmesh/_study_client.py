"""The Dask client of `stormmesh study --scheduler ADDRESS`, which exchanges lines of JSON with it.

The first request names the scenario. Each later one is {cancel} for all jobs, or {job_id, segment,
hydrology_path, source_water_path, final_water_path}. A reply is {slot_count}, or has a job_id and one of
result, input_error and error. A job that was lost has none of these three.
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


def write_durably(path: str, content: bytes) -> None:
    with open(path + ".new", "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    os.replace(file.name, path)


def report_outcome(job_id: int, water_path: str, future: Future[tuple[str, bytes]]) -> None:
    if future.cancelled():
        send_reply(job_id=job_id)
    elif (error := future.exception()) is None:
        result_json, water_state = future.result()
        try:
            write_durably(water_path, water_state)
            send_reply(job_id=job_id, result=json.loads(result_json))
        except OSError as write_error:
            send_reply(job_id=job_id, error=str(write_error))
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
    futures: list[Future[tuple[str, bytes]]] = []
    for request in map(json.loads, sys.stdin):
        futures = [future for future in futures if not future.done()]
        if "cancel" in request:
            for future in futures:
                future.cancel()
            continue
        states = [Path(request[key]).read_bytes() if request[key] else b""
                  for key in ("hydrology_path", "source_water_path")]
        futures.append(executor.submit(run_segment, study_json, json.dumps(request["segment"]), *states))
        futures[-1].add_done_callback(
            functools.partial(report_outcome, request["job_id"], request["final_water_path"]))


if __name__ == "__main__":
    try:
        serve_requests(sys.argv[1])
    except InputError as connection_error:
        send_reply(input_error=str(connection_error))
