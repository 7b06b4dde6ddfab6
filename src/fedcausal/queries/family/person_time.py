"""Events and counts with follow-up time: the truncation at a horizon, and their Poisson family."""

from typing import NamedTuple

import numpy as np

from fedcausal.ingest.table import MISSING_CODE, Column, find_missing
from fedcausal.protocol.family_queries import Family, Levels, Spline, Term


class FollowUp(NamedTuple):
    """The declaration of an `event` (binary) or a `count` (continuous) with its `time` column."""

    name: str
    time: str
    horizon: float


def truncate_follow_up(outcomes: Column, times: Column, horizon: float) -> tuple[Column, Column]:
    """Return both columns as if follow-up had ended at `horizon`. A record without both has neither.

    A later event is censored, and a count keeps its rate. The horizon bounds what one record can contribute.
    """
    is_missing, is_truncated = find_missing(outcomes) | ~(times >= 0), times > horizon
    if outcomes.dtype == np.uint8:
        outcomes = np.where(is_missing, np.uint8(MISSING_CODE), outcomes * ~is_truncated)
    else:
        outcomes = np.where(is_missing, np.float32(np.nan), outcomes * (horizon / np.maximum(times, horizon)))
    return outcomes, np.where(is_missing, np.float32(np.nan), np.minimum(times, horizon))


def build_rate_family(follow_up: FollowUp, terms: tuple[Term, ...], max_count: float | None = None) -> Family:
    """Return the family whose coefficients are log rate ratios. A count is clipped at `max_count`.

    For an event they are log hazard ratios, if the baseline hazard is constant up to the horizon.
    """
    name, limits = follow_up.name, (0.0, follow_up.horizon)
    response = Spline(name, (0.0, max_count), (0.0, max_count)) if max_count else Levels(name)
    return Family(response, terms, "log", exposure=Spline(follow_up.time, limits, limits))
