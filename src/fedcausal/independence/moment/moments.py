"""One stratum's moments, as the test reads them."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Covariances, Floats, Indices, convert_gram
from fedcausal.independence.moment.selection import correct_selection
from fedcausal.independence.moment.subgroups import (
    extend_subgroups,
    measure_pair_shares,
    measure_subgroup_shares,
)
from fedcausal.independence.parameters import (
    BASE_CURVATURE,
    CREDIBLE_Z,
    NEGLIGIBLE_CORRELATION,
    NOTABLE_Z,
    TAIL_WEIGHT,
)
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.features import NO_MASK
from fedcausal.queries.marginal.answer import Marginal

# A continuous or ordinal X or Y enters a test with its linear, quadratic and cubic features.
MAX_TARGET_DEGREE = 3
ABSENT = -1


class Moments(NamedTuple):
    """Arrays over variables are indexed by position. `Covariances` describes the fields that it shares."""

    # For each variable of the dictionary, its position, or ABSENT without usable data.
    positions: Indices
    starts: Indices
    matrix: NDArray[np.float32]
    slots: Indices
    noise_gains: Floats
    # For each feature: the squared effect beyond the basis, for each unit of its squared coefficient.
    tail_weights: Floats
    # How strongly effects on each variable interact on the scale of its primary features.
    curvatures: Floats
    # Shape (variable, variable). An inverse count of 0 marks a pair that too few records have.
    inverse_counts: NDArray[np.float32]
    # The standard deviation of the privacy noise on the pair's covariances, for noise gains of 1.
    pair_noises: NDArray[np.float32]
    # By how many standard deviations the means of either move where the other is observed.
    pair_shifts: NDArray[np.float32]
    # The share of the records for which both exist, by the dictionary's `applies_if`.
    pair_shares: NDArray[np.float32]
    record_count: float
    noise_deviation: float


class SlotCounts(NamedTuple):
    """For each variable of the dictionary: its primary slots, and all that it uses as X or Y."""

    primary: Indices
    target: Indices


def count_slots(dictionary: Dictionary) -> SlotCounts:
    contrasts = np.array(
        [len(item.levels) - 1 if item.levels else MAX_TARGET_DEGREE for item in dictionary.variables]
    )
    is_categorical = np.array([variable.type == "categorical" for variable in dictionary.variables])
    return SlotCounts(
        np.where(is_categorical, contrasts, 1),
        np.where(is_categorical, contrasts, np.minimum(contrasts, MAX_TARGET_DEGREE)),
    )


def read_covariances(dictionary: Dictionary, cohort: Cohort, answer: Arrays) -> Covariances:
    is_categorical = [dictionary.get_variable(name).type == "categorical" for name in cohort.variable_names]
    return convert_gram(answer, np.array(is_categorical, np.bool_), cohort.noise_plan.min_record_count)


def build_moments(
    dictionary: Dictionary,
    cohort: Cohort,
    marginals: Sequence[Marginal],
    marginal_answer: Arrays,
    answer: Arrays,
    covariances: Covariances,
) -> Moments:
    """`marginals` are those of `marginal_answer`, and `covariances` those of `answer`."""
    indices = np.array([dictionary.get_index(name) for name in cohort.variable_names], np.int64)
    variables = [dictionary.variables[index] for index in indices]
    is_categorical = np.array([variable.type == "categorical" for variable in variables], np.bool_)
    is_discrete = np.array([variable.is_discrete for variable in variables], np.bool_)
    # Tests use a variable's polynomials only up to the first that is within the noise.
    ranks = np.arange(len(covariances.slots)) - covariances.starts[covariances.owners]
    is_used = is_categorical[covariances.owners] | (covariances.slots == ranks)
    covariances = covariances.select_features(np.flatnonzero(is_used))
    shares = measure_subgroup_shares(dictionary.subgroups, marginals)
    pair_shares = measure_pair_shares(covariances, shares)
    covariances = extend_subgroups(covariances, shares, pair_shares)
    owners, counts = covariances.owners, covariances.pair_counts
    inverse_counts = (counts > 0) / np.maximum(counts, 1)
    degrees = np.where(is_categorical[owners], 1, covariances.slots + 1)
    noises = covariances.noise_deviation * inverse_counts
    is_active = _screen_polynomials(
        covariances.matrix, owners, degrees, covariances.noise_gains, noises, inverse_counts
    )
    active_degrees, released_degrees = np.ones((2, len(variables)), np.int64)
    np.maximum.at(active_degrees, owners, degrees * is_active)
    np.maximum.at(released_degrees, owners, degrees)
    # A noisy stratum cannot exclude a quadratic effect that many strata would show together.
    is_noisy = noises.diagonal() * NOTABLE_Z > NEGLIGIBLE_CORRELATION
    kept = np.flatnonzero(degrees <= np.maximum(active_degrees, 1 + is_noisy)[owners])
    # Ties can leave a continuous variable without polynomials, which would show its nonlinear effects.
    # A site releases more than MAX_TARGET_DEGREE only if its noise allows.
    is_tied = (released_degrees == 1) & ~np.isin(answer["feature_counts"], range(2, MAX_TARGET_DEGREE + 1))
    is_nonlinear = is_discrete | (active_degrees > 1) | is_tied
    level_counts = [item.level_counts for item in marginals]
    curvatures = BASE_CURVATURE * is_nonlinear + _measure_skewness(variables, level_counts)
    # A smooth effect has little in the two highest degrees from 3 on. A step has as much there as beyond.
    is_highest = degrees > np.maximum(released_degrees - 2, 2)[owners]
    # Ties can also leave only a quadratic, which then stands for all higher degrees.
    is_highest |= (degrees == 2) & ((released_degrees == 2) & (answer["feature_counts"] > 3))[owners]
    tail_weights = np.where((degrees == 1) & ~is_tied[owners], TAIL_WEIGHT**2, np.where(is_highest, 1.5, 0.1))
    tail_weights *= (is_nonlinear & ~is_discrete)[owners]
    for index in np.flatnonzero(is_categorical):
        own = owners == index
        own_count = counts[index, index] * shares[index]
        # The fit rests on a few common levels, so the ratio's expectation alone fails half of the time.
        tail_weights[own] = 2 * _measure_merged_odds(level_counts[index], covariances.slots[own], own_count)
    covariances = covariances.select_features(kept)
    shifts = correct_selection(covariances, marginals, marginal_answer, shares < 1)
    positions = np.full(len(dictionary.names), ABSENT, np.int64)
    positions[indices] = np.where(np.diff(covariances.starts) > 0, np.arange(len(indices)), ABSENT)
    return Moments(
        positions=positions,
        starts=covariances.starts,
        matrix=covariances.matrix,
        slots=covariances.slots,
        noise_gains=covariances.noise_gains,
        tail_weights=tail_weights[kept],
        curvatures=curvatures,
        inverse_counts=inverse_counts.astype(np.float32),
        pair_noises=_compute_pair_noises(covariances, noises, answer["mask_kinds"]).astype(np.float32),
        pair_shifts=shifts.astype(np.float32),
        pair_shares=pair_shares.astype(np.float32),
        record_count=covariances.record_count,
        noise_deviation=covariances.noise_deviation,
    )


def _measure_merged_odds(level_counts: Indices, slots: Indices, record_count: float) -> float:
    """Return the odds that a record's level has no contrast, because of the count gate or the noise.

    If the levels' effects are exchangeable, that is the expected ratio of omitted to fitted effect.
    """
    released = np.flatnonzero(level_counts)
    if len(slots) + 1 >= len(level_counts) or not len(released):
        return 0.0
    # The last released level is the reference.
    count = int(level_counts[np.union1d(slots, released[-1:])].sum())
    return max(record_count / count - 1, 0.0)


def _compute_pair_noises(covariances: Covariances, noises: Floats, mask_kinds: NDArray[np.uint8]) -> Floats:
    """Add the noise on a pair's record count, which scales its covariances, to `noises`.

    A correlation c is a sum, divided by n_ab and multiplied by sqrt(n_aa n_bb). Each of the three counts has
    its own noise if a mask gives it. They add c^2, c^2 / 4 and c^2 / 4 times the variance of an unscaled sum,
    and that times the squared noise ratio of each mask in the count.
    """
    features = np.flatnonzero(np.diff(covariances.owners, prepend=-1))
    owners, squares = covariances.owners[features], np.zeros_like(noises)
    gains = covariances.noise_gains[features]
    squares[np.ix_(owners, owners)] = np.minimum(
        covariances.matrix[np.ix_(features, features)] ** 2, 1
    ) / np.outer(gains, gains)
    np.fill_diagonal(squares, 0)
    mask_gains = (mask_kinds != NO_MASK) * covariances.mask_noise_ratios**2
    factors = np.add.outer(mask_gains, mask_gains) / 4 + np.outer(mask_gains, mask_gains)
    return noises * np.sqrt(1 + factors * squares)


@compile_cached(error_model="numpy")
def _screen_polynomials(
    matrix: NDArray[np.float32],
    owners: Indices,
    degrees: Indices,
    noise_gains: Floats,
    noises: Floats,
    inverse_counts: Floats,
) -> NDArray[np.bool_]:
    """Return which polynomials credibly correlate with a primary feature of another variable.

    A variable's basis suits its own record count. Against a variable that few records have, its higher
    polynomials would explain that variable's noise, so such covariances are set to 0.
    """
    is_active = np.zeros(len(matrix), np.bool_)
    for i in range(len(matrix)):
        for j in range(len(matrix) if degrees[i] > 1 else 0):
            a, b, square = owners[i], owners[j], np.float64(matrix[i, j]) ** 2
            noise_variance = noises[a, b] ** 2 * noise_gains[i] * noise_gains[j]
            if degrees[j] == 1 and square > NEGLIGIBLE_CORRELATION**2:
                is_active[i] |= square > CREDIBLE_Z**2 * (noise_variance + inverse_counts[a, b])
            is_hidden = CREDIBLE_Z * degrees[i] * noises[a, b] * noise_gains[i] > 1
            if (
                a != b
                and degrees[i] > MAX_TARGET_DEGREE
                and is_hidden
                and square < NOTABLE_Z**2 * noise_variance
            ):
                matrix[i, j] = matrix[j, i] = 0
    return is_active


def _measure_skewness(variables: Sequence[Variable], level_counts: Sequence[Indices]) -> Floats:
    """Return the absolute skewness of each level index: 1 for a categorical variable, 0 for a continuous one.

    In an exponential family it is the standardized second derivative of the mean in an additive predictor.
    """
    values = []
    for variable, own_counts in zip(variables, level_counts, strict=False):
        # The sums are exact integers.
        counts = own_counts.tolist()
        total, level_sum = sum(counts), sum(level * count for level, count in enumerate(counts))
        second, third = (
            sum(count * (level * total - level_sum) ** power for level, count in enumerate(counts))
            for power in (2, 3)
        )
        skewness = abs(third) / second / math.sqrt(second / total) if second else 0.0
        values.append(1.0 if variable.type == "categorical" else skewness)
    return np.array(values)
