"""Measures the effect that a wrong set could hide from a pair's test.

A set with a common effect too many, or a cause too few, can cancel an edge. So the pooled partial correlation
is also computed given each set that differs from the parents in one variable, unless that cancellation is
improbable. Its probability is the share of the sampled orders that allow the other set, times the chance that
paths cancel so closely: the test's bound over the effect that the other set shows.
"""

from collections.abc import Mapping
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import measure_effect_norms
from fedcausal.numerics.compilation import compile_kernel

_MIN_CANCELLATION_PROBABILITY = 0.002
# For each child: the number of further causes that are tried, from the largest partial correlation.
_MAX_ADDED_COUNT = 12


def measure_hidden_effects(
    summary: Summary, positions: NDArray[np.int16], parents: Mapping[int, frozenset[int]], uppers: Floats
) -> Floats:
    """Return [y, x]: the largest effect on y given its `parents`, or given a probable set with one change.

    `positions` are the sampled orders, and `uppers[y, x]` is the bound of the pair's test.
    """
    hidden_effects, orders_key = np.empty(uppers.shape), positions.tobytes()
    for y, own_uppers in enumerate(uppers):
        effects, changed, counts = summary.results.get_value(
            (_change_parents, orders_key, y, parents[y]),
            partial(_change_parents, summary, positions, y, parents[y]),
        )
        is_probable = counts / len(positions) * own_uppers > _MIN_CANCELLATION_PROBABILITY * changed
        hidden_effects[y] = np.maximum(effects, (changed * is_probable).max(axis=0, initial=0))
    return hidden_effects


def _change_parents(
    summary: Summary, positions: NDArray[np.int16], y: int, parents: frozenset[int]
) -> tuple[Floats, Floats, NDArray[np.uint16]]:
    """Return by x the effect given `parents`. Also return [other set, x]: the effect given that set, and the
    number of the sampled orders that allow it.
    """
    effects = measure_effect_norms(summary, y, parents)
    ranked = np.argsort(-effects, kind="stable")[: len(parents) + 1 + _MAX_ADDED_COUNT].tolist()
    others = [item for item in ranked if item not in parents and item != y]
    last_positions, changed, all_counts = np.maximum(positions, positions[:, [y]], order="C"), [], []
    for variable in [*sorted(parents), *others[:_MAX_ADDED_COUNT]]:
        counts = _count_later_samples(positions[:, variable].copy(), last_positions)
        counts = counts if variable in parents else len(positions) - counts
        counts[variable] = 0
        if counts.any():
            changed.append(measure_effect_norms(summary, y, parents ^ {variable}))
            all_counts.append(counts)
    return (
        effects,
        np.reshape(changed, (-1, len(effects))),
        np.array(all_counts, np.uint16).reshape(-1, len(effects)),
    )


@compile_kernel
def _count_later_samples(
    own_positions: NDArray[np.int16], positions: NDArray[np.int16]
) -> NDArray[np.uint16]:
    """Return, for each column of `positions`, the number of samples in which `own_positions` is later."""
    counts = np.zeros(positions.shape[1], np.uint16)
    for sample, own_position in enumerate(own_positions):
        for column in range(len(counts)):
            counts[column] += np.uint16(own_position > positions[sample, column])
    return counts
