"""Measures the effect that a wrong set could hide from a pair's test.

A set with a common effect too many, or a cause too few, can cancel an edge. So the pooled partial correlation
is also computed given each set that differs from the parents in one variable, unless that cancellation is
improbable. Its probability is the share of the sampled orders that allow the other set, times the chance that
paths cancel so closely: the test's bound over the effect that the other set shows.
"""

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import measure_effect_norms

_MIN_CANCELLATION_PROBABILITY = 0.002
# For each child: the number of further causes that are tried, from the largest partial correlation.
_MAX_ADDED_COUNT = 12


def measure_hidden_effects(
    summary: Summary, positions: NDArray[np.int16], y: int, parents: frozenset[int], uppers: Floats
) -> Floats:
    """Return by x the largest effect on `y` given `parents`, or given a probable set with one change.

    `positions` are the sampled orders, and `uppers[x]` is the bound of the pair's test.
    """
    effects = measure_effect_norms(summary, y, parents)
    ranked = np.argsort(-effects, kind="stable")[: len(parents) + 1 + _MAX_ADDED_COUNT].tolist()
    others = [item for item in ranked if item not in parents and item != y]
    last_positions = np.maximum(positions, positions[:, [y]])
    for variable in [*sorted(parents), *others[:_MAX_ADDED_COUNT]]:
        counts = (positions[:, variable, None] > last_positions).view(np.uint8).sum(axis=0, dtype=np.uint16)
        shares = (counts if variable in parents else len(positions) - counts) / len(positions)
        shares[variable] = 0
        if shares.any():
            changed = measure_effect_norms(summary, y, parents ^ {variable})
            is_probable = shares * uppers > _MIN_CANCELLATION_PROBABILITY * changed
            effects = np.maximum(effects, changed * is_probable)
    return effects
