"""The family test: a pure function of a family, its stored answers, a variable and a conditioning set."""

import math
from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fedcausal.independence.family import parameters
from fedcausal.independence.family.damping import (
    MIN_RESIDUAL_SHARE,
    Pool,
    estimate_remaining_steps,
    measure_damping_bias,
    orthogonalize,
    residualize,
    solve_filtered,
)
from fedcausal.independence.family.lack_of_fit import (
    list_uncertain_groups,
    predict_damped_path,
    predict_omitted_path,
)
from fedcausal.independence.family.terms import IndexedFamily, Term
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_covariances
from fedcausal.numerics.linear_algebra import compute_norm, multiply
from fedcausal.queries.family.answer import FamilySums

# A site damps more than the pool does, because its slopes are already near the pooled ones.
_SITE_DAMPING = 1.5
# A fit with this share of the noise factors has a quarter of the damping.
_CHECK_DAMPING = 0.7
# A term's information is about within this share of that of a feature with variance 1.
_VARIANCE_TOLERANCE = 0.3


class Estimate(NamedTuple):
    """The effect of one feature, on the scale of a partial correlation."""

    position: int
    effect: float
    # The standard error from sampling, noise and differences between sites, and that from the noise alone.
    error: float
    noise_error: float
    lack_of_fit: float
    # The regression coefficient for each unit of `effect`.
    slope_ratio: float
    site_effects: Floats
    site_errors: Floats
    # For each of those, the index of its answer, and its number of complete cases.
    strata: Indices
    record_counts: Floats


def _is_usable(answer: FamilySums | None) -> bool:
    return answer is not None and answer.information[0, 0] > 5 * answer.information_factors[0] ** 2


def _estimate_overdispersion(answers: Sequence[FamilySums], fitted_total: float) -> float:
    """Return the variance of a count's residuals over that of the Poisson model, plus its standard error."""
    noise = compute_norm([item.residual_square_deviation for item in answers])
    return float(max((math.fsum(item.residual_square_sum for item in answers) + noise) / fitted_total, 1.0))


class FamilyFit:
    """The answers of all sites to one family. Arrays have one row for each site with an answer."""

    def __init__(self, summary: Summary, family: IndexedFamily, answers: Sequence[FamilySums | None]) -> None:
        self.family, self._summary, size, child = family, summary, len(family.terms), family.response.variable
        # With a link: the derivative of the logarithm of a row's information by its predictor.
        self.variance_slope = 1 - 2 * summary.prevalences[child] if family.query.link == "logit" else 1.0
        used = [item for item in answers if item and _is_usable(item)]
        self._strata = np.array([index for index, item in enumerate(answers) if _is_usable(item)], np.int64)
        self._record_counts = np.array([item.record_count for item in used])
        self._is_released = np.array([item.is_pair_released for item in used], np.bool_).reshape(
            -1, size, size
        )
        if not used:
            return
        self._scores = np.array([item.scores for item in used])
        self._information = np.array([item.information for item in used])
        self._score_noises = np.array([item.score_deviations for item in used])
        self._factors = np.array([item.information_factors for item in used])
        totals, sums, sum_noises = self._information[:, 0, 0], self._scores[:, 0], self._score_noises[:, 0]
        if not family.is_linear:
            # With more events than the intercept predicts, the rows have proportionally more information.
            steps = sums * totals / (totals**2 + 10 * (totals + sum_noises**2))
            ratios = (1 + self.variance_slope * steps).clip(0.3, 3)
            self._information *= ratios[:, None, None]
            self._factors *= np.sqrt(ratios)[:, None]
            self._dispersions = np.ones(len(used))
            row_count = max(
                sum(item.record_count for item in used), 4 * totals.sum() * summary.is_binary(child)
            )
            if not summary.is_binary(child):
                self._dispersions *= _estimate_overdispersion(used, float((ratios * totals).sum()))
        else:
            square_sums = np.array([item.residual_square_sum for item in used]) - sums**2 / totals
            noises, row_count = np.array([item.residual_square_deviation for item in used]), totals.sum()
            pooled = max(square_sums.sum(), compute_norm(noises), 1e-4 * row_count) / row_count
            reliabilities = 1 / (1 + (10 * (noises / pooled + self._factors[:, 0] ** 2) / totals) ** 2)
            self._dispersions = np.maximum(
                pooled + reliabilities * (square_sums / totals - pooled), pooled / 10
            )
        self._weights = 1 / (self._dispersions + sum_noises**2 / totals)
        # The squared correlation that a coefficient of 1 gives a feature with variance 1.
        self._correlation_scale = float(totals.sum() ** 2 / row_count / (multiply(self._dispersions, totals)))
        # A site rounds its features, so even an answer without noise has a least eigenvalue that counts.
        self._filter_factors = np.sqrt(
            self._factors**2
            + 2e-5 * np.abs(self._information.diagonal(axis1=1, axis2=2))
            + 1e-8 * totals[:, None]
        )

    def list_terms(self, given: frozenset[int], tested: int | None = None) -> list[int]:
        """Return the indices of the terms that adjust for `given` in a test of the variable `tested`."""
        family = self.family
        masks = {
            index
            for variable, index in family.mask_indices.items()
            if variable in given or variable == tested
        }
        return sorted(
            {
                0,
                *masks,
                *(
                    index
                    for index, variables in enumerate(family.term_variables)
                    if variables and variables <= given
                ),
            }
        )

    def fit_coefficients(self, indices: list[int]) -> tuple[Floats, Floats] | None:
        """Return the pooled Newton step of the terms at `indices` when all others are dropped, and its
        errors.
        """
        if not len(self._is_released):
            return None
        pool = self._pool_sites(np.arange(len(self._is_released)))
        inverse = solve_filtered(
            pool.information[np.ix_(indices, indices)], np.eye(len(indices)), pool.factors[indices]
        )
        variances = np.abs(inverse.diagonal()) + multiply(
            inverse**2, (pool.score_variances - pool.diagonal)[indices]
        )
        variances = np.maximum(variances, (pool.score_variances / pool.diagonal**2)[indices])
        differences = residualize(pool, self.family.coefficients, [], indices)[:, -1]
        return estimate_remaining_steps(pool, indices, differences) - differences[indices], np.sqrt(variances)

    @cached_property
    def term_effects(self) -> dict[Term, float]:
        """Each term's slope on the standardized response in the full model, or 0 unless it is significant."""
        if (result := self.fit_coefficients(list(range(len(self.family.terms))))) is None:
            return {}
        coefficients, scale = self.family.coefficients + result[0], 1.0
        if not self.family.is_linear:
            scale = math.sqrt(self._correlation_scale)
        return {
            term: float(value * scale * (abs(value) > parameters.PARENT_Z * error))
            for term, value, error in zip(self.family.terms, coefficients, result[1], strict=True)
            if term
        }

    def estimate_effects(self, variable: int, given: frozenset[int]) -> list[Estimate]:
        """Estimate the effect of each tested feature of `variable`, given `given` and its earlier
        features.
        """
        tested_count = self.family.bases[variable].tested_count
        tested = [
            index
            for index, term in enumerate(self.family.terms)
            if len(term) == 1 and term[0].variable == variable and 0 <= term[0].position < tested_count
        ]
        adjusted, is_released = self.list_terms(given, variable), self._is_released
        is_gated = is_released[:, tested[0]] < is_released[:, 0] & is_released[:, 0, tested[:1]]
        adjusted = [
            index for index in adjusted if len(self.family.terms[index]) < 2 or not is_gated[:, index].any()
        ]
        is_complete = is_released[:, 0, tested[0]] & ~is_gated[:, adjusted].any(axis=1)
        is_fixed = self._predict_variance(self.family.response.variable, given) < MIN_RESIDUAL_SHARE
        if is_fixed or not len(sites := np.flatnonzero(is_complete)):
            return []
        pool = self._pool_sites(sites)
        weights = residualize(pool, self.family.coefficients, tested, adjusted)
        kept, transform = orthogonalize(pool, tested, weights[:, :-1])
        if not kept or (kept[0] and not self._summary.is_categorical(variable)):
            return []

        def compute_scores(columns: Floats, indices: list[int]) -> tuple[Floats, Floats]:
            """Return the efficient scores, and the steps by which they were corrected for the damping."""
            differences = columns[:, -1].copy()
            steps = estimate_remaining_steps(pool, indices, differences)
            differences[indices] -= steps
            return multiply(
                pool.scores + multiply(pool.information, differences), columns[:, :-1], transform
            ), steps

        residuals, (scores, steps) = multiply(weights[:, :-1], transform), compute_scores(weights, adjusted)
        misfits = parameters.DAMPING_RATIO * np.abs(multiply(steps, pool.information[adjusted], residuals))
        for ratio, omitted in list_uncertain_groups(self._summary, self.family, given, adjusted):
            indices = [index for index in adjusted if index not in omitted]
            misfits += ratio * np.abs(
                compute_scores(residualize(pool, self.family.coefficients, tested, indices), indices)[0]
                - scores
            )
        # Collinear terms leave small scores even where the damping withholds much of their step.
        less_damped = residualize(
            pool._replace(factors=_CHECK_DAMPING * pool.factors), self.family.coefficients, tested, adjusted
        )
        misfits += np.abs(compute_scores(less_damped, adjusted)[0] - scores)
        weights[adjusted, -1] -= steps
        misfits += measure_damping_bias(pool, adjusted, residuals, weights[:, -1])
        variances = (residuals * (multiply(pool.information, residuals))).sum(axis=0)
        # A term that the family lacks can follow a polynomial of `variable` more closely than its line.
        misfits = np.maximum(misfits, misfits[0] * np.sqrt(variances / variances[0]))
        site_values = self._evaluate_sites(sites, adjusted, np.column_stack([residuals, weights[:, -1]]))
        # Clipping weighs down the rows with a rare level, so the answers understate a feature's variance.
        scale = self._correlation_scale * max(
            1, self._predict_variance(variable, given) * pool.information[0, 0] / variances[0]
        )
        estimates = [
            self._combine_sites(
                sites,
                tested[index],
                variances[column] / pool.information[0, 0],
                misfits[column] / variances[column],
                scale,
                site_values[:, :, column],
            )
            for column, index in enumerate(kept)
        ]
        omitted_path = predict_omitted_path(self._summary, self.family, variable, given)
        omitted_path += self._correlation_scale * predict_damped_path(self.family, pool, adjusted)
        return [item._replace(lack_of_fit=item.lack_of_fit + omitted_path) for item in estimates]

    def _predict_variance(self, variable: int, given: frozenset[int]) -> float:
        """Return the variance of the variable's first feature given `given`, by the pooled matrix."""
        summary = self._summary
        rows, conditioners = [summary.correlations.starts[variable]], summary.list_rows(sorted(given))
        return float(compute_covariances(summary.get_matrix(variable), rows, conditioners)[0, 0])

    def _pool_sites(self, sites: Indices) -> Pool:
        weights = self._weights[sites]
        factors = np.sqrt(np.sqrt(multiply(weights**2, np.square(self._filter_factors[sites] ** 2))))
        information = multiply(weights, self._information[sites].reshape(len(sites), -1))
        information = information.reshape(len(factors), -1)
        total, measured = information[0, 0], information.diagonal()
        reliabilities = 1 / (1 + (factors**2 / (_VARIANCE_TOLERANCE * total)) ** 2)
        diagonal = np.maximum(total + reliabilities * (measured - total), MIN_RESIDUAL_SHARE * total)
        score_variances = diagonal + multiply(weights**2, self._score_noises[sites] ** 2)
        return Pool(information, multiply(weights, self._scores[sites]), factors, score_variances, diagonal)

    def _evaluate_sites(self, sites: Indices, adjusted: list[int], pooled_weights: Floats) -> Floats:
        """Return the efficient score, the information and the noise variance of each, by site and feature.

        Each site refits the conditioners as far as its noise allows, so their slopes may differ by site.
        """
        information, scores = self._information[sites], self._scores[sites]
        weights, rows = np.tile(pooled_weights, (len(sites), 1, 1)), information[:, adjusted]
        targets = multiply(rows, weights)
        targets[:, :, -1] += scores[:, adjusted]
        weights[:, adjusted] -= solve_filtered(
            rows[:, :, adjusted], targets, _SITE_DAMPING * self._filter_factors[sites][:, adjusted]
        )
        # Sites differ most in their means, so the intercept is fitted without damping.
        targets = (multiply(information[:, :1], weights))[:, 0]
        targets[:, -1] += scores[:, 0]
        weights[:, 0] -= targets / information[:, :1, 0]
        residuals, products, factors = (
            weights[:, :, :-1],
            multiply(information, weights),
            self._factors[sites, :, None],
        )
        squares = ((factors * weights) ** 2).sum(axis=1)
        overlaps = (factors**2 * residuals * weights[:, :, -1:]).sum(axis=1)
        score_noises = ((self._score_noises[sites, :, None] * residuals) ** 2).sum(axis=1)
        return np.array(
            [
                (residuals * (scores[:, :, None] + products[:, :, -1:])).sum(axis=1),
                (residuals * products[:, :, :-1]).sum(axis=1),
                score_noises + squares[:, :-1] * squares[:, -1:] + overlaps**2,
                2 * squares[:, :-1] ** 2,
            ]
        )

    def _combine_sites(
        self,
        sites: Indices,
        term_index: int,
        variance: float,
        misfit: float,
        scale: float,
        site_values: Floats,
    ) -> Estimate:
        """Take the precision-weighted mean. Its error includes the DerSimonian-Laird variance between
        sites.
        """
        scores, information, score_noises, information_noises = site_values
        # A site's weight must not follow the noise in its own information.
        expected = variance * self._information[sites, 0, 0]
        smoothed = np.maximum(
            expected + (information - expected) / (1 + 10 * information_noises / expected**2), expected / 1000
        )
        precisions = smoothed**2 / (self._dispersions[sites] * smoothed + score_noises)
        shares = precisions / precisions.sum()
        slope, concentration = multiply(shares, scores / smoothed), multiply(shares, shares)
        differences = (scores - slope * information) / smoothed
        differences -= multiply(shares, differences)
        # With few sites, chance alone often doubles Cochran's Q, so one deviation of it is allowed.
        freedom = len(sites) - 1
        excess = max(multiply(precisions, differences**2) - freedom - math.sqrt(2 * freedom), 0)
        between_variance = excess / (precisions.sum() * max(1 - concentration, 0.1))
        factor = float(np.sqrt(variance * scale / (1 + variance * scale * slope**2)))
        return Estimate(
            self.family.terms[term_index][0].position,
            factor * float(slope),
            factor * float(np.sqrt(1 / precisions.sum() + concentration * between_variance)),
            factor * float(np.sqrt(multiply(shares**2, score_noises / smoothed**2))),
            factor * float(misfit),
            1 / factor,
            factor * scores / smoothed,
            factor / np.sqrt(precisions),
            self._strata[sites],
            self._record_counts[sites],
        )
