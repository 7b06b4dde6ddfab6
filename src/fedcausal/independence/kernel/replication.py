"""Writes the replication fields of test records. `moment/replication.py` specifies them in NumPy."""

import math

import numpy as np

from fedcausal.independence.kernel.cells import Cells
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import (
    EDGE_VARIATIONS,
    EFFECT_FLOOR,
    MAX_ODDS,
    MIN_CELL_CHI_SQUARE,
    MIN_PROJECTED_SHARE,
    MIN_SHARED_FRACTION,
    NOTABLE_Z,
    NULL_SITE_SHARES,
    NULL_VARIATION,
    OPPOSITE_SIGN_SHARE,
    OUTLIER_SITE_SHARE,
    SHOWN_VARIATION,
    SITE_BIAS_SHARE,
    SITE_Z,
)
from fedcausal.independence.records import Records
from fedcausal.numerics.compilation import compile_kernel, compile_subroutine

# The rows of the sites' figures.
_EFFECT, _VARIANCE, _MISFIT, _IS_DEPENDENT = range(4)


@compile_kernel
def write_replication(
    cells: Cells, cell_starts: Indices, main_counts: Indices, sites: Indices, records: Records
) -> Floats:
    """`records` has the combined statistics of the tests of `cells`. `sites` is by stratum, ascending.

    Return the sites' effects, precisions and misfits, with the axes (test, stratum). A site has the column of
    its first contributing stratum.
    """
    estimates, strata = np.zeros((3, len(records), len(sites))), np.empty(len(sites), np.int64)
    site_cells = np.empty((3, len(sites), np.diff(cell_starts).max()))
    direction, figures = np.empty(site_cells.shape[2]), np.empty((4, len(sites)))
    likelihoods = np.empty(len(NULL_SITE_SHARES) + len(EDGE_VARIATIONS))
    means = np.empty(len(EDGE_VARIATIONS))
    for test in range(len(records)):
        record, start, stop = records[test], cell_starts[test], cell_starts[test + 1]
        if record.all_sites_z_score <= NOTABLE_Z and not _has_significant_cell(cells, start, stop):
            continue
        held_count = _pool_cohorts(cells, test, start, stop, main_counts[test], sites, site_cells, strata)
        shared_fraction = _find_direction(site_cells, held_count, stop - start, main_counts[test], direction)
        site_count = _project_sites(site_cells, held_count, stop - start, direction, figures, strata)
        if not site_count:
            continue
        for site in range(site_count):
            estimates[0, test, strata[site]] = figures[_EFFECT, site]
            estimates[1, test, strata[site]] = 1 / figures[_VARIANCE, site]
            estimates[2, test, strata[site]] = figures[_MISFIT, site]
        record.typical_effect = _measure_typical_effect(figures, site_count)
        shown_effect = _orient_effects(figures, site_count)
        record.shown_effect = shown_effect
        if shown_effect > 0:
            record.minority_odds = _compare_models(figures, site_count, shown_effect, means, likelihoods)
        if shared_fraction < MIN_SHARED_FRACTION and _is_confined(figures, site_count):
            record.minority_odds = max(record.minority_odds, 1.0)
        for site in range(0 if shared_fraction else site_count):
            if figures[_IS_DEPENDENT, site]:
                record.minority_odds = MAX_ODDS
    return estimates


@compile_subroutine
def _has_significant_cell(cells: Cells, start: int, stop: int) -> bool:
    largest = 0.0
    for stratum in range(len(cells.effects)):
        for cell in range(start, stop):
            effect = np.float64(cells.effects[stratum, cell])
            largest = max(largest, effect * effect * cells.precisions[stratum, cell])
    return largest > SITE_Z * SITE_Z


@compile_subroutine
def _pool_cohorts(
    cells: Cells,
    test: int,
    start: int,
    stop: int,
    main_count: int,
    sites: Indices,
    site_cells: Floats,
    strata: Indices,
) -> int:
    """Fill `site_cells` with the effects, precisions and misfits of each contributing site, and `strata` with
    its first stratum. Return the number of those sites.
    """
    count, previous = 0, -1
    for stratum in range(len(sites)):
        if not cells.figures[stratum, test, 2] > 0:
            continue
        if sites[stratum] != previous:
            strata[count], count, previous = stratum, count + 1, sites[stratum]
            for cell in range(stop - start):
                site_cells[0, count - 1, cell] = site_cells[1, count - 1, cell] = 0.0
                site_cells[2, count - 1, cell] = 0.0
        for cell in range(stop - start):
            precision = np.float64(cells.precisions[stratum, start + cell])
            site_cells[0, count - 1, cell] += precision * cells.effects[stratum, start + cell]
            site_cells[1, count - 1, cell] += precision
            group = 0 if cell < main_count else 1
            site_cells[2, count - 1, cell] += precision * cells.figures[stratum, test, group]
    for site in range(count):
        for cell in range(stop - start):
            total = max(site_cells[1, site, cell], 1e-100)
            site_cells[0, site, cell] /= total
            site_cells[2, site, cell] /= total
    return count


@compile_subroutine
def _get_net_chi_square(site_cells: Floats, site: int, cell: int) -> float:
    excess = max(abs(site_cells[0, site, cell]) - site_cells[2, site, cell], 0.0)
    return float(excess * excess * site_cells[1, site, cell])


@compile_subroutine
def _find_direction(
    site_cells: Floats, site_count: int, cell_count: int, main_count: int, direction: Floats
) -> float:
    """Return the fraction of the leading site's significant chi-square in the cells that most sites have."""
    leading, largest = 0, -1.0
    for site in range(site_count):
        total = 0.0
        for cell in range(cell_count):
            total += max(_get_net_chi_square(site_cells, site, cell) - MIN_CELL_CHI_SQUARE, 0.0)
        if total > largest:
            leading, largest = site, total
    square = shared_chi_square = chi_square = 0.0
    for requires_majority in (True, False):
        for cell in range(cell_count):
            term = _get_net_chi_square(site_cells, leading, cell)
            is_used = term > MIN_CELL_CHI_SQUARE
            chi_square += term * (is_used and requires_majority)
            if is_used and requires_majority and cell >= main_count:
                holder_count = 0
                for site in range(site_count):
                    holder_count += site_cells[1, site, cell] > 0
                is_used = 2 * holder_count > site_count
            shared_chi_square += term * (is_used and requires_majority)
            direction[cell] = site_cells[0, leading, cell] * is_used
            square += direction[cell] * direction[cell]
        if square:
            break
    if not square:
        direction[0] = square = 1.0
    for cell in range(cell_count):
        direction[cell] /= math.sqrt(square)
    return shared_chi_square / chi_square if chi_square else 1.0


@compile_subroutine
def _is_confined(figures: Floats, site_count: int) -> bool:
    dependent_count = total = precision = 0.0
    for site in range(site_count):
        weight = (1 - figures[_IS_DEPENDENT, site]) / figures[_VARIANCE, site]
        dependent_count += figures[_IS_DEPENDENT, site]
        total, precision = total + weight * figures[_EFFECT, site], precision + weight
    return bool(0 < 2 * dependent_count <= site_count and abs(total) <= SITE_Z * math.sqrt(precision))


@compile_subroutine
def _project_sites(
    site_cells: Floats, site_count: int, cell_count: int, direction: Floats, figures: Floats, strata: Indices
) -> int:
    """Keep the sites that have most of `direction`, in `figures` and `strata`. Return their number."""
    count = 0
    for site in range(site_count):
        effect = precision = misfit = share = chi_square = largest = freedom = 0.0
        for cell in range(cell_count):
            own_precision = site_cells[1, site, cell]
            if own_precision > 0:
                square, term = direction[cell] * direction[cell], _get_net_chi_square(site_cells, site, cell)
                effect += direction[cell] * own_precision * site_cells[0, site, cell]
                misfit += square * own_precision * site_cells[2, site, cell]
                precision, share = precision + square * own_precision, share + square
                chi_square, largest, freedom = chi_square + term, max(largest, term), freedom + 1
        if share > MIN_PROJECTED_SHARE:
            z_score = max(
                math.sqrt(chi_square) - math.sqrt(freedom - 0.5) + math.sqrt(0.5),
                math.sqrt(largest) - 0.6 * (math.sqrt(math.sqrt(freedom)) - 1),
            )
            figures[_EFFECT, count], figures[_VARIANCE, count] = effect / precision, 1 / precision
            figures[_MISFIT, count], figures[_IS_DEPENDENT, count] = misfit / precision, z_score > SITE_Z
            strata[count], count = strata[site], count + 1
    return count


@compile_subroutine
def _measure_typical_effect(figures: Floats, site_count: int) -> float:
    total = total_weight = 0.0
    for site in range(site_count):
        effect, variance = figures[_EFFECT, site], figures[_VARIANCE, site]
        root = math.sqrt(max(effect * effect - variance, 0.0)) + EFFECT_FLOOR
        weight = 1 / (variance + 4 * EFFECT_FLOOR * EFFECT_FLOOR)
        total, total_weight = total + weight * math.sqrt(math.sqrt(math.sqrt(root))), total_weight + weight
    mean = total / total_weight
    for _ in range(3):
        mean *= mean
    return max(mean - EFFECT_FLOOR, 0.0)


@compile_subroutine
def _orient_effects(figures: Floats, site_count: int) -> float:
    """Return the mean magnitude at the sites that show an effect, and make its sign positive."""
    signed = magnitude = total_weight = pooled = pooled_weight = 0.0
    for site in range(site_count):
        effect, variance = figures[_EFFECT, site], figures[_VARIANCE, site]
        weight = 1 / (variance + EFFECT_FLOOR * EFFECT_FLOOR)
        pooled, pooled_weight = pooled + weight * effect, pooled_weight + weight
        if abs(effect) - figures[_MISFIT, site] > SITE_Z * math.sqrt(variance):
            signed, magnitude = signed + weight * effect, magnitude + weight * abs(effect)
            total_weight += weight
    if not total_weight:
        signed, magnitude, total_weight = pooled, abs(pooled), pooled_weight
    for site in range(site_count if signed < 0 else 0):
        figures[_EFFECT, site] = -figures[_EFFECT, site]
    return magnitude / total_weight


@compile_subroutine
def _compute_density(difference: float, variance: float) -> float:
    base = 1 + min(difference * difference / variance, 150.0) / 128
    for _ in range(6):
        base *= base
    return 1 / (base * math.sqrt(variance))


@compile_subroutine
def _get_biased_variance(figures: Floats, site: int, scale: float) -> float:
    bias, floor = SITE_BIAS_SHARE * figures[_MISFIT, site], NULL_VARIATION * scale
    return float(figures[_VARIANCE, site] + bias * bias + floor * floor)


@compile_subroutine
def _compare_models(
    figures: Floats, site_count: int, scale: float, means: Floats, likelihoods: Floats
) -> float:
    """`means` and `likelihoods` are working memory."""
    null_count, spread = len(NULL_SITE_SHARES), (SHOWN_VARIATION * scale) ** 2
    for model in range(len(EDGE_VARIATIONS)):
        total = total_weight = 0.0
        for site in range(site_count):
            weight = 1 / (_get_biased_variance(figures, site, scale) + (EDGE_VARIATIONS[model] * scale) ** 2)
            total, total_weight = total + weight * figures[_EFFECT, site], total_weight + weight
        means[model] = total / total_weight
    for model in range(len(likelihoods)):
        likelihoods[model] = 1.0
    has_null_site = False
    for site in range(site_count):
        effect, variance = figures[_EFFECT, site], figures[_VARIANCE, site]
        biased_variance, null = _get_biased_variance(figures, site, scale), 0.0
        if not figures[_IS_DEPENDENT, site]:
            null = _compute_density(effect, biased_variance)
            has_null_site |= abs(effect) + 2 * math.sqrt(variance) < scale
        shown = (1 - OPPOSITE_SIGN_SHARE) * _compute_density(effect - scale, variance + spread)
        shown += OPPOSITE_SIGN_SHARE * _compute_density(effect + scale, variance + spread)
        for model in range(null_count):
            likelihoods[model] *= NULL_SITE_SHARES[model] * null + (1 - NULL_SITE_SHARES[model]) * shown
        for model in range(len(EDGE_VARIATIONS)):
            deviation = EDGE_VARIATIONS[model] * scale
            density = _compute_density(effect - means[model], biased_variance + deviation * deviation)
            likelihoods[null_count + model] *= (1 - OUTLIER_SITE_SHARE) * density + OUTLIER_SITE_SHARE * shown
        largest = likelihoods.max()
        for model in range(len(likelihoods)):
            likelihoods[model] = max(likelihoods[model] / largest, 1e-250)
    odds = likelihoods[:null_count].max() / likelihoods[null_count:].max()
    return float(max(min(odds, MAX_ODDS if has_null_site else 1.0), 1 / MAX_ODDS))
