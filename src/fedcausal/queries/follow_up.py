"""Events and counts with a follow-up time: their truncation at the horizon, and their residuals.

An event is recorded more often in patients who are followed for longer, so it correlates with every cause of
censoring. Its residual `outcome - rate * time` has the mean 0 however follow-up ends, unless the rate itself
differs (the martingale residual of a constant hazard). The moments and the profiles use that residual.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fedcausal.ingest.packed import PackedBlock, read_transformed_block
from fedcausal.ingest.table import MISSING_CODE, CohortTable, Column, find_missing
from fedcausal.protocol.dictionary import MIN_HORIZON, Dictionary, FollowUp
from fedcausal.protocol.errors import InputError
from fedcausal.queries.marginal.answer import Marginal

# The highest released quantile times this is above nearly all times.
_HORIZON_MARGIN = 1.05


def truncate_follow_up(outcomes: Column, times: Column, horizon: float) -> Column:
    """Return the outcomes as if follow-up had ended at `horizon`. A record without a time has no outcome.

    A later event is censored, and a count keeps its rate. The horizon bounds what one record can contribute.
    """
    is_missing, limit = find_missing(outcomes) | ~(times >= 0), np.float32(horizon)
    if outcomes.dtype == np.uint8:
        return np.where(is_missing, np.uint8(MISSING_CODE), outcomes * (times <= limit))
    return np.where(is_missing, np.float32(np.nan), outcomes * (limit / np.maximum(times, limit)))


class TruncatedTable:
    """A `CohortTable` whose outcomes and times end at their horizons. It transforms each record alone."""

    def __init__(self, source: CohortTable, follow_ups: Iterable[FollowUp]) -> None:
        self.variable_names, self.block_count = source.variable_names, source.block_count
        self._source = source
        self._follow_ups = {item.name: item for item in follow_ups if item.name in source.variable_names}
        self._horizons = {item.time: item.horizon for item in self._follow_ups.values()}
        for item in self._follow_ups.values():
            if item.time not in source.variable_names:
                raise InputError(f"the cohort has variable {item.name!r}, but not its time {item.time!r}")

    @property
    def row_count(self) -> int:
        return self._source.row_count

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        columns = self._source.read_block(block_index, variable_names)
        for index, name in enumerate(variable_names):
            if follow_up := self._follow_ups.get(name):
                [times] = self._source.read_block(block_index, [follow_up.time])
                columns[index] = _protect_column(truncate_follow_up(columns[index], times, follow_up.horizon))
            elif name in self._horizons:
                columns[index] = _protect_column(np.minimum(columns[index], np.float32(self._horizons[name])))
        return columns

    def read_packed_block(self, block_index: int, variable_names: Sequence[str]) -> PackedBlock:
        names = self._follow_ups.keys() | self._horizons.keys()
        return read_transformed_block(self, self._source, names, block_index, variable_names)


def shorten_horizons(dictionary: Dictionary, time_marginals: Sequence[Marginal]) -> list[FollowUp]:
    """Return the follow-ups whose released times end well before the horizon, with that end as their horizon.

    A Poisson family's weights and noise allow for the longest exposure. Censoring at a fixed time adds no
    bias.
    """
    ends = {
        item.variable.name: _HORIZON_MARGIN * float(item.quantiles[-1])
        for item in time_marginals
        if item.observed_count
    }
    return [
        replace(item, horizon=ends[item.time])
        for item in dictionary.follow_ups
        if MIN_HORIZON < ends.get(item.time, math.inf) < item.horizon
    ]


def get_max_outcome(marginal: Marginal) -> float:
    """Return the value at which an outcome is clipped: 1 for an event, and a count's highest quantile."""
    return 1.0 if marginal.variable.is_discrete else max(float(marginal.quantiles[-1]), 1.0)


def clip_outcomes(outcomes: Column, max_outcome: float) -> Column:
    """Return float32 values from 0 to `max_outcome`, and NaN for a missing one."""
    values = np.where(find_missing(outcomes), np.float32(np.nan), outcomes)
    return values.clip(np.float32(0), np.float32(max_outcome))


@dataclass(frozen=True)
class Residual:
    """The constants of `min(outcome, max_outcome) - rate * time`, from one released marginal."""

    follow_up: FollowUp
    max_outcome: float
    rate: float

    @property
    def max_fitted_value(self) -> float:
        return self.rate * self.follow_up.horizon

    @property
    def grid_scale(self) -> float:
        """A grid of this scale resolves both the times near 0 and the outcomes far from it."""
        return math.sqrt(self.max_outcome * self.max_fitted_value)


def find_residuals(dictionary: Dictionary, marginals: Sequence[Marginal]) -> dict[str, Residual]:
    return {
        follow_up.name: Residual(follow_up, get_max_outcome(item), item.outcome_mean / item.time_mean)
        for item in marginals
        if item.time_mean and (follow_up := dictionary.get_follow_up(item.variable.name))
    }


class ResidualTable:
    """A `CohortTable` with float32 residuals in place of outcomes. `source` is truncated."""

    def __init__(self, source: CohortTable, residuals: Mapping[str, Residual]) -> None:
        self.variable_names, self.block_count = source.variable_names, source.block_count
        self._source, self._residuals = source, residuals

    @property
    def row_count(self) -> int:
        return self._source.row_count

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        columns = self._source.read_block(block_index, variable_names)
        for index, name in enumerate(variable_names):
            if residual := self._residuals.get(name):
                [times] = self._source.read_block(block_index, [residual.follow_up.time])
                outcomes = clip_outcomes(columns[index], residual.max_outcome)
                columns[index] = _protect_column(outcomes - np.float32(residual.rate) * times)
        return columns

    def read_packed_block(self, block_index: int, variable_names: Sequence[str]) -> PackedBlock:
        return read_transformed_block(self, self._source, self._residuals, block_index, variable_names)


def _protect_column(column: Column) -> Column:
    column.flags.writeable = False
    return column
