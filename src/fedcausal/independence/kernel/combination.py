"""Combines the strata's estimates of one test into its record.

A cell is the partial correlation of one feature of X with one of Y. The main group of cells
pairs primary features; the nonlinear group pairs a primary feature with a secondary one. Each group has
a common-effect statistic and a sign-free one, and the record holds the strongest of the four.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.parameters import (
    CREDIBLE_Z,
    NOTABLE_Z,
    OUTLIER_RATIO,
    SECOND_SITE_RATIO,
    VARIANCE_TOLERANCE,
)
from fedcausal.independence.records import Records
from fedcausal.numerics.arithmetic import convert_chi_square_to_z
from fedcausal.numerics.compilation import compile_kernel, compile_subroutine

MAIN_GROUP, NONLINEAR_GROUP = 0, 1
NO_SITE = np.int64(-1)

_TINY = 1e-100


class Estimates(NamedTuple):
    """One row for each contributing stratum. Rows of the same site are adjacent."""

    # Shape (row, cell), main cells first. An absent cell has precision 0.
    effects: NDArray[np.float64]
    precisions: NDArray[np.float64]
    # Shape (row, group).
    misfits: NDArray[np.float64]
    noise_shares: NDArray[np.float64]
    record_counts: NDArray[np.float64]
    sites: NDArray[np.int64]
    # Shape (row, group, 4): chi-square, degrees of freedom, mean precision, and the mean precision weighted
    # by the cells' chi-squares. Filled by `write_record`.
    sums: NDArray[np.float64]
    # Working memory of `write_record`, for each row.
    labels: NDArray[np.int64]


class Shape(NamedTuple):
    row_count: int
    main_cell_count: int
    cell_count: int


class Statistic(NamedTuple):
    effect: float
    z_score: float
    standard_error: float
    misfit: float
    chi_square: float
    degrees_of_freedom: float
    component: int


def allocate_estimates(row_count: int, cell_count: int) -> Estimates:
    return Estimates(
        np.empty((row_count, cell_count)),
        np.empty((row_count, cell_count)),
        np.empty((row_count, 2)),
        np.empty(row_count),
        np.empty(row_count),
        np.empty(row_count, np.int64),
        np.empty((row_count, 2, 4)),
        np.empty(row_count, np.int64),
    )


@compile_kernel
def write_record(estimates: Estimates, shape: Shape, records: Records, index: int) -> None:
    """Fill `records[index]`. `shape.row_count` must be positive."""
    _sum_rows(estimates, shape)
    overall = shared = select_statistic(estimates, shape, NO_SITE)
    group = overall.component // 2
    record = records[index]
    if overall.z_score > NOTABLE_Z and estimates.sites[0] != estimates.sites[shape.row_count - 1]:
        shared = _exclude_outlying_site(estimates, shape, overall)
        if shared.z_score == overall.z_score:
            shared = _discount_minority(estimates, shape, overall)
        record.heterogeneity = _measure_heterogeneity(estimates, shape, group)
        record.has_opposite_signs = _has_opposite_signs(estimates, shape)
    record.effect, record.z_score = min(shared.effect, 1.0), shared.z_score
    record.standard_error, record.misfit = shared.standard_error, shared.misfit
    record.component = shared.component
    record.all_sites_effect = max(min(overall.effect, 1.0) - overall.misfit, 0.0)
    record.all_sites_z_score = overall.z_score
    site_count, record_count, weight, noise_share = 0, 0.0, 0.0, 0.0
    for row in range(shape.row_count):
        site_count += row == 0 or estimates.sites[row] != estimates.sites[row - 1]
        record_count += estimates.record_counts[row]
        weight += estimates.sums[row, MAIN_GROUP, 2]
        noise_share += estimates.sums[row, MAIN_GROUP, 2] * estimates.noise_shares[row]
    record.site_count, record.record_count = site_count, record_count
    record.noise_share = noise_share / weight


@compile_subroutine
def get_cell_range(shape: Shape, group: int) -> tuple[int, int]:
    return (0, shape.main_cell_count) if group == MAIN_GROUP else (shape.main_cell_count, shape.cell_count)


@compile_subroutine
def _sum_rows(estimates: Estimates, shape: Shape) -> None:
    for group in range(2):
        start, stop = get_cell_range(shape, group)
        for row in range(shape.row_count):
            chi_square = count = total_precision = weighted_precision = 0.0
            for cell in range(start, stop):
                precision, effect = estimates.precisions[row, cell], estimates.effects[row, cell]
                chi_square += precision * effect * effect
                weighted_precision += precision * effect * effect * precision
                count += precision > 0
                total_precision += precision
            estimates.sums[row, group, 0] = chi_square
            estimates.sums[row, group, 1] = count
            estimates.sums[row, group, 2] = total_precision / max(count, 1.0)
            estimates.sums[row, group, 3] = weighted_precision / max(chi_square, _TINY)


@compile_kernel
def select_statistic(estimates: Estimates, shape: Shape, excluded_site: int) -> Statistic:
    """Return the statistic with the strongest evidence of an effect beyond its misfit."""
    best = Statistic(0.0, 0.0, 1.0, 0.0, 0.0, 0.0, 0)
    best_score = -1.0
    for component in range(4):
        if component % 2 == 0:
            candidate = _compute_common_statistic(estimates, shape, component // 2, excluded_site)
        else:
            candidate = _compute_sign_free_statistic(estimates, shape, component // 2, excluded_site)
        score = 0.0
        if candidate.z_score > NOTABLE_Z and candidate.effect > candidate.misfit:
            lower_bound = candidate.effect * (1 - CREDIBLE_Z / candidate.z_score) - candidate.misfit
            # The second case orders statistics by their z-score net of misfit, below any first case.
            net_z_score = candidate.z_score * (1 - candidate.misfit / candidate.effect)
            score = CREDIBLE_Z + lower_bound if lower_bound > 0 else net_z_score
        if score > best_score:
            best, best_score = candidate, score
    return best


@compile_subroutine
def _compute_common_statistic(
    estimates: Estimates, shape: Shape, group: int, excluded_site: int
) -> Statistic:
    """Test the precision-weighted mean of each cell."""
    start, stop = get_cell_range(shape, group)
    chi_square = count = total_precision = weighted_precision = 0.0
    for cell in range(start, stop):
        weighted_sum = precision = 0.0
        for row in range(shape.row_count):
            if estimates.sites[row] != excluded_site:
                precision += estimates.precisions[row, cell]
                weighted_sum += estimates.precisions[row, cell] * estimates.effects[row, cell]
        if precision > 0:
            chi_square += weighted_sum * weighted_sum / precision
            weighted_precision += weighted_sum * weighted_sum
            count += 1
            total_precision += precision
    if count == 0:
        return Statistic(0.0, 0.0, 1.0, 0.0, 0.0, 0.0, 2 * group)
    weight = misfit = 0.0
    for row in range(shape.row_count):
        if estimates.sites[row] != excluded_site:
            weight += estimates.sums[row, group, 2]
            misfit += estimates.sums[row, group, 2] * estimates.misfits[row, group]
    variance = count / total_precision
    net_chi_square = chi_square - VARIANCE_TOLERANCE * (count - 1)
    effect = convert_excess_to_effect(net_chi_square - (count - 1), chi_square, weighted_precision)
    z_score = convert_chi_square_to_z(net_chi_square, count)
    standard_error = math.sqrt(variance * math.sqrt(count))
    return Statistic(effect, z_score, standard_error, misfit / weight, chi_square, count, 2 * group)


@compile_subroutine
def convert_excess_to_effect(excess: float, chi_square: float, weighted_precision: float) -> float:
    """Return the effect of a chi-square's `excess`, at the precision of the cells that hold the effect.

    `weighted_precision` sums each cell's precision times its chi-square. At the plain mean of the
    precisions, noisy cells without any effect, such as those of rare levels, would inflate the result.
    """
    return math.sqrt(max(excess, 0.0) * chi_square / max(weighted_precision, _TINY))


@compile_subroutine
def _compute_sign_free_statistic(
    estimates: Estimates, shape: Shape, group: int, excluded_site: int
) -> Statistic:
    """Test the sum of the strata's chi-squares, weighted by precision so that a noisy one adds nothing.

    The null distribution is the shifted and scaled chi-square with the same three cumulants.
    """
    excess = second = third = weight = effect_weight = misfit = 0.0
    row_count = 0
    for row in range(shape.row_count):
        count, precision = estimates.sums[row, group, 1], estimates.sums[row, group, 2]
        if estimates.sites[row] != excluded_site and count > 0:
            excess += precision * (estimates.sums[row, group, 0] - (1 + VARIANCE_TOLERANCE) * count)
            second += precision * precision * count
            third += precision * precision * precision * count
            weight += precision * precision
            effect_weight += precision * estimates.sums[row, group, 3]
            misfit += precision * precision * estimates.misfits[row, group] * estimates.misfits[row, group]
            row_count += 1
    if row_count < 2 or excess <= 0:
        return Statistic(0.0, 0.0, 1.0, 0.0, 0.0, 0.0, 2 * group + 1)
    count = second * (second / third) * (second / third)
    chi_square = excess * second / third + count
    z_score = convert_chi_square_to_z(chi_square, count)
    effect, standard_error = math.sqrt(excess / effect_weight), math.sqrt(math.sqrt(second) / weight)
    return Statistic(
        effect, z_score, standard_error, math.sqrt(misfit / weight), chi_square, count, 2 * group + 1
    )


@compile_subroutine
def _exclude_outlying_site(estimates: Estimates, shape: Shape, overall: Statistic) -> Statistic:
    """Return the statistic without the most influential site if the others contradict it, else `overall`.

    The others contradict it if they exclude half of its effect, and could see that effect even without the
    most precise of them. Too little power elsewhere is no evidence that an effect is specific to a site.
    """
    group = overall.component // 2
    outlier, outlier_excess, outlier_precision, outlier_count = NO_SITE, 0.0, 0.0, 0.0
    excess = precision = total_precision = highest_precision = second_precision = 0.0
    for row in range(shape.row_count):
        excess += estimates.sums[row, group, 0] - estimates.sums[row, group, 1]
        precision += estimates.sums[row, group, 2]
        if row + 1 < shape.row_count and estimates.sites[row + 1] == estimates.sites[row]:
            continue
        if excess > outlier_excess:
            outlier, outlier_excess, outlier_precision = estimates.sites[row], excess, precision
            outlier_count = estimates.sums[row, group, 1]
        second_precision = max(second_precision, min(precision, highest_precision))
        highest_precision = max(highest_precision, precision)
        total_precision += precision
        excess = precision = 0.0
    best_other = second_precision if outlier_precision == highest_precision else highest_precision
    remaining_precision = total_precision - outlier_precision - best_other
    squared_effect = outlier_excess / outlier_precision
    if not squared_effect * remaining_precision > NOTABLE_Z**2 * math.sqrt(max(outlier_count, 1.0)):
        return overall
    if not _is_contradicted(estimates, shape, group, outlier):
        return overall
    if _has_second_site(estimates, shape, group, outlier, SECOND_SITE_RATIO * math.sqrt(squared_effect)):
        return overall
    others = select_statistic(estimates, shape, outlier)
    return others if others.effect - others.misfit < OUTLIER_RATIO * math.sqrt(squared_effect) else overall


@compile_subroutine
def _has_second_site(estimates: Estimates, shape: Shape, group: int, site: int, min_effect: float) -> bool:
    """Whether a stratum of another site shows, by itself, an effect of `min_effect` beyond its misfit.

    The pooled statistic of the other sites can hide that, if the most precise of them has a weak effect.
    """
    for row in range(shape.row_count):
        if estimates.sites[row] != site and _measure_shown_effect(estimates, shape, group, row) > min_effect:
            return True
    return False


@compile_subroutine
def _measure_shown_effect(estimates: Estimates, shape: Shape, group: int, row: int) -> float:
    """Return the effect that a stratum shows by itself beyond its misfit, or 0 if that is not notable."""
    chi_square, count = estimates.sums[row, group, 0], estimates.sums[row, group, 1]
    if not chi_square > count > 0:
        return 0.0
    # The bar rises with the number of strata that could pass it by chance.
    min_z_score = NOTABLE_Z + 0.25 * math.sqrt(max(shape.row_count - 3, 0))
    effect = math.sqrt((chi_square - count) / estimates.sums[row, group, 2])
    net_effect = effect - estimates.misfits[row, group]
    z_score = convert_chi_square_to_z(chi_square - VARIANCE_TOLERANCE * (count - 1), count)
    return net_effect if net_effect > 0 and z_score * net_effect > min_z_score * effect else 0.0


@compile_subroutine
def _discount_minority(estimates: Estimates, shape: Shape, overall: Statistic) -> Statistic:
    """The fast form of `statistic.discount_minority`."""
    if overall.effect * (1 - CREDIBLE_Z / overall.z_score) <= overall.misfit:
        return overall
    group, sites = overall.component // 2, estimates.sites
    # Each row is labelled 1 if its site shows the effect, so that either part counts as one site.
    parts = Estimates(
        estimates.effects,
        estimates.precisions,
        estimates.misfits,
        estimates.noise_shares,
        estimates.record_counts,
        estimates.labels,
        estimates.sums,
        estimates.labels,
    )
    start, is_shown, balance = 0, False, 0
    for row in range(shape.row_count):
        is_shown |= _measure_shown_effect(estimates, shape, group, row) > SECOND_SITE_RATIO * overall.effect
        if row + 1 == shape.row_count or sites[row + 1] != sites[row]:
            for index in range(start, row + 1):
                parts.sites[index] = is_shown
            start, is_shown, balance = row + 1, False, balance + 2 * is_shown - 1
    if balance > 0 or not _is_contradicted(parts, shape, group, np.int64(1)):
        return overall
    shown, others = select_statistic(parts, shape, np.int64(0)), select_statistic(parts, shape, np.int64(1))
    if others.z_score > NOTABLE_Z and others.effect - others.misfit > SECOND_SITE_RATIO * shown.effect:
        return overall
    effect, z_score, error, _, chi_square, count, component = shown
    return Statistic(effect, z_score, error, min(effect, 1.0), chi_square, count, component)


@compile_subroutine
def _is_contradicted(estimates: Estimates, shape: Shape, group: int, site: int) -> bool:
    """Regress the other sites' cells on those of `site`, and test that the slope is under OUTLIER_RATIO.

    A cell that only `site` has, such as that of a level that is rare elsewhere, carries no weight.
    """
    start, stop = get_cell_range(shape, group)
    product = variance = squared_norm = 0.0
    for cell in range(start, stop):
        own_sum = own_precision = other_sum = other_precision = 0.0
        for row in range(shape.row_count):
            precision = estimates.precisions[row, cell]
            if estimates.sites[row] == site:
                own_sum += precision * estimates.effects[row, cell]
                own_precision += precision
            else:
                other_sum += precision * estimates.effects[row, cell]
                other_precision += precision
        if own_precision > 0:
            effect = own_sum / own_precision
            product += effect * other_sum
            variance += effect * effect * other_precision
            squared_norm += (effect * effect - 1 / own_precision) * other_precision
    return abs(product) + 2 * math.sqrt(variance) < OUTLIER_RATIO * squared_norm


@compile_subroutine
def _measure_heterogeneity(estimates: Estimates, shape: Shape, group: int) -> float:
    chi_square = count = 0.0
    for row in range(shape.row_count):
        chi_square += estimates.sums[row, group, 0]
        count += estimates.sums[row, group, 1]
    common = _compute_common_statistic(estimates, shape, group, NO_SITE)
    between, between_count = chi_square - common.chi_square, count - common.degrees_of_freedom
    if between_count < 1 or convert_chi_square_to_z(between, between_count) < NOTABLE_Z:
        return 0.0
    return min((between - between_count) / max(chi_square - count, 1.0), 1.0)


@compile_subroutine
def _has_opposite_signs(estimates: Estimates, shape: Shape) -> bool:
    """Whether a one-cell main effect is credibly positive in one stratum and negative in another."""
    has_positive = has_negative = False
    if shape.main_cell_count == 1:
        for row in range(shape.row_count):
            margin = estimates.misfits[row, MAIN_GROUP] + CREDIBLE_Z / math.sqrt(estimates.precisions[row, 0])
            has_positive |= estimates.effects[row, 0] > margin
            has_negative |= estimates.effects[row, 0] < -margin
    return has_positive and has_negative
