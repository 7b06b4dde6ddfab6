"""Finds effects that are too irregular for polynomials, such as a seasonal one of calendar time."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.moments import ABSENT, MAX_TARGET_DEGREE, Moments, SlotCounts
from fedcausal.independence.parameters import (
    CREDIBLE_Z,
    MIN_DOMINANT_RATIO,
    MIN_IRREGULAR_RATIO,
    MIN_PROPOSED_EFFECT,
)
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
        held = np.flatnonzero(moments.positions != ABSENT)
        firsts = moments.starts[moments.positions[held]]
        for variable in held[has_polynomials[held]].tolist():
            position = moments.positions[variable]
            features = np.arange(*moments.starts[position : position + 2])
            if len(features) > MAX_TARGET_DEGREE:
                pairs = position, moments.positions[held]
                inverse_counts = moments.inverse_counts[pairs].astype(np.float64)
                gains = np.outer(moments.noise_gains[features], moments.noise_gains[firsts])
                variances = inverse_counts + gains * moments.pair_noises[pairs] ** 2
                weights = (inverse_counts > 0) / np.maximum(variances, 1e-30)
                cells = variable, moments.slots[features][:, None], held
                sums[cells] += weights * moments.matrix[np.ix_(features, firsts)]
                precisions[cells] += weights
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


def extend_target_slots(slot_counts: SlotCounts, is_irregular: NDArray[np.bool_]) -> SlotCounts:
    """An irregular X or Y enters a test with all of its polynomials."""
    return slot_counts._replace(target=np.where(is_irregular.any(axis=1), MAX_BASIS_SIZE, slot_counts.target))
