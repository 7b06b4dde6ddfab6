"""Whether the sites replicate the effect of a moment test, in plain NumPy. This is its specification.

A search runs `kernel/replication.py`, which tests compare with this file. Each site gets one estimate e_k,
with the variance v_k and the bias bound b_k. Two models of those estimates are then compared:

    minority  At least half of the sites have no effect. The others have one of about the shown size s, as
              an error of measurement or a missing variable would give it.
    edge      The effects have one normal distribution, which may be narrow or wide.

The first is the likelier only if the sites without an effect lie tightly around 0. A set that cancels an edge
gives some sites a small effect too, but those lie within the spread of the others.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedcausal.independence import parameters
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.statistic import MAIN, NONLINEAR, StratumEstimate
from fedcausal.independence.parameters import EFFECT_FLOOR, SITE_Z


class Replication(NamedTuple):
    """The fields of `REPLICATION_DTYPE`."""

    typical_effect: float = 0.0
    shown_effect: float = 0.0
    minority_odds: float = 0.0


def measure_replication(
    estimates: Sequence[StratumEstimate | None], stratum_sites: Sequence[int], z_score: float
) -> Replication:
    """The result is 0 unless `z_score`, which is over all sites, or one stratum's cell is significant."""
    strata = [item for item in estimates if item]
    chi_squares = [(item.effects**2 * item.precisions)[item.groups <= NONLINEAR].max() for item in strata]
    if z_score <= parameters.NOTABLE_Z and max(chi_squares, default=0) <= SITE_Z**2:
        return Replication()
    sites = np.array([site for site, item in zip(stratum_sites, estimates, strict=True) if item])
    is_main = strata[0].groups[strata[0].groups <= NONLINEAR] == MAIN
    cells = pool_cohorts(strata, sites)
    direction, shared_fraction = find_direction(*cells, is_main)
    effects, variances, bounds, is_dependent = project_cells(*cells, direction)
    if not len(effects):
        return Replication()
    # A power mean with the exponent 1 / 8 is close to the geometric mean, and needs no logarithm.
    roots = np.sqrt(np.sqrt(np.sqrt(np.sqrt(np.maximum(effects**2 - variances, 0)) + EFFECT_FLOOR)))
    typical_effect = np.average(roots, weights=1 / (variances + 4 * EFFECT_FLOOR**2)) ** 8 - EFFECT_FLOOR
    weights, is_shown = (
        1 / (variances + EFFECT_FLOOR**2),
        np.abs(effects) - bounds > SITE_Z * np.sqrt(variances),
    )
    mean = np.average(effects, weights=weights * is_shown if is_shown.any() else weights)
    shown_effect = np.average(np.abs(effects), weights=weights * is_shown) if is_shown.any() else abs(mean)
    odds = compare_models(np.sign(mean) * effects, variances, bounds, is_dependent, shown_effect)
    if not shared_fraction and is_dependent.any():
        odds = parameters.MAX_ODDS
    elif shared_fraction < parameters.MIN_SHARED_FRACTION and is_confined(effects, variances, is_dependent):
        # The estimates omit most of the effect, so their agreement is no evidence of an edge.
        odds = max(odds, 1)
    return Replication(max(typical_effect, 0), shown_effect, odds)


def pool_cohorts(strata: Sequence[StratumEstimate], sites: np.ndarray) -> tuple[Floats, Floats, Floats]:
    """Return the effects, precisions and bias bounds by (site, cell). A site's cohorts count as one."""
    groups = strata[0].groups.ravel()
    cells = np.flatnonzero(groups <= NONLINEAR)
    precisions = np.array([item.precisions.ravel()[cells] for item in strata])
    effects = np.array([item.effects.ravel()[cells] for item in strata])
    bounds = np.array([item.bias_bounds[groups[cells]] for item in strata])
    totals, effect_sums, bound_sums = (
        np.add.reduceat(precisions * item, np.flatnonzero(np.diff(sites, prepend=-1)))
        for item in (1, effects, bounds)
    )
    return effect_sums / totals.clip(1e-100), totals, bound_sums / totals.clip(1e-100)


def find_direction(
    effects: Floats, precisions: Floats, bounds: Floats, is_main: np.ndarray
) -> tuple[Floats, float]:
    """Return the significant cells of the site with the greatest chi-square, and the fraction of their
    chi-square that lies in cells that most sites have.

    An artefact can give one site polynomial features that the others do not need. So the nonlinear cells that
    at most half of the sites have count only if no other cell is significant, and then cannot replicate.
    """
    terms = np.maximum(np.abs(effects) - bounds, 0) ** 2 * precisions
    leading = np.maximum(terms - parameters.MIN_CELL_CHI_SQUARE, 0).sum(axis=1).argmax()
    is_significant = terms[leading] > parameters.MIN_CELL_CHI_SQUARE
    is_shared = is_significant & (is_main | (2 * np.count_nonzero(precisions, axis=0) > len(precisions)))
    direction = effects[leading] * (is_shared if is_shared.any() else is_significant)
    direction[0] += not direction.any()
    total = terms[leading, is_significant].sum()
    return direction / np.sqrt((direction**2).sum()), terms[leading, is_shared].sum() / total if total else 1


def is_confined(effects: Floats, variances: Floats, is_dependent: Floats) -> bool:
    """Return whether at most half of the sites show a dependence, and the others together show no effect."""
    precisions = (is_dependent == 0) / variances
    is_shown = abs((precisions * effects).sum()) > SITE_Z * np.sqrt(precisions.sum())
    return bool(0 < 2 * is_dependent.sum() <= len(effects) and not is_shown)


def project_cells(
    effects: Floats, precisions: Floats, bounds: Floats, direction: Floats
) -> tuple[Floats, ...]:
    """Return e_k, v_k, b_k, and whether any cells of the site show a dependence.

    e_k is the slope of the site's cells on `direction`. A site that lacks those cells, such as the contrast
    of a level that it does not use, has no estimate.
    """
    terms = np.maximum(np.abs(effects) - bounds, 0) ** 2 * precisions
    has_cells = (direction**2 * (precisions > 0)).sum(axis=1) > parameters.MIN_PROJECTED_SHARE
    effects, precisions, bounds, terms = (item[has_cells] for item in (effects, precisions, bounds, terms))
    variances, counts = 1 / (direction**2 * precisions).sum(axis=1), np.count_nonzero(precisions, axis=1)
    # That of all cells, or of the largest with an allowance for their number. For one cell both are exact.
    z_scores = np.maximum(
        np.sqrt(terms.sum(axis=1)) - np.sqrt(counts - 0.5) + np.sqrt(0.5),
        np.sqrt(terms.max(axis=1, initial=0)) - 0.6 * (np.sqrt(np.sqrt(counts)) - 1),
    )
    return (
        variances * (direction * precisions * effects).sum(axis=1),
        variances,
        variances * (direction**2 * precisions * bounds).sum(axis=1),
        z_scores > SITE_Z,
    )


def compare_models(
    effects: Floats, variances: Floats, bounds: Floats, is_dependent: Floats, scale: float
) -> float:
    """Return the likelihood ratio of the best minority model to the best edge model. `scale` is s.

    It is at most 1 unless a site without any dependence excludes s.
    """
    if not scale:
        return 0.0
    biased = variances + (parameters.SITE_BIAS_SHARE * bounds) ** 2 + (parameters.NULL_VARIATION * scale) ** 2
    null, spread = (
        compute_density(effects, biased) * (is_dependent == 0),
        (parameters.SHOWN_VARIATION * scale) ** 2,
    )
    shown = (1 - parameters.OPPOSITE_SIGN_SHARE) * compute_density(effects - scale, variances + spread)
    shown += parameters.OPPOSITE_SIGN_SHARE * compute_density(effects + scale, variances + spread)
    minority = max((share * null + (1 - share) * shown).prod() for share in parameters.NULL_SITE_SHARES)
    edge, share = 0.0, parameters.OUTLIER_SITE_SHARE
    for variation in parameters.EDGE_VARIATIONS:
        totals = biased + (variation * scale) ** 2
        densities = compute_density(effects - np.average(effects, weights=1 / totals), totals)
        edge = max(edge, ((1 - share) * densities + share * shown).prod())
    has_null_site = ((is_dependent == 0) & (np.abs(effects) + 2 * np.sqrt(variances) < scale)).any()
    return float(
        np.clip(minority / edge, 1 / parameters.MAX_ODDS, parameters.MAX_ODDS if has_null_site else 1)
    )


def compute_density(differences: Floats, variances: Floats) -> Floats:
    """Return about a multiple of the normal density, without `exp`. It is constant beyond 12 errors."""
    return np.asarray(
        1 / ((1 + np.minimum(differences**2 / variances, 150) / 128) ** 64 * np.sqrt(variances))
    )
