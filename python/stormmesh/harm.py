"""The verdict of `stormmesh harm`."""
import json
from typing import Any

from . import _core
from .simulation import Summary

Verdict = dict[str, Any]


def judge_summaries(run: Summary, baseline: Summary, longer_run: Summary | None = None,
                    longer_baseline: Summary | None = None) -> Verdict:
    """The verdict against any baseline, which the caller has matched with `run`."""
    return dict(json.loads(_core.judge_harm(json.dumps([run, baseline, longer_run, longer_baseline]))))


def judge_harm(run: Summary, passive: Summary, longer_run: Summary | None = None,
               longer_passive: Summary | None = None) -> Verdict:
    """Judges `run` against `passive` on the same scenario. docs/comparison.md defines the result.

    If its "extra_drain_h" is not 0, pass both runs again, that much longer, as the last two arguments.
    """
    if (longer_run is None) != (longer_passive is None):
        raise _core.InputError("judge_harm() needs both longer_run and longer_passive, or neither")
    _core.require_matching_run("passive", json.dumps([passive, run]), "passive", 0)
    if longer_run is not None:
        _core.require_matching_run("longer_run", json.dumps([longer_run, run]), run["run"]["policy"],
                                   3600 * _core.EXTRA_DRAIN_H)
        _core.require_matching_run("longer_passive", json.dumps([longer_passive, longer_run]), "passive", 0)
    return judge_summaries(run, passive, longer_run, longer_passive)
