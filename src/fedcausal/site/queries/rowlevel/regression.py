"""The answer to a row-level query with a continuous variable or too many cells: a residual covariance.

The site regresses x and y on the conditioners, with its own coefficients, and releases the covariance of
the residuals. Under independence that covariance is the product of the two models' errors, so it is near
zero if either model fits (the generalised covariance measure of Shah and Peters, 2020).

Privacy: every sum passes through `Mechanism.add_noise` before it is used. Coefficients and the released
arrays are functions of noisy sums. The kernels enforce a bound on the norm of one record's design row
(`Layout.max_squared_norm`) and of its features and residuals (`Response`). A sum of outer products u v'
then has L2 sensitivity |u| |v|, whatever the coefficients are.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.arithmetic import compute_logarithm
from fedcausal.citest.marginals import Marginal
from fedcausal.citest.rowlevel.answers import create_empty_regression_answer
from fedcausal.citest.rowlevel.responses import get_ordinal_splits
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.site.queries.rowlevel import kernels
from fedcausal.site.queries.rowlevel.design import INTERCEPT_VALUE, Response, build_layout
from fedcausal.site.queries.rowlevel.encoding import MAX_SCORE
from fedcausal.site.queries.rowlevel.kernels import DESIGN_UNIT, RESPONSE_UNIT, Sums
from fedcausal.site.queries.rowlevel.linear_algebra import Matrix, RidgeSolver, multiply_rows
from fedcausal.site.queries.rowlevel.passes import Procedure, Stage

NEWTON_STEP_COUNT = 2
GAUSSIAN_STEP_COUNT = 1
# The largest change of a coefficient in one step, in log odds. It keeps a rare outcome from diverging.
_MAX_LOGISTIC_STEP = 2.0
# The least residual standard deviation of a continuous response, in normal scores.
_MIN_RESIDUAL_DEVIATION = 0.1

# Relative shares of the query's rho. Those of the stages that a query runs are scaled to a sum of 1.
_RHO_WEIGHTS = {
    "counts": 4,
    "gram": 30,
    "responses": 12,
    "squares": 1,
    "final scores": 18,
    "products": 26,
    "x variances": 3,
    "y variances": 3,
    "fourth moment": 1,
}
_NEWTON_RHO_WEIGHTS = {"scores": 6, "information": 8}
_PROBABILITY_RHO_WEIGHT = 3


def answer_regression_query(
    marginals: Sequence[Marginal], code_rows: Sequence[int], mechanism: Mechanism
) -> Procedure:
    """Release the arrays that `citest.rowlevel.answers` describes. The order is x, y, conditioners."""
    variables = [marginal.variable for marginal in marginals]
    names = tuple(variable.name for variable in variables)
    layout, responses = build_layout(marginals, code_rows, mechanism.rho)
    regression = _Regression(variables[:2], layout, responses, mechanism)
    level_counts = np.array([len(variable.levels) for variable in variables[:2]], np.int64)
    feature_count = len(regression.coefficients)
    sums = yield Stage(names, lambda codes: kernels.sum_moments(codes, layout, feature_count, level_counts))
    if not regression.start_fit(*sums):
        return create_empty_regression_answer(variables[0], variables[1])

    residual_norms = np.array([response.max_squared_residual_norm for response in responses], np.int64)
    logistic_features = regression.logistic_features
    for step in range(regression.step_count):
        fit = regression.get_fit()
        sums = yield Stage(
            names,
            lambda codes, fit=fit: kernels.sum_newton_terms(
                codes, layout, fit, residual_norms, logistic_features
            ),  # type: ignore[misc]
        )
        regression.take_newton_step(step, *sums)

    fit, is_binary_pair = regression.get_fit(), regression.is_binary_pair
    product_norms = np.array([response.max_squared_product_norm for response in responses], np.int64)
    sums = yield Stage(
        names, lambda codes: kernels.sum_residual_products(codes, layout, fit, product_norms, is_binary_pair)
    )
    return regression.build_answer(*sums)


@dataclass(frozen=True)
class _NoisySums:
    values: Matrix
    deviation: float


class _Regression:
    """The two models of one query. Sums are held in real units: a design value or an indicator of 1 is 1."""

    def __init__(
        self,
        variables: Sequence[Variable],
        layout: kernels.Layout,
        responses: list[Response],
        mechanism: Mechanism,
    ) -> None:
        self._variables, self._responses, self._mechanism = variables, responses, mechanism
        self._design_bound = layout.max_squared_norm
        self._offsets = np.cumsum([0, *(response.feature_count for response in responses)])
        self._families = np.repeat([response.family for response in responses], np.diff(self._offsets))
        self._inverse_scales = np.ones(2)
        self.coefficients = np.zeros((self._offsets[-1], len(layout.column_scales)))
        self.logistic_features = np.flatnonzero(self._families >= kernels.LOGIT)
        self.step_count = NEWTON_STEP_COUNT if len(self.logistic_features) else GAUSSIAN_STEP_COUNT
        self.is_binary_pair = all(len(variable.levels) == 2 for variable in variables)
        self._rho_weights = dict(_RHO_WEIGHTS)
        for step in range(self.step_count):
            self._rho_weights |= {
                f"{name} {step}": weight
                for name, weight in _NEWTON_RHO_WEIGHTS.items()
                if name == "scores" or len(self.logistic_features)
            }
        if self.is_binary_pair:
            self._rho_weights["probabilities"] = _PROBABILITY_RHO_WEIGHT

    def _add_noise(self, label: str, sums: Sums, squared_sensitivity: int, unit: int) -> _NoisySums:
        noisy_sums, deviation = self._mechanism.add_noise(
            label,
            np.ascontiguousarray(sums),
            l2_sensitivity=math.isqrt(squared_sensitivity - 1) + 1,
            rho_share=self._rho_weights[label] / sum(self._rho_weights.values()),
            count_unit=unit,
        )
        return _NoisySums(noisy_sums / unit, deviation / unit)

    def _add_noise_to_triangles(
        self, label: str, sums: Sums, squared_sensitivity: int, unit: int
    ) -> _NoisySums:
        rows, columns = np.triu_indices(sums.shape[-1])
        noisy = self._add_noise(label, sums[..., rows, columns], squared_sensitivity, unit)
        matrices = np.empty(sums.shape)
        matrices[..., rows, columns] = matrices[..., columns, rows] = noisy.values
        return _NoisySums(matrices, noisy.deviation)

    def _add_noise_to_scores(self, label: str, sums: Sums, squared_norm: int) -> _NoisySums:
        return self._add_noise(label, sums, self._design_bound * squared_norm, DESIGN_UNIT * RESPONSE_UNIT)

    def _get_features(self, response: int) -> slice:
        return slice(self._offsets[response], self._offsets[response + 1])

    def get_fit(self) -> kernels.Fit:
        return kernels.Fit(
            families=np.array([response.family for response in self._responses], np.int64),
            offsets=self._offsets,
            coefficients=(self.coefficients / DESIGN_UNIT).astype(np.float32),
            inverse_scales=self._inverse_scales.astype(np.float32),
        )

    def start_fit(self, counts: Sums, gram: Sums, cross_products: Sums, squares: Sums) -> bool:
        """Fit by least squares. Return whether the records and both responses pass the count gate."""
        # A record adds 1 to the total and to one level of each discrete response.
        count_size = 1 + sum(variable.is_discrete for variable in self._variables)
        noisy_counts = self._add_noise("counts", counts, count_size, 1)
        passes_gate = self._mechanism.apply_count_gate(
            counts, noisy_counts.values.astype(np.int64), noisy_counts.deviation
        )
        boundaries = [1, 1 + len(self._variables[0].levels)]
        level_gates = np.split(passes_gate, boundaries)[1:]
        self._is_released = [_gate_features(*pair) for pair in zip(self._responses, level_gates, strict=True)]
        if not (passes_gate[0] and all(is_released.any() for is_released in self._is_released)):
            return False
        self._record_count = float(noisy_counts.values[0])

        noisy_gram = self._add_noise_to_triangles("gram", gram, self._design_bound**2, DESIGN_UNIT**2)
        self._solver = RidgeSolver(noisy_gram.values, noisy_gram.deviation)
        self._gram_deviation = noisy_gram.deviation
        feature_norm = sum(response.max_squared_feature_norm for response in self._responses)
        products = self._add_noise_to_scores("responses", cross_products, feature_norm)
        squared_norm = sum(
            response.max_squared_feature_norm * RESPONSE_UNIT**2 for response in self._responses
        )
        noisy_squares = self._add_noise("squares", squares, squared_norm, RESPONSE_UNIT**2)

        level_counts = np.split(noisy_counts.values, boundaries)[1:]
        for index, response in enumerate(self._responses):
            features = self._get_features(index)
            if response.family == kernels.GAUSSIAN:
                means = products.values[features, 0] / (INTERCEPT_VALUE * self._record_count)
            else:
                means = _compute_feature_means(response, level_counts[index], noisy_counts.deviation)
            centered = products.values[features] - means[:, None] * noisy_gram.values[0] / INTERCEPT_VALUE
            slopes = self._solver.solve(centered)
            self.coefficients[features] = _convert_to_link_scale(response.family, means, slopes)
            if response.family == kernels.GAUSSIAN:
                explained = multiply_rows(slopes, centered)[0, 0] + self._record_count * means[0] * means[0]
                # The noise in `explained` must not make the clipping range too narrow.
                noise = 2 * products.deviation * math.sqrt(multiply_rows(slopes, slopes)[0, 0])
                variance = max(noisy_squares.values[features][0] - explained, noise) / self._record_count
                deviation = min(max(math.sqrt(variance) * MAX_SCORE, _MIN_RESIDUAL_DEVIATION), 1.0)
                self._inverse_scales[index] = MAX_SCORE / deviation
        return True

    def _get_residual_unit(self, response: int) -> float:
        """Return the feature value that a residual of 1, as the kernels scale it, stands for."""
        is_gaussian = self._responses[response].family == kernels.GAUSSIAN
        return kernels.RESIDUAL_CLIP / self._inverse_scales[response] if is_gaussian else 1.0

    def take_newton_step(self, step: int, scores: Sums, information: Sums) -> None:
        residual_norm = sum(response.max_squared_residual_norm for response in self._responses)
        noisy_scores = self._add_noise_to_scores(f"scores {step}", scores, residual_norm).values
        # Rounding adds at most 1/2 to each value of a design row weighted by sqrt(4 p (1 - p)) <= 1.
        weighted_bound = (math.isqrt(self._design_bound) + math.isqrt(scores.shape[1]) // 2 + 2) ** 2
        noisy_information = (
            self._add_noise_to_triangles(
                f"information {step}", information, len(information) * weighted_bound**2, DESIGN_UNIT**2
            )
            if len(information)
            else _NoisySums(information * 1.0, 0.0)
        )
        matrices = iter(noisy_information.values)
        for index, response in enumerate(self._responses):
            features = self._get_features(index)
            if response.family < kernels.LOGIT:
                steps = self._solver.solve(noisy_scores[features]) * self._get_residual_unit(index)
            else:
                solvers = [
                    RidgeSolver(next(matrices), noisy_information.deviation)
                    for _ in range(response.feature_count)
                ]
                steps = 4 * np.concatenate(
                    [
                        solver.solve(score[None])
                        for solver, score in zip(solvers, noisy_scores[features], strict=True)
                    ]
                )
                if response.family == kernels.SOFTMAX:
                    # The step of multiclass LogitBoost, which needs only the information's diagonal blocks.
                    steps *= 1 - 1 / response.feature_count
                steps = steps.clip(-_MAX_LOGISTIC_STEP, _MAX_LOGISTIC_STEP)
            self.coefficients[features] += steps

    def build_answer(self, gram: Sums, scores: Sums, fourth_moment: Sums, probability_counts: Sums) -> Arrays:
        x_norm, y_norm = (response.max_squared_product_norm for response in self._responses)
        x_count, unit = self._responses[0].residual_feature_count, RESPONSE_UNIT**2
        x, y = slice(x_count), slice(x_count, None)
        products = self._add_noise("products", gram[x, y], x_norm * y_norm, unit)
        x_squares = self._add_noise_to_triangles("x variances", gram[x, x], x_norm**2, unit)
        y_squares = self._add_noise_to_triangles("y variances", gram[y, y], y_norm**2, unit)
        noisy_scores = self._add_noise_to_scores("final scores", scores, x_norm + y_norm)
        fourth = self._add_noise("fourth moment", fourth_moment, (x_norm * y_norm // unit) ** 2, unit)

        # Remove what the design still explains of the residuals. The noise in the scores of x is
        # independent of that in the scores of y, so it adds no bias to their product.
        shrunken, correction = self._solver.solve_in_parts(noisy_scores.values)
        slopes = shrunken + correction
        explained = multiply_rows(slopes, noisy_scores.values)
        sums = (
            np.block([[x_squares.values, products.values], [products.values.T, y_squares.values]]) - explained
        )
        norms = np.diag(multiply_rows(slopes, slopes))
        variances = products.deviation * products.deviation + (
            noisy_scores.deviation * noisy_scores.deviation * (norms[x, None] + norms[y])
            + self._gram_deviation * self._gram_deviation * norms[x, None] * norms[y]
        )
        # The ridge leaves out further terms of the series whose second term this is.
        misfits = multiply_rows(correction[x], noisy_scores.values[y])

        is_released = np.concatenate(self._is_released)
        scale = np.outer(is_released, is_released) / self._record_count
        answer = create_empty_regression_answer(*self._variables)
        answer["record_count"][0] = self._record_count
        answer["covariance"][:] = sums * scale
        answer["product_deviations"][:] = np.sqrt(variances) * scale[x, y]
        answer["product_misfits"][:] = misfits * scale[x, y]
        answer["variance_deviations"][:] = (
            np.array([x_squares.deviation, y_squares.deviation]) / self._record_count
        )
        answer["fourth_moment"][:] = np.array([fourth.values[0], fourth.deviation]) / self._record_count
        for index, response in enumerate(self._responses):
            is_gaussian = response.family == kernels.GAUSSIAN
            answer["residual_units"][index] = self._get_residual_unit(index) * (
                MAX_SCORE if is_gaussian else 1
            )
        if self.is_binary_pair:
            # A record adds 1 to one bin.
            answer["probability_counts"][:] = self._add_noise(
                "probabilities", probability_counts, 1, 1
            ).values
        # Adding zero turns -0.0, whose sign would come from a withheld value, into 0.0.
        return {name: array + 0.0 for name, array in answer.items()}


def _gate_features(response: Response, level_gate: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return which residual features may be released: those with a level that passes on either side."""
    if response.family == kernels.GAUSSIAN:
        return np.ones(2, np.bool_)
    if response.family == kernels.LOGIT:
        splits = get_ordinal_splits(len(level_gate))
        return np.array([level_gate[:split].any() and level_gate[split:].any() for split in splits])
    return level_gate & (np.count_nonzero(level_gate) > 1)


def _compute_feature_means(response: Response, level_counts: Matrix, noise_deviation: float) -> Matrix:
    counts = np.maximum(level_counts, max(noise_deviation, 0.5)).astype(np.int64) + 1
    shares = counts / counts.sum()
    if response.family != kernels.LOGIT:
        return shares
    return np.array([counts[split:].sum() / counts.sum() for split in get_ordinal_splits(len(counts))])


def _convert_to_link_scale(family: int, means: Matrix, slopes: Matrix) -> Matrix:
    """Return coefficients from a least-squares fit around `means`, which is the first Newton step."""
    intercepts = means
    if family >= kernels.LOGIT:
        references = 1 - means if family == kernels.LOGIT else np.ones_like(means)
        intercepts = np.array([compute_logarithm(odds) for odds in means / references])
        slopes = (slopes / (means * references)[:, None]).clip(-_MAX_LOGISTIC_STEP, _MAX_LOGISTIC_STEP)
    slopes[:, 0] += intercepts / INTERCEPT_VALUE
    return slopes
