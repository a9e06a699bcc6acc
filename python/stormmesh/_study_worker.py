"""The task that a Dask worker runs for `stormmesh study --scheduler`."""
import functools
import json
import threading

from . import _core

CITY_LOCK = threading.Lock()


@functools.lru_cache(maxsize=1)
def load_commissioned_city(study_json: str) -> _core.City:
    study = json.loads(study_json)
    if study["inputs"].pop("source_checksum", None) != _core.get_source_checksum():
        raise _core.InputError(
            f"a worker's module {_core.__file__} was built from other source than this stormmesh")
    city = _core.City(study["scenario"], study["seed"], study["duration_h"], study["treatment"])
    if json.loads(_core.describe_study_inputs(city)) != study["inputs"]:
        raise _core.InputError(
            f"{study['scenario']}: a worker's copy of it, or of a file that it names, differs")
    city.commission()
    _core.resolve_record_weather(city)
    return city


def run_segment(study_json: str, segment_json: str, hydrology_state: bytes,
                water_state: bytes) -> tuple[str, bytes]:
    """A worker loads and commissions the city once, for all of its threads."""
    with CITY_LOCK:
        city = load_commissioned_city(study_json)
    return _core.run_segment(city, segment_json, hydrology_state, water_state)
