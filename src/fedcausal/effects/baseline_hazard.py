"""A cohort's piecewise constant baseline hazard, which the rounds of a fit estimate with the coefficients.

The family's exposure is the cumulative baseline hazard u(T), scaled to end at 1, so its residual
`event - fitted` is the martingale residual. Its *time terms* h are polynomials of u(T).

Adding `step * g(u)` to the log hazard has the score `event * g(u) - fitted * mean(g)`, where `mean` is over 0
to u. The mean of a polynomial is a polynomial of the same degree. So the site's sums over h determine the
scores and the information of the full likelihood. See journal/baseline-hazard.md.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.polynomial import chebyshev, legendre

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.newton_step import ScoreEquations
from fedcausal.protocol.family_queries import Family, Spline, Term

# Those of `ModelCohort.time_quantiles`.
TIME_PROBABILITIES = np.linspace(0, 1, 21)
_KNOT_VALUES = np.linspace(0, 1, 65)
_MIDPOINTS = (_KNOT_VALUES[1:] + _KNOT_VALUES[:-1]) / 2
# The time terms share one noise floor, so a fit adds degrees only while the highest ones have large steps.
_DEGREE_INCREMENT, _MAX_DEGREE = 2, 6
_MIN_Z_SCORE, _MIN_STEP = 3.0, 0.07
# Limits one round's change of the log hazard, at times with too few events to correct it.
_MAX_LOG_CHANGE = 2.0
_MIN_RISK_SHARE = 0.01


class Baseline(msgspec.Struct, frozen=True):
    # The times at which the cumulative hazard reaches equal steps from 0 to 1.
    knots: tuple[float, ...]
    # The time terms of higher degrees are 0, so a site omits them.
    degree: int = _DEGREE_INCREMENT


def build_constant_baseline(end: float) -> Baseline:
    return Baseline(_round_knots(end * _KNOT_VALUES))


def list_time_terms(time_name: str, baseline: Baseline) -> list[Term]:
    values = np.zeros((_MAX_DEGREE, len(_KNOT_VALUES)))
    values[: baseline.degree] += _evaluate_terms(_KNOT_VALUES, baseline.degree).T[1:].round(6)
    return [(Spline(time_name, baseline.knots, tuple(row)),) for row in values.tolist()]


def apply_baseline(family: Family, baseline: Baseline) -> Family:
    """Return `family` with the exposure and the time terms of `baseline`."""
    assert family.exposure
    name, terms = family.exposure.variable, list(family.terms)
    for index, term in zip(family.time_term_indices, list_time_terms(name, baseline), strict=True):
        terms[index - 1] = term
    exposure = Spline(name, baseline.knots, tuple(_KNOT_VALUES.tolist()))
    return replace(family, terms=tuple(terms), exposure=exposure)


def choose_degree(degree: int, steps: Array, variances: Array) -> int:
    """Return the next round's degree, from the pooled Newton steps of the time terms."""
    is_large = steps**2 > np.maximum(_MIN_Z_SCORE**2 * variances, _MIN_STEP**2)
    return min(
        degree + _DEGREE_INCREMENT * bool(is_large[degree - _DEGREE_INCREMENT : degree].any()), _MAX_DEGREE
    )


def update_baseline(
    baseline: Baseline, time_quantiles: Sequence[float], step: Array, degree: int
) -> Baseline:
    """Add the Newton `step` of the time terms to the log hazard. `degree` is that of the result."""
    weights = step[: baseline.degree] @ _build_directions(baseline, time_quantiles)[1:]
    changes = (_evaluate_terms(_MIDPOINTS, baseline.degree) @ weights).clip(-_MAX_LOG_CHANGE, _MAX_LOG_CHANGE)
    cumulative = np.append(0, np.cumsum(np.exp(changes)))
    return Baseline(
        _round_knots(np.interp(_KNOT_VALUES, cumulative / cumulative[-1], baseline.knots)), degree
    )


def convert_equations(
    equations: ScoreEquations, time_indices: list[int], baseline: Baseline, time_quantiles: Sequence[float]
) -> ScoreEquations:
    """Replace the sums over the time terms by those of the likelihood in the baseline's directions."""
    degree, size = baseline.degree, len(equations.scores)
    indices, directions = [0, *time_indices[:degree]], _build_directions(baseline, time_quantiles)
    # Gauss-Legendre quadrature gives the exact mean over 0 to each midpoint of a product of two directions.
    nodes, node_weights = legendre.leggauss(degree + 1)
    terms = _evaluate_terms(_MIDPOINTS, degree)
    node_values = _evaluate_terms(np.outer(_MIDPOINTS, (nodes + 1) / 2), degree) @ directions.T
    # The rows express each direction, and its mean, in the site's terms.
    values: Array = np.eye(size)
    means = values.copy()
    values[np.ix_(indices, indices)] = directions
    means[np.ix_(indices, indices)] = np.linalg.lstsq(terms, node_weights / 2 @ node_values)[0].T
    differences: Array = np.subtract(values, means)
    scores = values @ equations.scores + differences @ equations.information[0]
    score_variances = _propagate_variances(values, equations.score_variances)
    score_variances += _propagate_variances(differences, equations.information_variances[0])
    information = means @ equations.information @ means.T
    variances = _propagate_variances(means, _propagate_variances(means, equations.information_variances).T)

    # Among the time terms, the information is the mean of the product, and not the product of the means.
    first, second = np.triu_indices(len(indices))
    rows, columns, is_inner = np.take(indices, first), np.take(indices, second), first > 0
    mean_products = node_weights / 2 @ (node_values[:, :, first] * node_values[:, :, second])
    products = terms[:, first] * terms[:, second]
    weights = np.asarray(np.linalg.lstsq(products, mean_products[:, is_inner], 1e-9)[0].T, np.float64)
    for matrix, entries in (
        (information, weights @ equations.information[rows, columns]),
        (variances, _propagate_variances(weights, equations.information_variances[rows, columns])),
    ):
        matrix[rows[is_inner], columns[is_inner]] = matrix[columns[is_inner], rows[is_inner]] = entries
    scales = equations.scales.copy()
    scales[indices] = scales[0]
    return equations._replace(
        scores=scores,
        score_variances=score_variances,
        information=information,
        information_variances=variances,
        scales=scales,
    )


def _build_directions(baseline: Baseline, time_quantiles: Sequence[float]) -> Array:
    """Return polynomials of u that are orthonormal over the expected events, as weights of the terms."""
    times = np.interp(_MIDPOINTS, _KNOT_VALUES, baseline.knots)
    weights = np.interp(times, time_quantiles, 1 - TIME_PROBABILITIES).clip(_MIN_RISK_SHARE)
    terms = _evaluate_terms(_MIDPOINTS, baseline.degree)
    return np.linalg.inv(np.linalg.cholesky(terms.T * (weights / weights.sum()) @ terms))


def _evaluate_terms(cumulative_hazards: Array, degree: int) -> Array:
    """Append an axis of Chebyshev polynomials, from degree 0. They have the least magnitude, and so noise."""
    return np.asarray(chebyshev.chebvander(2 * cumulative_hazards - 1, degree), np.float64)


def _propagate_variances(weights: Array, variances: Array) -> Array:
    """Return the variances of `weights @ values`. One that reads an unreleased value is infinite."""
    is_unknown = (np.abs(weights) > 1e-9) @ np.isinf(variances)
    return np.where(is_unknown, np.inf, weights**2 @ np.where(np.isinf(variances), 0.0, variances))


def _round_knots(knots: Array) -> tuple[float, ...]:
    return tuple(float(f"{knot:.10g}") for knot in knots.tolist())
