"""Each cohort's score equations, from a family's released sums, and the error of solving them in one step."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedcausal.effects.baseline_hazard import Baseline
from fedcausal.effects.fit_records import Estimand, ModelCohort
from fedcausal.effects.meta_analysis import NORMAL_QUANTILE, Array, estimate_between_variance
from fedcausal.effects.newton_step import ScoreEquations, Steps, compute_steps
from fedcausal.effects.reporting import CohortEstimate
from fedcausal.effects.results import is_ratio
from fedcausal.protocol.family_queries import CURVE_BASIS_SIZE, Curve, Term
from fedcausal.queries.family.answer import FamilySums

# The prior deviation of a cohort's residual variance, relative to the pooled one.
_DISPERSION_DEVIATION = 0.3
_MIN_RESIDUAL_DEVIATION = 0.03
# One Newton step errs by half the difference that the exposure makes to the mean squared change of the
# predictor. This is the share of that mean which the allowance takes for the difference.
_CURVATURE_SHARE = 0.5
# A covariate that acts in a step confounds through all polynomials. Those beyond a model's degree add up to
# at most this multiple of the confounding that the upper half of its own removes. The first is for the full
# basis, after its correction. The second is reached where the step gives degree 3 a coefficient of 0.
_FULL_OMITTED_RATIO, _PARTIAL_OMITTED_RATIO = 3.0, 6.0
# The prior deviation of what one term adds to the predictor in the last step.
_TYPICAL_STEP = 0.05
# A squared step of this many variances is not taken for noise.
_LARGE_STEP_RATIO = 4.0
_MAX_VARIANCE_INFLATION = 50.0
# Predictors vary within a group, so its mean weight falls more slowly than the weight of its mean predictor.
_UPWARD_SHIFT_SHARE, _MAX_WEIGHT_SHIFT = 0.7, 2.0
# A larger change of the predictor leaves an error that this allowance may not cover.
MAX_REMAINING_STEP = 0.8


class CohortSums(NamedTuple):
    cohort: ModelCohort
    sums: FamilySums
    # The coefficients at which `sums` were computed.
    start: Array
    baseline: Baseline | None = None


class PooledStep(NamedTuple):
    """Each coefficient's random-effects mean. One that no cohort estimates has an infinite variance."""

    means: Array
    variances: Array
    between_variances: Array


class Solution(NamedTuple):
    equations: list[ScoreEquations]
    steps: Steps
    # Of the steps.
    pooled: PooledStep

    @property
    def mean_products(self) -> Array:
        return self.steps.mean_products

    def measure_step(self, step: Array) -> float:
        """Return the root mean square of the change that `step` makes to the linear predictor."""
        return math.sqrt(max(float(step @ self.mean_products @ step), 0.0))


def build_equations(item: CohortSums, dispersion: float) -> ScoreEquations:
    sums, correlations = item.sums, np.eye(len(item.start))
    for row, column, value in item.cohort.correlations:
        correlations[row, column] = correlations[column, row] = value
    return ScoreEquations(
        item.start,
        sums.scores,
        np.where(sums.is_released, sums.score_deviations**2, np.inf),
        sums.information,
        np.where(sums.is_pair_released, sums.information_deviations**2, np.inf),
        np.array(item.cohort.scales),
        correlations,
        dispersion,
    )


def estimate_dispersions(estimand: Estimand, items: Sequence[CohortSums]) -> Array:
    """Return each cohort's ratio of the scores' variance to their information.

    It is the residual variance of a linear model, and the overdispersion of a count. The model's own variance
    of 1 is right for odds, and an upper bound for a risk ratio and a hazard ratio.
    """
    if estimand.measure not in ("slope", "risk_difference", "rate_ratio"):
        return np.ones(len(items))
    totals = np.array([max(item.sums.information[0, 0], item.cohort.scales[0] ** 2 / 10) for item in items])
    values = np.array([item.sums.residual_square_sum for item in items]) / totals
    variances = (np.array([item.sums.residual_square_deviation for item in items]) / totals) ** 2
    # Without the covariates: the response's variance, over the variance function.
    priors = np.array([item.cohort.response_deviation**2 for item in items])
    least = priors * _MIN_RESIDUAL_DEVIATION**2
    if estimand.measure == "rate_ratio":
        priors, least = priors / [item.cohort.response_mean for item in items], np.ones(len(items))
    weights = 1 / (variances / priors**2 + _DISPERSION_DEVIATION**2)
    # The noise counts toward the larger variance, up to that without the covariates.
    error = math.sqrt(weights**2 @ (variances / priors**2)) / weights.sum()
    share = float(weights @ (values / priors) / weights.sum())
    means = priors * max(share, min(max(share, 0.0) + error, 1.0))
    prior_variances = (_DISPERSION_DEVIATION * means) ** 2 + least**2
    return np.asarray(np.maximum(means + (values - means) / (1 + variances / prior_variances), least))


def estimate_mean_weight(estimand: Estimand, items: Sequence[CohortSums], solution: Solution) -> float:
    """Return the dispersion of a hazard ratio's contrast, which is the mean weight of the records behind it.

    The log link gives a record the weight w = 1 / sqrt(1 + c * exp(2 * predictor)). The information sums w h
    and the scores' variance w**2 h, whose total is the sum of squared residuals. That determines c. The two
    groups of the exposure then get the weights of their mean predictors, and the smaller group counts most.
    """
    total = sum(item.sums.information[0, 0] for item in items)
    error = math.hypot(*(item.sums.residual_square_deviation for item in items))
    square_sum = sum(item.sums.residual_square_sum for item in items) + NORMAL_QUANTILE * error
    if not (estimand.exposed_share and 0 < square_sum < total):
        return 1.0
    products, coefficients = solution.mean_products, np.mean([item.start for item in items], axis=0)
    # Of the information. The exposure's term is centered at its share of the records.
    share = float(np.clip(estimand.exposed_share + products[0, 1], 1e-3, 1 - 1e-3))
    covariance = (products[1] - products[0, 1] * products[0]) @ coefficients
    shifts = np.clip(covariance / np.array([share, share - 1]), -_MAX_WEIGHT_SHIFT, _MAX_WEIGHT_SHIFT)
    shifts = np.minimum(shifts, _UPWARD_SHIFT_SHARE * shifts)
    weights = 1 / np.sqrt(1 + ((total / square_sum) ** 2 - 1) * np.exp(2 * shifts))
    return float(weights @ [1 - share, share])


def estimate_residual_deviation(items: Sequence[CohortSums], solution: Solution) -> float:
    """Return a linear model's residual deviation after the pooled step, relative to the response's."""
    weights = np.square([item.cohort.scales[0] for item in items])
    total = np.average([item.cohort.response_deviation**2 for item in items], weights=weights)
    residual = np.average([item.dispersion for item in solution.equations], weights=weights)
    residual -= solution.measure_step(solution.pooled.means) ** 2
    return math.sqrt(min(max(residual / total, 0.01), 1.0))


def solve_equations(equations: list[ScoreEquations]) -> Solution:
    steps = compute_steps(equations)
    is_free, is_estimated = steps.is_free.T, np.asarray(steps.is_free.any(axis=0))
    variances, predicted = (
        np.where(is_free, np.einsum("cii->ic", item), np.inf)[is_estimated]
        for item in (steps.covariances, steps.predicted_covariances)
    )
    is_free, values = is_free[is_estimated], steps.steps.T[is_estimated]
    between_variances = estimate_between_variance(values, variances)
    weights = 1 / (predicted + between_variances[:, None])
    weights /= weights.sum(axis=1, keepdims=True)
    totals = np.where(is_free, variances + between_variances[:, None], 0.0)
    pooled = np.tile([[0.0], [math.inf], [0.0]], len(is_estimated))
    pooled[:, is_estimated] = np.vecdot(weights, values), np.vecdot(weights**2, totals), between_variances
    return Solution(equations, steps, PooledStep(*pooled))


def shrink_step(solution: Solution, deviations: Array) -> Array:
    """Return the posterior mean of the pooled step, whose terms change the predictor by about `deviations`.

    A step that far exceeds its noise is kept, whatever its size.
    """
    pooled, is_known = solution.pooled, np.isfinite(solution.pooled.variances)
    weights = np.square([item.scales[0] for item in solution.equations]) ** 2
    covariances = np.tensordot(weights, solution.steps.covariances, 1)[np.ix_(is_known, is_known)]
    factors = np.sqrt(pooled.variances[is_known] / covariances.diagonal())
    dispersion = np.median([item.dispersion for item in solution.equations])
    priors = dispersion * deviations**2 / solution.mean_products.diagonal().clip(1e-300)
    priors = np.maximum(priors, pooled.means**2 - _LARGE_STEP_RATIO * pooled.variances)[is_known]
    step = np.zeros(len(is_known))
    step[is_known] = priors * np.linalg.solve(
        covariances * np.outer(factors, factors) + np.diag(priors), pooled.means[is_known]
    )
    return step


def estimate_true_step(solution: Solution) -> tuple[Array, Array]:
    """Return the pooled step and the variances between cohorts, without most of what the noise adds."""
    pooled = solution.pooled
    # Noise alone gives some estimates of the variance between cohorts that are above 0.
    typical_variances = np.median(np.einsum("cii->ci", solution.steps.covariances), axis=0)
    thresholds = typical_variances * 3 * math.sqrt(2 / max(len(solution.equations) - 1, 1))
    step = shrink_step(solution, np.full(len(pooled.means), _TYPICAL_STEP))
    return step, np.maximum(pooled.between_variances - thresholds, 0.0)


def measure_remaining_step(solution: Solution) -> float:
    """Return the root mean square of the change that a cohort's predictor needs."""
    step, between_variances = estimate_true_step(solution)
    return math.sqrt(solution.measure_step(step) ** 2 + solution.mean_products.diagonal() @ between_variances)


def list_estimates(
    estimand: Estimand,
    terms: Sequence[Term],
    items: Sequence[CohortSums],
    solution: Solution,
    removed_square: float = 0.0,
) -> list[CohortEstimate]:
    """Return each cohort's contrasts, with allowances for what the model and its one Newton step omit.

    `terms` are those of the equations, without the intercept. `removed_square` is the mean square of a part
    of the predictor that the equations no longer have.
    """
    factors, steps = [item.cohort.exposure_factor or 1.0 for item in items], solution.steps
    sizes = np.outer(factors, [contrast.size for contrast in estimand.contrasts])
    true_step, between_variances = estimate_true_step(solution)
    true_squares = np.maximum(true_step**2, solution.pooled.means**2 - solution.pooled.variances)
    curvature = _CURVATURE_SHARE * (measure_remaining_step(solution) ** 2 + removed_square) / 2
    # Its axes are the cohort, the contrast and the coefficient.
    weights = np.array([build_contrast_weights(item.cohort, len(true_step)) for item in items])
    correction, omitted_confounding = _extrapolate_polynomials(terms, weights, solution)
    starts, score_variances, scales = (
        np.array([getattr(item, name) for item in solution.equations])
        for name in ("start", "score_variances", "scales")
    )
    # The error of the information multiplies the step.
    sensitivities, shared_errors = weights @ steps.inverses, steps.shared_variances @ true_squares
    own_squares = steps.steps**2 - np.einsum("cii->ci", steps.covariances)
    squares = np.maximum(true_squares + between_variances, own_squares * weights.any(axis=1))
    own_errors = np.einsum("cij,cj->ci", steps.information_variances, squares) - shared_errors
    biases = NORMAL_QUANTILE * np.sqrt(np.einsum("cki,ci->ck", sensitivities**2, shared_errors))
    if is_ratio(estimand.measure):
        biases = np.hypot(biases, sizes * curvature + (weights @ true_step) ** 2 / (2 * sizes))
    biases = np.hypot(biases, omitted_confounding)
    covariances = (
        weights @ steps.covariances @ weights.mT + sensitivities * own_errors[:, None] @ sensitivities.mT
    )
    predicted = weights @ steps.predicted_covariances @ weights.mT
    dispersions = np.array([item.dispersion for item in solution.equations])
    sampling_variances = dispersions[:, None] * (sensitivities * weights).sum(axis=2)
    is_usable = np.asarray(weights.any(axis=2) & ~(weights * ~steps.is_free[:, None]).any(axis=2))
    values = np.einsum("cki,ci->ck", weights, starts + steps.steps) + correction
    start_values = np.einsum("cki,ci->ck", weights, starts)
    # A contrast's first term is the exposure's own.
    noises = np.take_along_axis(
        np.sqrt(score_variances) / scales.clip(1e-9) ** 2, (weights != 0).argmax(axis=2), 1
    )
    return [
        CohortEstimate(
            item.cohort,
            item.sums.record_count,
            values[row],
            covariances[row],
            predicted[row],
            sampling_variances[row],
            is_usable[row],
            biases[row] + (item.cohort.tail_biases or 0.0) + (item.cohort.merged_biases or 0.0),
            start_values[row],
            noises[row],
        )
        for row, item in enumerate(items)
    ]


def _extrapolate_polynomials(
    terms: Sequence[Term], weights: Array, solution: Solution
) -> tuple[Array, Array]:
    """Return what polynomials of higher degrees would add to each contrast, and a bound on its error."""
    degrees: dict[str, dict[int, int]] = {}
    for index, term in enumerate(terms, 1):
        if len(term) == 1 and isinstance(term[0], Curve):
            degrees.setdefault(term[0].variable, {})[index] = len(term[0].loadings)
    steps, (corrections, bounds) = solution.steps, np.zeros((2, weights.shape[1]))
    coefficients = np.array([item.start for item in solution.equations]) + steps.steps
    sizes = np.square([item.scales[0] for item in solution.equations])[:, None] * weights.any(axis=2)
    shares = sizes / sizes.sum(axis=0).clip(1e-300)
    for own_degrees in degrees.values():
        upper = [
            index for index, degree in own_degrees.items() if degree > max(2, max(own_degrees.values()) / 2)
        ]
        # What the terms `upper` add to each contrast, by being in the model. A term that a cohort does
        # not estimate has a row of zeros.
        blocks = steps.inverses[:, upper][:, :, upper] + np.eye(len(upper)) * ~steps.is_free[:, upper, None]
        loadings = shares[:, :, None] * (weights @ steps.inverses[:, :, upper] @ np.linalg.inv(blocks))
        mean_shifts = np.einsum("cki,ci->k", loadings, coefficients[:, upper])
        variances = np.einsum("cki,cij,ckj->k", loadings, steps.covariances[:, upper][:, :, upper], loadings)
        # A smooth confounder can act through low degrees, but not through the upper half of all.
        is_full = max(own_degrees.values()) == CURVE_BASIS_SIZE
        corrections += mean_shifts * is_full
        # The error of the coefficients adds `variances` to the square, and confounds nothing.
        ratio = _FULL_OMITTED_RATIO if is_full else _PARTIAL_OMITTED_RATIO
        bounds += ratio * np.sqrt(np.maximum(mean_shifts**2 - variances, 0.0))
    return corrections, bounds


def is_exposure_determined(solution: Solution) -> bool:
    """Return whether the covariates explain nearly all of the variance of the exposure's first term."""
    steps = solution.steps
    products = steps.inverses[:, 1, 1] * np.array([item.information[1, 1] for item in solution.equations])
    return bool(
        steps.is_free[:, 1].any() and np.median(products[steps.is_free[:, 1]]) > _MAX_VARIANCE_INFLATION
    )


def build_contrast_weights(cohort: ModelCohort, size: int) -> Array:
    weights = np.zeros((len(cohort.contrasts), size))
    for contrast_index, entries in enumerate(cohort.contrasts):
        for index, weight in entries:
            weights[contrast_index, index] = weight
    return weights
