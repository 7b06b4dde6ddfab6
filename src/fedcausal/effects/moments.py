"""The covariances of some variables' features, read from the cohorts' moment answers."""

from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.scales import LevelScale, Scale
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.features import MISSING_MASK, NO_MASK, OBSERVED_MASK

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
    # The features' means among the records that have the first two variables, with their noise. For a
    # covariate, those that have the rarer of the two stand in. If a covariate's records shift the first two
    # more than theirs shift any variable, all means are among that covariate's records.
    pair_means: Array
    pair_mean_noise: Array
    # The features' means and variances among the records that have their own variable.
    own_means: Array
    own_variances: Array
    # The least count over the pairs of variables. It is 0 if the cohort cannot support an estimate.
    record_counts: Array
    # The most that a feature's mean moves, in standard deviations, where another variable is observed.
    selection_shifts: Array
    # For each variable: that of the exposure or outcome, unless `restrict_to_pair` corrects for it.
    uncorrected_shifts: Array
    # For each feature: whether its variable exists only in the records of `pair_means`.
    is_within_pair: NDArray[np.bool_]
    # Shape (cohort, feature, variable): the change in the feature's mean among the variable's records, and
    # the variance of that change if values are missing at random.
    mask_shifts: Array
    mask_shift_variances: Array
    # For each covariate: the odds that a record of the pair lacks it, unless it has `applies_if`.
    missing_odds: Array
    # For each variable: whether nearly all records have it.
    is_complete: NDArray[np.bool_]
    # The features of each variable.
    blocks: list[slice]


class Subgroups(NamedTuple):
    """The covariates that are declared with `applies_if`. The axes are the cohort and the variable."""

    # The share of the records for which the covariate exists. It is 1 for any other variable.
    shares: Array
    has_selector: NDArray[np.bool_]
    # A selector of the exposure or outcome that is constant among the cohort's records of the pair.
    is_constant: NDArray[np.bool_]


def create_subgroups(cohort_count: int, variable_count: int) -> Subgroups:
    """Describe variables without `applies_if`."""
    shape = cohort_count, variable_count
    return Subgroups(np.ones(shape), np.zeros(shape, bool), np.zeros(shape, bool))


class MomentTable:
    """Where each variable's features are in each cohort's packed Gram matrix."""

    def __init__(self, dictionary: Dictionary, cohorts: Sequence[Cohort], answers: Sequence[Arrays]) -> None:
        self._answers = answers
        self._deviations = np.array([answer["noise_deviation"][0] for answer in answers])
        self._min_counts = np.maximum(
            [cohort.noise_plan.min_record_count for cohort in cohorts], MIN_SIGNAL_TO_NOISE * self._deviations
        )
        shape = 4, len(cohorts), len(dictionary.names)
        self.feature_counts, self._starts, self._mask_kinds, self._positions = np.zeros(shape, np.intp)
        for row, (cohort, answer) in enumerate(zip(cohorts, answers, strict=True)):
            columns = [dictionary.get_index(name) for name in cohort.variable_names]
            # The intercept comes first, and a variable's mask follows its features.
            sizes = answer["feature_counts"].astype(np.intp) + (answer["mask_kinds"] != NO_MASK)
            self.feature_counts[row, columns] = answer["feature_counts"]
            self._starts[row, columns] = 1 + np.cumsum(sizes) - sizes
            self._mask_kinds[row, columns] = answer["mask_kinds"]
            self._positions[row, columns] = np.arange(len(columns))

    def read_moments(
        self,
        cohorts: NDArray[np.intp],
        variables: Sequence[int],
        widths: Sequence[int],
        subgroups: Subgroups,
        scales: Sequence[Scale] = (),
    ) -> Moments:
        """Use the first `widths[i]` features of `variables[i]`."""
        selection = np.ix_(cohorts, np.array(variables))
        counts, starts, kinds = (
            self.feature_counts[selection],
            self._starts[selection],
            self._mask_kinds[selection],
        )
        owners = np.repeat(np.arange(len(variables)), widths)
        offsets = np.concatenate([np.arange(width) for width in widths])
        is_present = (offsets < counts[:, owners]) & ~subgroups.is_constant[:, owners]
        rows = [np.zeros((len(cohorts), 1), np.intp), (starts + counts) * (kinds != NO_MASK)]
        gram = self._gather("gram", cohorts, np.hstack([*rows, (starts[:, owners] + offsets) * is_present]))
        products, sums, pair_counts = _sum_over_observed(gram, kinds, owners)
        pair_counts *= 1 - self._gather("gated_pairs", cohorts, self._positions[selection])
        record_counts = pair_counts.min(axis=(1, 2))
        record_counts[record_counts < self._min_counts[cohorts]] = 0
        pair_counts = np.maximum(pair_counts, self._min_counts[cohorts, None, None])
        means = sums / pair_counts[:, owners]
        for index, (scale, block) in enumerate(zip(scales, _list_blocks(widths), strict=False)):
            if isinstance(scale, LevelScale) and widths[index] > _MAX_DIRECT_FEATURE_COUNT:
                own_products = _compute_level_products(scale, means[:, block, index])
                products[:, block, block] = own_products * pair_counts[:, index, index, None, None]
        inverse_counts = 1 / pair_counts[:, owners][:, :, owners]
        covariances = products * inverse_counts - means[:, :, owners] * means[:, :, owners].mT
        deviations = self._deviations[cohorts, None, None]
        own_counts, totals = np.einsum("cii->ci", pair_counts), gram[:, :1, :1]
        rarer, cohort_rows = (own_counts[:, 1] <= own_counts[:, 0]).astype(np.intp), np.arange(len(cohorts))
        factors = _compute_subgroup_factors(subgroups.shares, pair_counts, totals, rarer)[:, owners][
            :, :, owners
        ]
        covariances *= factors
        # A subgroup's selector is a covariate itself, so it replaces the pattern of missing values.
        if (explaining_kinds := np.where(subgroups.has_selector, NO_MASK, kinds)).any():
            explained = _explain_by_masks(means, pair_counts, totals, deviations, owners, explaining_kinds)
            covariances -= explained * factors
        has_both = is_present[:, :, None] & is_present[:, None, :]
        own_means = means[:, np.arange(len(owners)), owners]
        variances = np.einsum("cii->ci", products * inverse_counts) - own_means**2
        is_compared = is_present & (offsets < 2) & (variances > 0)
        shift_weights = np.where(np.arange(len(variables)) < 2, _PAIR_SHIFT_WEIGHT, ~subgroups.has_selector)
        differences = np.abs(means - own_means[:, :, None])
        inverse_deviations = 1 / np.sqrt(np.where(is_compared, variances, np.inf))[:, :, None]
        shifts = differences * inverse_deviations * shift_weights[:, None, :]
        is_credible = differences > MIN_SIGNAL_TO_NOISE * deviations / pair_counts[:, owners]
        # For each variable: how far its records shift the exposure or the outcome.
        end_shifts = (shifts * is_credible)[:, owners < 2].max(axis=1) * (np.arange(len(variables)) >= 2)
        end_shifts *= subgroups.shares == 1
        pair_shifts = (differences * inverse_deviations * is_credible)[:, :, :2].max(axis=(1, 2))
        is_selective = end_shifts.max(axis=1) > np.maximum(pair_shifts, MIN_SHIFT)
        bases = np.where(is_selective, end_shifts.argmax(axis=1), rarer)
        partners = np.where((owners < 2) & ~is_selective[:, None], 1 - owners, bases[:, None])
        is_within_pair = pair_counts[cohort_rows, bases] > _MIN_NESTED_SHARE * own_counts
        remaining_shifts = end_shifts * ~is_within_pair
        sampling_factors = np.maximum(1 / pair_counts - 1 / own_counts[:, :, None], 0)[:, owners]
        missing_odds = np.maximum(pair_counts[:, :1, 1] / pair_counts[:, :2].min(axis=1) - 1, 0)
        missing_odds *= (np.arange(len(variables)) >= 2) & (kinds != NO_MASK) & (subgroups.shares == 1)
        return Moments(
            covariances=np.where(has_both, covariances, np.eye(len(owners))),
            noise=deviations * inverse_counts * factors * has_both,
            pair_means=np.take_along_axis(means, partners[:, :, None], axis=2)[:, :, 0] * is_present,
            pair_mean_noise=deviations[:, 0] / pair_counts[cohort_rows[:, None], owners, partners],
            own_means=own_means * is_present,
            own_variances=variances * is_present,
            record_counts=record_counts,
            selection_shifts=shifts.max(axis=(1, 2)),
            uncorrected_shifts=remaining_shifts,
            is_within_pair=(is_within_pair & (kinds != NO_MASK))[:, owners],
            mask_shifts=(means - own_means[:, :, None]) * is_present[:, :, None],
            mask_shift_variances=variances.clip(0)[:, :, None] * sampling_factors
            + (deviations / pair_counts[:, owners]) ** 2,
            missing_odds=missing_odds,
            is_complete=own_counts > _MIN_NESTED_SHARE * totals[:, 0],
            blocks=_list_blocks(widths),
        )

    def _gather(self, name: str, cohorts: NDArray[np.intp], rows: NDArray[np.intp]) -> Array:
        """Return, for each cohort, the square submatrix at its `rows` of a packed lower triangle."""
        larger, smaller = (select(rows[:, :, None], rows[:, None, :]) for select in (np.maximum, np.minimum))
        indices = (larger * (larger + 1) >> 1) + smaller
        return np.array(
            [self._answers[c][name][part] for c, part in zip(cohorts, indices, strict=True)], float
        )


def build_exact_moments(covariances: Array, means: Array, blocks: Sequence[slice]) -> Moments:
    """Describe complete populations without noise. Their variables have the widths of `blocks`."""
    widths, zeros = [block.stop - block.start for block in blocks], np.zeros(len(means))
    return Moments(
        covariances=covariances,
        noise=np.zeros_like(covariances),
        pair_means=means,
        pair_mean_noise=np.zeros_like(means),
        own_means=means,
        own_variances=np.einsum("cii->ci", covariances),
        record_counts=zeros + 1e12,
        selection_shifts=zeros,
        uncorrected_shifts=np.zeros((len(means), len(widths))),
        is_within_pair=np.zeros(means.shape, bool),
        mask_shifts=np.zeros((*means.shape, len(widths))),
        mask_shift_variances=np.zeros((*means.shape, len(widths))),
        missing_odds=np.zeros((len(means), len(widths))),
        is_complete=np.ones((len(means), len(widths)), bool),
        blocks=_list_blocks(widths),
    )


def _list_blocks(widths: Sequence[int]) -> list[slice]:
    return [slice(stop - width, stop) for stop, width in zip(accumulate(widths), widths, strict=True)]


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


def estimate_explained_noise(moments: Moments, inverse_diagonals: Array, slopes: Array) -> Array:
    """Return the covariances of the pair's features that the covariates explain by privacy noise alone.

    `inverse_diagonals` is from the inverse of the covariates' covariances, and `slopes` are the pair's on
    them. Every site has this bias, so it does not average out.
    """
    size = moments.blocks[1].stop
    variances = inverse_diagonals[:, None, :] @ moments.noise[:, size:] ** 2
    # The slopes on a covariate's later features are mostly noise themselves.
    firsts = np.array([block.start for block in moments.blocks[2:]], np.intp)
    slopes = slopes[:, firsts - size]
    return np.asarray(variances[:, :, :size] * np.eye(size) + slopes.mT * variances[:, :, firsts] @ slopes)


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


def _compute_subgroup_factors(
    shares: Array, pair_counts: Array, totals: Array, rarer: NDArray[np.intp]
) -> Array:
    """Return, for two variables, the share of the pair's records that lie in the subgroups of both.

    A covariate has no effect outside its subgroup, so its covariances count only for that share.
    """
    own_counts, rows = np.einsum("cii->ci", pair_counts), np.arange(len(shares))
    observed_rates = np.minimum(own_counts / (shares * totals[:, 0]), 1)
    # Element (i, j) is the share of variable i's records that lie in the subgroup of variable j.
    conditional_shares = pair_counts / own_counts[:, :, None] / observed_rates[:, None, :]
    is_partial = shares < 1
    pair_shares = np.where(is_partial, np.minimum(conditional_shares[rows, rarer], 1), 1)
    overlaps = (conditional_shares / shares[:, None, :] + conditional_shares.mT / shares[:, :, None]) / 2
    first, second = pair_shares[:, :, None], pair_shares[:, None, :]
    factors = first * second * np.where(is_partial[:, :, None] & is_partial[:, None, :], overlaps, 1)
    return np.where(
        np.eye(shares.shape[1], dtype=bool), first, np.minimum(factors, np.minimum(first, second))
    )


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
