"""The covariances of two variables' features, read from the cohorts' moment answers."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.scales import LevelScale, Scale
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.features import MISSING_MASK, NO_MASK, OBSERVED_MASK
from fedcausal.queries.moment.mask_floor import get_mask_noise_ratios

# A count or a variance is used only if it exceeds this many standard deviations of its noise.
MIN_SIGNAL_TO_NOISE = 4.0
_MIN_RELATIVE_EIGENVALUE = 1e-5
_MIN_NESTED_SHARE = 0.9
# `restrict_to_pair` corrects for most of the selection of the pair's records.
_PAIR_SHIFT_WEIGHT = 0.6
# A variable keeps its distribution if none of its first features' means moves by this many deviations.
MIN_SHIFT = 0.02
# The noise on the eigenvalues of a variable's own block grows with the root of its feature count. Beyond
# this count, the block is computed from the level shares.
_MAX_DIRECT_FEATURE_COUNT = 8


class Moments(NamedTuple):
    """The first axis is the cohort. A feature that a cohort lacks is independent noise of variance 1."""

    # Each is over the records that have both variables.
    covariances: Array
    # The standard deviation of the privacy noise on each covariance.
    noise: Array
    # The features' means among the records that have both variables, with their noise.
    pair_means: Array
    pair_mean_noise: Array
    # The features' means and variances among the records that have their own variable.
    own_means: Array
    own_variances: Array
    # The count of the records with both variables. It is 0 if the cohort cannot support an estimate.
    record_counts: Array
    # The most that a feature's mean moves, in standard deviations, where the other variable is observed.
    selection_shifts: Array
    # For each feature: whether its variable exists only in the records that have both.
    is_within_pair: NDArray[np.bool_]
    # The features of each variable.
    blocks: list[slice]


class MomentTable:
    """Where each variable's features are in each cohort's packed Gram matrix."""

    def __init__(self, dictionary: Dictionary, cohorts: Sequence[Cohort], answers: Sequence[Arrays]) -> None:
        self.answers = answers
        self._is_residual = np.array([bool(dictionary.get_follow_up(name)) for name in dictionary.names])
        self._deviations = np.array([answer["noise_deviation"][0] for answer in answers])
        self._min_counts = np.maximum(
            [cohort.noise_plan.min_record_count for cohort in cohorts], MIN_SIGNAL_TO_NOISE * self._deviations
        )
        shape = 4, len(cohorts), len(dictionary.names)
        self.feature_counts, self._starts, self._mask_kinds, self._positions = np.zeros(shape, np.intp)
        self._mask_noise_ratios = np.ones(shape[1:])
        for row, (cohort, answer) in enumerate(zip(cohorts, answers, strict=True)):
            columns = [dictionary.get_index(name) for name in cohort.variable_names]
            # The intercept comes first, and a variable's mask follows its features.
            sizes = answer["feature_counts"].astype(np.intp) + (answer["mask_kinds"] != NO_MASK)
            self.feature_counts[row, columns] = answer["feature_counts"]
            self._starts[row, columns] = 1 + np.cumsum(sizes) - sizes
            self._mask_kinds[row, columns] = answer["mask_kinds"]
            self._positions[row, columns] = np.arange(len(columns))
            self._mask_noise_ratios[row, columns] = get_mask_noise_ratios(answer)

    def find_value_cohorts(self, variables: Sequence[int]) -> NDArray[np.intp]:
        """Return the cohorts whose features express the values of all `variables`.

        None does for a variable with a follow-up time, whose feature is its residual, outcome - rate * time.
        """
        has_values = (self.feature_counts[:, variables] > 0) & ~self._is_residual[variables]
        return np.flatnonzero(has_values.all(axis=1))

    def read_moments(
        self,
        cohorts: NDArray[np.intp],
        variables: Sequence[int],
        widths: Sequence[int],
        scales: Sequence[Scale] = (),
    ) -> Moments:
        """Use the first `widths[i]` features of `variables[i]`, for the exposure and the outcome."""
        selection = np.ix_(cohorts, np.array(variables))
        counts, starts, kinds = (
            self.feature_counts[selection],
            self._starts[selection],
            self._mask_kinds[selection],
        )
        owners = np.repeat(np.arange(len(variables)), widths)
        offsets = np.concatenate([np.arange(width) for width in widths])
        is_present = offsets < counts[:, owners]
        rows = [np.zeros((len(cohorts), 1), np.intp), (starts + counts) * (kinds != NO_MASK)]
        gram = self._gather("gram", cohorts, np.hstack([*rows, (starts[:, owners] + offsets) * is_present]))
        products, sums, pair_counts = _sum_over_observed(gram, kinds, owners)
        pair_counts *= 1 - self._gather("gated_pairs", cohorts, self._positions[selection])
        record_counts = pair_counts.min(axis=(1, 2))
        ratios = self._mask_noise_ratios[selection]
        count_deviations = self._deviations[cohorts, None, None] * ratios[:, :, None] * ratios[:, None, :]
        record_counts[
            (record_counts < self._min_counts[cohorts])
            | (pair_counts < MIN_SIGNAL_TO_NOISE * count_deviations).any(axis=(1, 2))
        ] = 0
        pair_counts = np.maximum(pair_counts, self._min_counts[cohorts, None, None])
        means = sums / pair_counts[:, owners]
        blocks = [slice(0, widths[0]), slice(widths[0], len(owners))]
        for index, (scale, block) in enumerate(zip(scales, blocks, strict=False)):
            if isinstance(scale, LevelScale) and widths[index] > _MAX_DIRECT_FEATURE_COUNT:
                own_products = _compute_level_products(scale, means[:, block, index])
                products[:, block, block] = own_products * pair_counts[:, index, index, None, None]
        inverse_counts = 1 / pair_counts[:, owners][:, :, owners]
        covariances = products * inverse_counts - means[:, :, owners] * means[:, :, owners].mT
        deviations = self._deviations[cohorts, None, None]
        own_counts = np.einsum("cii->ci", pair_counts)
        # The noise can make a small cohort's total negative.
        totals = np.maximum(gram[:, :1, :1], self._min_counts[cohorts, None, None])
        if (kinds != NO_MASK).any():
            covariances -= _explain_by_masks(means, pair_counts, totals, count_deviations, owners, kinds)
        has_both = is_present[:, :, None] & is_present[:, None, :]
        own_means = means[:, np.arange(len(owners)), owners]
        variances = np.einsum("cii->ci", products * inverse_counts) - own_means**2
        is_compared = is_present & (offsets < 2) & (variances > 0)
        pair_means = means[:, np.arange(len(owners)), 1 - owners]
        shifts = np.abs(pair_means - own_means) / np.sqrt(np.where(is_compared, variances, np.inf))
        both_counts = pair_counts[:, 0, 1, None]
        is_within_pair = (both_counts > _MIN_NESTED_SHARE * own_counts) & (kinds != NO_MASK)
        return Moments(
            covariances=np.where(has_both, covariances, np.eye(len(owners))),
            noise=deviations * inverse_counts * has_both,
            pair_means=pair_means * is_present,
            pair_mean_noise=deviations[:, 0] / both_counts * ratios[:, 1 - owners],
            own_means=own_means * is_present,
            own_variances=variances * is_present,
            record_counts=record_counts,
            selection_shifts=_PAIR_SHIFT_WEIGHT * shifts.max(axis=1),
            is_within_pair=is_within_pair[:, owners],
            blocks=blocks,
        )

    def _gather(self, name: str, cohorts: NDArray[np.intp], rows: NDArray[np.intp]) -> Array:
        """Return, for each cohort, the square submatrix at its `rows` of a packed lower triangle."""
        larger, smaller = (select(rows[:, :, None], rows[:, None, :]) for select in (np.maximum, np.minimum))
        indices = (larger * (larger + 1) >> 1) + smaller
        return np.array(
            [self.answers[c][name][part] for c, part in zip(cohorts, indices, strict=True)], float
        )


def invert_covariances(covariances: Array, noise: Array) -> Array:
    """Invert after raising each eigenvalue to the size that the noise alone could give it."""
    scales = 1 / np.sqrt(
        np.maximum(np.einsum("cii->ci", covariances), 2 * np.einsum("cii->ci", noise) + 1e-12)
    )
    scaling = scales[:, :, None] * scales[:, None, :]
    values, vectors = np.linalg.eigh(covariances * scaling)
    squares = vectors * vectors
    floors = np.sqrt(2 * ((noise * scaling) ** 2 @ squares * squares).sum(axis=1)) * 2
    values = np.maximum(values, floors + _MIN_RELATIVE_EIGENVALUE)
    return (vectors / values[:, None, :]) @ vectors.mT * scaling


def _sum_over_observed(
    gram: Array, kinds: NDArray[np.intp], owners: NDArray[np.intp]
) -> tuple[Array, Array, Array]:
    """Return the sums of products, each feature's sum where each variable is observed, and the pair counts.

    The rows of `gram` are the intercept, each variable's mask, and the features.
    """
    variables = np.arange(kinds.shape[1])
    first_feature = 1 + len(variables)
    # A variable's indicator of being observed is a combination of the intercept and its mask.
    indicators = np.zeros((len(gram), first_feature, len(variables)))
    indicators[:, 0] = kinds != OBSERVED_MASK
    indicators[:, 1 + variables, variables] = 1.0 * (kinds == OBSERVED_MASK) - (kinds == MISSING_MASK)
    sums = gram[:, :, :first_feature] @ indicators
    pair_counts = indicators.mT @ sums[:, :first_feature]
    pair_counts[:, variables, variables] = sums[:, 0]
    feature_sums = sums[:, first_feature:]
    feature_sums[:, np.arange(len(owners)), owners] = gram[:, first_feature:, 0]
    return gram[:, first_feature:, first_feature:], feature_sums, pair_counts


def _compute_level_products(scale: LevelScale, means: Array) -> Array:
    """Return the mean products of one variable's features, from the level shares that their `means` imply."""
    shares = scale.intercepts + (scale.coefficients @ means[:, :, None])[:, :, 0]
    shares = np.maximum(shares, scale.weights / 2) * (scale.weights > 0)
    shares /= np.maximum(shares.sum(axis=1, keepdims=True), 1e-12)
    centered = scale.features - shares[:, None, :] @ scale.features
    return (centered * shares[:, :, None]).mT @ centered + means[:, :, None] * means[:, None, :]


def _explain_by_masks(
    means: Array,
    pair_counts: Array,
    totals: Array,
    deviations: Array,
    owners: NDArray[np.intp],
    kinds: NDArray[np.intp],
) -> Array:
    """Return the part of each covariance that lies between the patterns of missing values.

    Without it, all covariances approximate those of the complete cases.
    """
    own_counts = np.einsum("cii->ci", pair_counts)[:, :, None]
    own_means = means[:, np.arange(len(owners)), owners][:, :, None]
    has_mask = kinds != NO_MASK
    shifts = (means - own_means) * (pair_counts / own_counts)[:, owners] * has_mask[:, None, :]
    has_both = has_mask[:, :, None] & has_mask[:, None, :]
    mask_covariances = pair_counts / totals - own_counts * own_counts.mT / totals**2
    inverse = invert_covariances(
        np.where(has_both, mask_covariances, np.eye(kinds.shape[1])), 4 * deviations / totals * has_both
    )
    return shifts @ inverse @ shifts.mT
