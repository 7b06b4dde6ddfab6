"""The answer to a row-level query with a continuous variable or too many cells: a residual covariance.

The site regresses x and y on the conditioners, with its own coefficients, and releases the covariance of
the residuals. Under independence that covariance is the product of the two models' errors, so it is near
zero if either model fits. This is the generalized covariance measure.

Privacy: every sum gets noise before it is used, so the coefficients and the released arrays are functions
of noisy sums. The kernels enforce bounds on the norm of one record's design row (`Layout.max_squared_norm`)
and of its features and residuals (`Response`), whatever the coefficients are. A sum of outer products
u v' then has an L2 sensitivity of |u| |v|.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.marginals import Marginal
from fedcausal.citest.rowlevel.answers import create_empty_regression_answer, is_binary_pair
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.encoding import Arrays
from fedcausal.site.queries.rowlevel import kernels
from fedcausal.site.queries.rowlevel.design import build_design, compute_signal_ratio
from fedcausal.site.queries.rowlevel.encoding import MAX_SCORE
from fedcausal.site.queries.rowlevel.linear_algebra import Matrix, RidgeSolver, multiply_rows
from fedcausal.site.queries.rowlevel.models import ResponseModel, gate_features, measure_details
from fedcausal.site.queries.rowlevel.noisy_sums import NoisySums, StageNoise
from fedcausal.site.queries.rowlevel.passes import Procedure, Stage
from fedcausal.site.queries.rowlevel.products import Sums, pack_coefficients
from fedcausal.site.queries.rowlevel.residuals import GAUSSIAN, RESPONSE_UNIT, Fit
from fedcausal.site.queries.rowlevel.tiles import DESIGN_UNIT

# Passes between the least-squares fit and the residual products. See journal/row-level-statistic.md.
LOGISTIC_STEP_COUNT = 2
# If the first fit's step had to be shortened, as for a rare outcome with strong risk factors.
_SLOW_LOGISTIC_STEP_COUNT = 3
# Linear models take one step, and only below this signal ratio, where the first fit is noisy.
_LINEAR_STEP_SIGNAL_RATIO = 30000.0

# Measured on a step function with its step at a knot, where the ratio is largest.
_SPLINE_MISFIT_RATIO = 0.45

# Of the Gram matrix for each record, in the directions that carry most of a fit.
_TYPICAL_EIGENVALUE = 0.2

# Relative shares of the query's rho.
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
_SCORE_RHO_WEIGHT, _INFORMATION_RHO_WEIGHT, _PROBABILITY_RHO_WEIGHT = 6, 8, 3


def answer_regression_query(
    marginals: Sequence[Marginal], code_rows: Sequence[int], mechanism: Mechanism
) -> Procedure:
    """Release the arrays that `citest.rowlevel.answers` describes. The order is x, y, conditioners."""
    regression = _Regression(marginals, code_rows, mechanism)
    if not regression.start_fit(*(yield regression.create_moment_stage())):
        return create_empty_regression_answer(marginals[0].variable, marginals[1].variable)
    for step in range(regression.step_count):
        regression.take_step(step, *(yield regression.create_newton_stage()))
    return regression.build_answer(*(yield regression.create_product_stage()))


class _Regression:
    """The stages of one query, with the sensitivity of each."""

    def __init__(self, marginals: Sequence[Marginal], code_rows: Sequence[int], mechanism: Mechanism) -> None:
        self._code_rows = code_rows
        self._pair = marginals[0].variable, marginals[1].variable
        signal_ratio = compute_signal_ratio(marginals, mechanism.rho)
        self._design = build_design(marginals, code_rows, signal_ratio)
        self._layout, self._responses = self._design.layout, self._design.responses
        x_count, y_count = (response.feature_count for response in self._responses)
        self._offsets = np.array([0, x_count, x_count + y_count], np.int64)
        is_logistic = [response.is_logistic for response in self._responses]
        features = [feature for feature in range(x_count + y_count) if is_logistic[feature >= x_count]]
        self._logistic_features = np.array(features, np.int64)
        linear_step_count = int(signal_ratio < _LINEAR_STEP_SIGNAL_RATIO)
        self.step_count = LOGISTIC_STEP_COUNT if any(is_logistic) else linear_step_count
        # The steps share these weights equally, so that their number does not change the query's cost.
        rho_weights = _RHO_WEIGHTS | {"scores": _SCORE_RHO_WEIGHT * self.step_count}
        if any(is_logistic):
            rho_weights["information"] = _INFORMATION_RHO_WEIGHT * self.step_count
        if is_binary_pair(*self._pair):
            rho_weights["probabilities"] = _PROBABILITY_RHO_WEIGHT
        self._noise = StageNoise(mechanism, rho_weights)

    def create_moment_stage(self) -> Stage:
        level_counts = np.array([len(variable.levels) for variable in self._pair], np.int64)
        return Stage(
            self._code_rows,
            lambda codes: kernels.sum_moments(codes, self._layout, self._offsets[2], level_counts),
        )

    def create_newton_stage(self) -> Stage:
        norms = np.array([response.max_squared_residual_norm for response in self._responses], np.int64)
        arguments = self._layout, self._build_fit(), norms, self._logistic_features
        return Stage(self._code_rows, lambda codes: kernels.sum_newton_terms(codes, *arguments))

    def create_product_stage(self) -> Stage:
        norms = np.array([response.max_squared_product_norm for response in self._responses], np.int64)
        arguments = self._layout, self._build_fit(), norms, self._get_reference_odds()
        return Stage(self._code_rows, lambda codes: kernels.sum_residual_products(codes, *arguments))

    def _get_reference_odds(self) -> NDArray[np.float32]:
        models = self._models if is_binary_pair(*self._pair) else []
        return np.array([model.odds[0] for model in models], np.float32)

    def _build_fit(self) -> Fit:
        coefficients, units = pack_coefficients(
            np.concatenate([model.coefficients for model in self._models])
        )
        return Fit(
            families=np.array([response.family for response in self._responses], np.int64),
            offsets=self._offsets,
            coefficients=coefficients,
            coefficient_units=units / np.float32(DESIGN_UNIT),
            residual_scales=np.array([1 / model.residual_range for model in self._models], np.float32),
        )

    def _add_score_noise(self, label: str, sums: Sums, squared_norm: int) -> NoisySums:
        squared_sensitivity = self._layout.max_squared_norm * squared_norm
        return self._noise.add_noise(label, sums, squared_sensitivity, DESIGN_UNIT * RESPONSE_UNIT)

    def start_fit(self, counts: Sums, gram: Sums, cross_products: Sums, squares: Sums) -> bool:
        """Fit by least squares. Return whether the records and both responses pass the count gate."""
        # A record adds 1 to the total and to one level of each discrete response.
        squared_sensitivity = 1 + sum(variable.is_discrete for variable in self._pair)
        noisy_counts, count_deviation = self._noise.add_noise("counts", counts, squared_sensitivity, 1)
        passes_gate = self._noise.mechanism.apply_count_gate(
            counts, noisy_counts.astype(np.int64), count_deviation
        )
        levels = slice(1, 1 + len(self._pair[0].levels)), slice(1 + len(self._pair[0].levels), None)
        self._is_released = [
            gate_features(self._responses[index], passes_gate[levels[index]]) for index in range(2)
        ]
        if not (passes_gate[0] and all(is_released.any() for is_released in self._is_released)):
            return False
        self._record_count = float(noisy_counts[0])

        self._gram = self._noise.add_symmetric_noise(
            "gram", gram, self._layout.max_squared_norm**2, DESIGN_UNIT**2
        )
        self._solver = RidgeSolver(*self._gram)
        feature_norm = sum(response.max_squared_feature_norm for response in self._responses)
        products = self._add_score_noise("responses", cross_products, feature_norm)
        # No feature exceeds RESPONSE_UNIT, so the sum of fourth powers is within this.
        noisy_squares = self._noise.add_noise(
            "squares", squares, feature_norm * RESPONSE_UNIT**2, RESPONSE_UNIT**2
        )
        self._models = [ResponseModel(response, self._gram, self._solver) for response in self._responses]
        for index, model in enumerate(self._models):
            start, stop = self._offsets[index : index + 2]
            own_products = NoisySums(products.values[start:stop], products.deviation)
            if model.response.family == GAUSSIAN:
                model.start_continuous_fit(own_products, noisy_squares.values[start], self._record_count)
            else:
                model.start_discrete_fit(
                    own_products, NoisySums(noisy_counts[levels[index]], count_deviation)
                )
        if any(model.is_step_limited for model in self._models):
            self.step_count = _SLOW_LOGISTIC_STEP_COUNT
        self._noise = self._noise.split_stages(("scores", "information"), self.step_count)
        return True

    def take_step(self, step: int, scores: Sums, information: Sums) -> None:
        residual_norm = sum(response.max_squared_residual_norm for response in self._responses)
        noisy_scores = self._add_score_noise(f"scores {step}", scores, residual_norm).values
        solvers = []
        if len(information):
            # A weight is at most 1, and rounding adds at most 1/2 to each value of a weighted design row.
            norm = math.isqrt(self._layout.max_squared_norm) + math.isqrt(scores.shape[1]) // 2 + 2
            matrices, deviation = self._noise.add_symmetric_noise(
                f"information {step}", information, len(information) * norm**4, DESIGN_UNIT**2
            )
            solvers = [RidgeSolver(matrix, deviation) for matrix in matrices]
        for index, model in enumerate(self._models):
            own_scores = noisy_scores[self._offsets[index] : self._offsets[index + 1]]
            if model.response.is_logistic:
                model.take_logistic_step(own_scores, solvers[: len(own_scores)])
                del solvers[: len(own_scores)]
            else:
                model.take_linear_step(own_scores)

    def _estimate_spline_misfits(self, variances: Matrix) -> Matrix:
        """Return the sum of products that effects too sharp for the splines may leave, such as a threshold
        that x and y share. It is in proportion to the finest detail that both splines did fit."""
        x_count, weights = len(self._is_released[0]), self._design.detail_weights
        x_details = measure_details(self._models[0], weights, variances[:x_count])
        y_details = measure_details(self._models[1], weights, variances[x_count:])
        squares = np.maximum(self._gram.values.diagonal()[self._design.detail_columns], 0.0)
        return _SPLINE_MISFIT_RATIO * multiply_rows(x_details * squares, y_details)

    def build_answer(self, gram: Sums, scores: Sums, fourth_moment: Sums, probability_counts: Sums) -> Arrays:
        x_norm, y_norm = (response.max_squared_product_norm for response in self._responses)
        x, y, unit = (
            slice(len(self._is_released[0])),
            slice(len(self._is_released[0]), None),
            RESPONSE_UNIT**2,
        )
        products = self._noise.add_noise("products", gram[x, y], x_norm * y_norm, unit)
        x_squares = self._noise.add_symmetric_noise("x variances", gram[x, x], x_norm**2, unit)
        y_squares = self._noise.add_symmetric_noise("y variances", gram[y, y], y_norm**2, unit)
        noisy_scores = self._add_score_noise("final scores", scores, x_norm + y_norm)
        fourth = self._noise.add_noise("fourth moment", fourth_moment, (x_norm * y_norm // unit) ** 2, unit)
        sums = np.empty(gram.shape)
        sums[x, x], sums[y, y] = x_squares.values, y_squares.values
        sums[x, y], sums[y, x] = products.values, products.values.T

        # Remove what the design still explains of the residuals. The noise in the scores of x is
        # independent of that in the scores of y, so it adds no bias to their product.
        shrunken, correction = self._solver.solve_in_parts(noisy_scores.values)
        slopes = shrunken + correction
        sums -= multiply_rows(slopes, noisy_scores.values)
        norms = multiply_rows(slopes, slopes).diagonal()
        x_norms, y_norms = norms[x, None], norms[y]
        variances = products.deviation * products.deviation
        variances += noisy_scores.deviation * noisy_scores.deviation * (x_norms + y_norms)
        variances += self._gram.deviation * self._gram.deviation * (x_norms * y_norms)

        is_released = np.concatenate(self._is_released)
        scale = (is_released[:, None] & is_released) / self._record_count
        answer = create_empty_regression_answer(*self._pair)
        answer["record_count"][0] = self._record_count
        answer["covariance"][:] = sums * scale
        answer["product_deviations"][:] = np.sqrt(variances) * scale[x, y]
        # The ridge leaves out the later terms of a series, of which this is the second. The series
        # converges more slowly as the ridge grows relative to the Gram matrix.
        misfits = multiply_rows(correction[x], noisy_scores.values[y])
        misfits *= max(self._solver.ridge / (_TYPICAL_EIGENVALUE * self._record_count), 1.0)
        misfits += self._estimate_spline_misfits(sums.diagonal() / self._record_count)
        answer["product_misfits"][:] = misfits * scale[x, y]
        answer["variance_deviations"][:] = np.divide(
            [x_squares.deviation, y_squares.deviation], self._record_count
        )
        answer["fourth_moment"][:] = np.divide([fourth.values[0], fourth.deviation], self._record_count)
        answer["residual_units"][:] = [
            model.residual_range * (MAX_SCORE if model.response.family == GAUSSIAN else 1)
            for model in self._models
        ]
        if is_binary_pair(*self._pair):
            answer["reference_odds"][:] = self._get_reference_odds()
            # A record adds 1 to one bin.
            answer["probability_counts"][:] = self._noise.add_noise(
                "probabilities", probability_counts, 1, 1
            ).values
        # Adding zero turns -0.0, whose sign would come from a withheld value, into 0.0.
        return {name: array + 0.0 for name, array in answer.items()}
