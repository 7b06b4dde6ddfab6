"""A synthetic population with a cohort's marginals and covariances, and a logistic outcome.

Covariates add on the scale of log odds, but a covariance removes them on the scale of risks, which biases an
odds ratio and can reverse its sign. In this population the true odds ratios are known, and so is that bias.
"""

import math
from functools import cache
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.moments import Moments
from fedcausal.effects.regression import EXPOSURE, OUTCOME
from fedcausal.effects.scales import MAX_REPORTED_LEVEL_COUNT, LevelScale, NumericScale, Scale

MAX_COVARIATE_COUNT = 12
# Only the reference and the commonest other levels of a covariate or outcome depend on the other variables.
MAX_MODELLED_LEVEL_COUNT = 6

_POINT_COUNT = 4096
# One for each variable. Multiples of their square roots fill the unit cube evenly.
_PRIMES = (2, 3, 5, 7, 11, 13, 17, 19, 23, 29, 31, 37, 41)
# An exposure with up to this many levels takes each of them at every point.
_MAX_ENUMERATED_LEVEL_COUNT = 3
_MAX_NEWTON_STEP_COUNT = 30
# Of the fit of an exposure's levels, whose time grows with the square of this.
_MAX_PARAMETER_COUNT = 800
# The prior deviation of a standardized coefficient of a variable's first feature, and of a later one.
_FIRST_PRIOR_DEVIATION, _LATER_PRIOR_DEVIATION = 1.0, 0.3
# The same for the difference in log odds across a feature's whole range.
_RANGE_PRIOR_DEVIATION = 3.0
# Keeps a coefficient finite where a covariate rules out a level.
_MIN_RELATIVE_RIDGE = 1e-3


class Population(NamedTuple):
    # Of the exposure's, the outcome's and the covariates' features, in that order.
    covariances: Array
    means: Array
    # The axes are the exposure's levels, or its unit, and the outcome's levels, without the references.
    log_odds_ratios: Array


def build_population(moments: Moments, scales: list[Scale], cohort: int, covariates: list[int]) -> Population:
    """`covariates` are indices of `scales` and of `moments.blocks`."""
    builder = _Builder(moments, cohort)
    for index in sorted(covariates, key=lambda index: isinstance(scales[index], NumericScale)):
        builder.add_variable(scales[index], moments.blocks[index], is_exposure=False)
    exposure, outcome = scales[EXPOSURE], scales[OUTCOME]
    assert isinstance(outcome, LevelScale)
    exposure_block, outcome_block = moments.blocks[EXPOSURE], moments.blocks[OUTCOME]
    builder.add_variable(exposure, exposure_block, is_exposure=True)
    # The outcome depends on the exposure's value or levels, not on its other features.
    terms = (
        exposure.coefficients[cohort, None]
        if isinstance(exposure, NumericScale)
        else exposure.coefficients[cohort, 1:]
    )
    is_covariate = builder.columns >= outcome_block.stop
    projection = np.eye(len(builder.columns))[:, is_covariate]
    padded_terms = np.zeros((len(builder.columns), len(terms)))
    padded_terms[~is_covariate] = terms.T
    risks, slopes = builder.fit_levels(outcome, outcome_block, np.hstack([padded_terms, projection]))
    table, weights = outcome.features[cohort], builder.weights
    values = np.hstack([builder.values, risks @ table])
    means = weights @ values
    covariances = ((values - means) * weights[:, None]).T @ (values - means)
    own, shares = slice(len(builder.columns), None), weights @ risks
    covariances[own, own] = (table * shares[:, None]).T @ table - np.outer(means[own], means[own])
    order = np.argsort(np.r_[builder.columns, outcome_block])
    return Population(covariances[np.ix_(order, order)], means[order], slopes[: len(terms)])


class _Builder:
    """Weighted points, to which each variable is added with its covariances with the earlier ones."""

    def __init__(self, moments: Moments, cohort: int) -> None:
        self._cohort, self._covariances, self._noise = (
            cohort,
            moments.covariances[cohort],
            moments.noise[cohort],
        )
        self._primes = iter(_PRIMES)
        self.values, self.weights = np.zeros((_POINT_COUNT, 0)), np.full(_POINT_COUNT, 1 / _POINT_COUNT)
        # The feature of `moments` that each column of `values` holds.
        self.columns: NDArray[np.intp] = np.zeros(0, np.intp)
        self._prior_deviations = np.zeros(0)

    def add_variable(self, scale: Scale, block: slice, is_exposure: bool) -> None:
        uniforms = (np.arange(_POINT_COUNT) + 0.5) * math.sqrt(next(self._primes)) % 1
        table = scale.features[self._cohort, :, : block.stop - block.start]
        prior_deviations = np.full(table.shape[1], _FIRST_PRIOR_DEVIATION)
        if isinstance(scale, NumericScale):
            codes = self._draw_numeric_codes(scale, block.start, uniforms)
            prior_deviations[1:] = _LATER_PRIOR_DEVIATION
        else:
            # Each reported level of the exposure has its own confounding, and so its own bias.
            level_count = min(MAX_REPORTED_LEVEL_COUNT, _MAX_PARAMETER_COUNT // (len(self.columns) + 1))
            level_count = max(level_count * is_exposure, MAX_MODELLED_LEVEL_COUNT)
            risks = self.fit_levels(scale, block, np.eye(len(self.columns)), level_count)[0]
            if is_exposure and len(table) <= _MAX_ENUMERATED_LEVEL_COUNT:
                codes = np.tile(np.arange(len(table)), _POINT_COUNT)
                self.values = np.repeat(self.values, len(table), axis=0)
                self.weights = (self.weights[:, None] * risks).ravel()
            else:
                # A rare level gets more points, of less weight.
                cumulative = np.cumsum(np.sqrt(risks), axis=1)
                codes = (cumulative[:, :-1] < uniforms[:, None] * cumulative[:, -1:]).sum(axis=1)
                self.weights = self.weights * np.sqrt(risks[np.arange(len(codes)), codes]) * cumulative[:, -1]
                self.weights /= self.weights.sum()
        self.values = np.hstack([self.values, table[codes]])
        self.columns = np.r_[self.columns, block]
        self._prior_deviations = np.r_[self._prior_deviations, prior_deviations]

    def fit_levels(
        self, scale: LevelScale, block: slice, projection: Array, level_count: int = MAX_MODELLED_LEVEL_COUNT
    ) -> tuple[Array, Array]:
        """Return each point's probabilities of the levels, and the slopes on the columns of `projection`."""
        shares = np.maximum(scale.weights[self._cohort], 1e-9)
        shares /= shares.sum()
        modelled = slice(1, level_count)
        indicators = scale.coefficients[self._cohort, modelled, : block.stop - block.start]
        design, deviations = self._standardize(projection)
        targets = projection.T @ self._covariances[self.columns, block] @ indicators.T / deviations[:, None]
        noise_variances = (projection**2).T @ self._noise[self.columns, block] ** 2 @ (indicators**2).T
        prior_deviations = (self._prior_deviations[:, None] * (projection != 0)).max(axis=0, initial=1e-3)
        # A rare level's standardized coefficient is small, however large its odds ratio.
        ranges = np.ptp(design, axis=0)
        prior_deviations = np.minimum(prior_deviations, _RANGE_PRIOR_DEVIATION / np.maximum(ranges, 1))
        information = shares[modelled] * (1 - shares[modelled])
        ridges = noise_variances / (deviations * prior_deviations)[:, None] ** 2 / information
        risks, slopes = _fit_multinomial(
            design, self.weights, shares, targets, ridges + _MIN_RELATIVE_RIDGE * information
        )
        return risks, slopes / deviations[:, None]

    def _draw_numeric_codes(self, scale: NumericScale, feature: int, uniforms: Array) -> NDArray[np.intp]:
        """Rank the points by a linear score with normal errors, and give the ranks the marginal."""
        design, deviations = self._standardize(np.eye(len(self.columns)))
        variance = max(self._covariances[feature, feature], 1e-12)
        targets = self._covariances[self.columns, feature] / deviations / math.sqrt(variance)
        ridges = (self._noise[self.columns, feature] / deviations / self._prior_deviations) ** 2 / variance
        slopes = np.linalg.solve((design.T * self.weights) @ design + np.diag(ridges + 1e-3), targets)
        errors = _list_normal_scores()[(uniforms * _POINT_COUNT).astype(np.intp)]
        order = np.argsort(design @ slopes + math.sqrt(max(1 - slopes @ targets, 1e-3)) * errors)
        ranks = np.empty(_POINT_COUNT)
        ranks[order] = np.cumsum(self.weights[order]) - self.weights[order] / 2
        return np.searchsorted(np.cumsum(scale.weights[self._cohort])[:-1], ranks)

    def _standardize(self, projection: Array) -> tuple[Array, Array]:
        """A constant column becomes 0, with an infinite deviation."""
        centered = (self.values - self.weights @ self.values) @ projection
        deviations = np.sqrt(self.weights @ centered**2)
        deviations[deviations < 1e-6 * np.abs(projection).max(axis=0, initial=0) + 1e-300] = np.inf
        return centered / deviations, deviations


@cache
def _list_normal_scores() -> Array:
    return np.array([NormalDist().inv_cdf((index + 0.5) / _POINT_COUNT) for index in range(_POINT_COUNT)])


def _fit_multinomial(
    design: Array, weights: Array, shares: Array, covariances: Array, ridges: Array
) -> tuple[Array, Array]:
    """Return the probabilities and slopes with which levels 1, 2, ... have `covariances` with `design`."""
    count = covariances.shape[1]
    design = np.column_stack([np.ones(len(design)), design])
    targets, ridges = (
        np.vstack([shares[1 : count + 1], covariances]),
        np.vstack([np.full(count, 1e-12), ridges]),
    )
    other_share = shares.sum() - targets[0].sum()

    def evaluate(parameters: Array) -> tuple[float, Array]:
        odds = targets[0] / other_share * np.exp((design @ parameters).clip(-200, 200))
        totals = 1 + odds.sum(axis=1)
        penalty = (ridges * parameters**2).sum() / 2
        return weights @ np.log(totals) - (parameters * targets).sum() + penalty, odds / totals[:, None]

    parameters = np.zeros_like(targets)
    loss, risks = evaluate(parameters)
    for _ in range(_MAX_NEWTON_STEP_COUNT):
        gradient = (design.T @ (risks * weights[:, None]) - targets + ridges * parameters).ravel()
        if count == 1:
            curvature = (design.T * (weights * risks[:, 0] * (1 - risks[:, 0]))) @ design
        else:
            products = (design[:, :, None] * risks[:, None, :]).reshape(len(design), -1)
            curvature = -(products.T * weights) @ products
            for level in range(count):
                curvature[level::count, level::count] += (design.T * weights) @ products[:, level::count]
        step = np.linalg.solve(curvature + np.diag(ridges.ravel()), gradient).reshape(targets.shape)
        if step.ravel() @ gradient < 1e-6 * targets[0].min():
            break
        for length in 0.4 ** np.arange(8):
            new_loss, risks = evaluate(candidate := parameters - length * step)
            if new_loss < loss:
                break
        parameters, loss = candidate, new_loss
    all_risks = (1 - risks.sum(axis=1, keepdims=True)).clip(0) * shares / other_share
    all_risks[:, 1 : count + 1] = risks
    return all_risks, parameters[1:]
