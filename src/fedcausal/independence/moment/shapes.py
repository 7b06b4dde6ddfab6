"""Finds effects that are too irregular for polynomials, such as a seasonal one of calendar time."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.moments import ABSENT, MAX_TARGET_DEGREE, Moments, SlotCounts
from fedcausal.independence.parameters import (
    CREDIBLE_Z,
    MIN_DOMINANT_RATIO,
    MIN_IRREGULAR_RATIO,
    MIN_PROPOSED_EFFECT,
)
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.queries.features import MAX_BASIS_SIZE


def find_truncated_bases(dictionary: Dictionary) -> NDArray[np.bool_]:
    """Return which variables have effects beyond their polynomials. One with few levels has none."""
    return np.array(
        [
            not item.is_discrete or (item.type == "ordinal" and len(item.levels) > MAX_BASIS_SIZE + 1)
            for item in dictionary.variables
        ]
    )


def find_irregular_effects(dictionary: Dictionary, strata: Sequence[Moments]) -> NDArray[np.bool_]:
    """Return [a, b]: the high degrees of a explain b about as much as its low ones do."""
    size = len(dictionary.names)
    # Shape (variable, slot, other variable): the weighted sum of correlations, and of their precisions.
    sums, precisions = np.zeros((2, size, MAX_BASIS_SIZE, size))
    has_polynomials = find_truncated_bases(dictionary)
    for moments in strata:
        _add_correlations(moments, has_polynomials, sums, precisions)
    squares = (sums / np.maximum(precisions, 1e-30)) ** 2
    totals = np.cumsum(squares * (squares * precisions > CREDIBLE_Z**2), axis=1)
    low = totals[:, MAX_TARGET_DEGREE - 1]
    high = totals[:, -1] - low
    high[:, [dictionary.get_index(item.name) for item in dictionary.derivations]] = 0
    is_irregular, is_large = high > MIN_IRREGULAR_RATIO * low, high > MIN_PROPOSED_EFFECT**2
    # Either sign counts only beside an effect that has both, because skewed features also give one.
    is_evident = is_irregular & is_large
    # The noise decides how many degrees a site keeps, and the first few show little of a season.
    is_evident |= (high > MIN_DOMINANT_RATIO * low) & (high > (MIN_PROPOSED_EFFECT / 2) ** 2)
    return (is_irregular | is_large) & is_evident.any(axis=1, keepdims=True)


@compile_kernel
def _add_correlations(
    moments: Moments, has_polynomials: NDArray[np.bool_], sums: Floats, precisions: Floats
) -> None:
    """Add the stratum's correlations with all first features, if it keeps a variable's high degrees."""
    positions, starts, gains = moments.positions, moments.starts, moments.noise_gains
    for variable, a in enumerate(positions):
        if a == ABSENT or not has_polynomials[variable] or starts[a + 1] - starts[a] <= MAX_TARGET_DEGREE:
            continue
        for feature in range(starts[a], starts[a + 1]):
            for other, b in enumerate(positions):
                if b != ABSENT and moments.inverse_counts[a, b] > 0:
                    noise = (
                        gains[feature]
                        * gains[starts[b]]
                        * (moments.pair_noises[a, b] * moments.pair_noises[a, b])
                    )
                    weight = 1 / max(moments.inverse_counts[a, b] + noise, 1e-30)
                    sums[variable, moments.slots[feature], other] += (
                        weight * moments.matrix[feature, starts[b]]
                    )
                    precisions[variable, moments.slots[feature], other] += weight


def extend_target_slots(slot_counts: SlotCounts, is_irregular: NDArray[np.bool_]) -> SlotCounts:
    """An irregular X or Y enters a test with all of its polynomials."""
    return slot_counts._replace(target=np.where(is_irregular.any(axis=1), MAX_BASIS_SIZE, slot_counts.target))
