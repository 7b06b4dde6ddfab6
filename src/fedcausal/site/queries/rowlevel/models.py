"""The regression of one response on the design. It sees only noisy sums, so it costs no privacy."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.arithmetic import compute_logarithm
from fedcausal.citest.rowlevel.responses import RESIDUAL_CLIP, get_ordinal_splits
from fedcausal.site.queries.rowlevel.design import Response
from fedcausal.site.queries.rowlevel.encoding import MAX_SCORE
from fedcausal.site.queries.rowlevel.linear_algebra import Matrix, RidgeSolver, multiply_rows
from fedcausal.site.queries.rowlevel.noisy_sums import NoisySums
from fedcausal.site.queries.rowlevel.residuals import GAUSSIAN, LOGIT, SOFTMAX
from fedcausal.site.queries.rowlevel.tiles import INTERCEPT_VALUE

# The largest change in one step, as the root mean square of the log odds.
# Without this bound Newton's method diverges for a rare outcome with strong risk factors.
_MAX_PREDICTOR_STEP = 1.2
# The range of a continuous response's residual standard deviation, in normal scores.
_MIN_RESIDUAL_DEVIATION, _MAX_RESIDUAL_DEVIATION = 0.1, 1.2


class ResponseModel:
    """Linear regression for a continuous response; logistic, cumulative-logit or multinomial otherwise."""

    def __init__(self, response: Response, gram: NoisySums, solver: RidgeSolver) -> None:
        self.response = response
        self._column_sums = gram.values[0] / INTERCEPT_VALUE
        self._gram, self._solver = gram.values, solver
        self.coefficients = np.zeros((response.feature_count, len(gram.values)))
        # The residual, in the units of the features, at which the kernels clip.
        self.residual_range = 1.0
        # For a logistic model, the overall odds of each feature.
        self.odds = np.empty(0)
        # Whether the latest step exceeded `_MAX_PREDICTOR_STEP`.
        self.is_step_limited = False

    def start_continuous_fit(self, products: NoisySums, square_sum: float, record_count: float) -> None:
        mean = float(products.values[0, 0]) / (INTERCEPT_VALUE * record_count)
        centered = products.values - mean * self._column_sums
        self.coefficients = self._solver.solve(centered)
        explained = multiply_rows(self.coefficients, centered)[0, 0] + record_count * mean * mean
        # The noise in `explained` must not make the clipping range too narrow.
        noise = 2 * products.deviation * math.sqrt(multiply_rows(self.coefficients, self.coefficients)[0, 0])
        deviation = MAX_SCORE * math.sqrt(max(square_sum - explained, noise) / record_count)
        deviation = min(max(deviation, _MIN_RESIDUAL_DEVIATION), _MAX_RESIDUAL_DEVIATION)
        self.residual_range = RESIDUAL_CLIP * deviation / MAX_SCORE
        self.coefficients[0, 0] += mean / INTERCEPT_VALUE

    def start_discrete_fit(self, products: NoisySums, level_counts: NoisySums) -> None:
        """Fit least squares, which for a logistic model is the first Newton step from the intercept alone."""
        counts = np.maximum(level_counts.values, level_counts.deviation).astype(np.int64) + 1
        is_cumulative = self.response.family == LOGIT
        splits = get_ordinal_splits(len(counts))
        means = (
            np.array([counts[split:].sum() for split in splits] if is_cumulative else counts) / counts.sum()
        )
        slopes, intercepts = self._solver.solve(products.values - means[:, None] * self._column_sums), means
        if self.response.is_logistic:
            references = 1 - means if is_cumulative else np.ones_like(means)
            self.odds = means / references
            intercepts = np.array([compute_logarithm(odds) for odds in self.odds])
            slopes = self._limit_steps(slopes / (means * references)[:, None])
        self.coefficients = slopes
        self.coefficients[:, 0] += intercepts / INTERCEPT_VALUE

    def take_linear_step(self, scores: Matrix) -> None:
        """Correct the error that the ridge and the Gram matrix's noise left, and move to a Huber fit."""
        self.coefficients += self._solver.solve(scores) * self.residual_range

    def take_logistic_step(self, scores: Matrix, solvers: Sequence[RidgeSolver]) -> None:
        """Take a Newton step. `solvers` hold 4 times each feature's information matrix."""
        steps = 4 * np.concatenate(
            [solver.solve(score[None]) for solver, score in zip(solvers, scores, strict=True)]
        )
        if self.response.family == SOFTMAX:
            # The step of multiclass LogitBoost, which needs only the information's diagonal blocks.
            steps *= 1 - 1 / self.response.feature_count
        self.coefficients += self._limit_steps(steps)

    def _limit_steps(self, steps: Matrix) -> Matrix:
        record_count = max(self._column_sums[0] / INTERCEPT_VALUE, 1.0)
        mean_squares = np.diag(multiply_rows(multiply_rows(steps, self._gram), steps)) / record_count
        limit = _MAX_PREDICTOR_STEP * _MAX_PREDICTOR_STEP
        self.is_step_limited = bool((mean_squares > limit).any())
        return steps * np.sqrt(limit / np.maximum(mean_squares, limit))[:, None]


def measure_details(model: ResponseModel, detail_weights: Matrix, variances: Matrix) -> Matrix:
    """Return the finest detail of the fitted splines: one row for each residual feature, in its units.

    `variances` are those of the residual features. The magnitude of a residual has no spline.
    """
    values = np.zeros((len(variances), len(detail_weights)))
    values[: len(model.coefficients)] = multiply_rows(model.coefficients, detail_weights)
    # The mean slope of the inverse logit is the residual's variance.
    return values * (
        variances.clip(0, 0.25)[:, None] if model.response.is_logistic else 1 / model.residual_range
    )


def gate_features(response: Response, level_gate: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return which residual features may be released: those with a level that passes on either side."""
    if response.family == GAUSSIAN:
        return np.ones(2, np.bool_)
    if response.family == LOGIT:
        splits = get_ordinal_splits(len(level_gate))
        return np.array([level_gate[:split].any() and level_gate[split:].any() for split in splits], np.bool_)
    return level_gate & (np.count_nonzero(level_gate) > 1)
