"""A plain partial-correlation tester over a covariance matrix, and linear models to go with it."""

from dataclasses import dataclass

import numpy as np

from fedcausal.protocol.tester import (
    NO_VARIABLE,
    Correlations,
    TestOutcomes,
    Verdict,
    create_empty_omissions,
)


def compute_covariance(weights, noise_variances=1.0):
    """weights[a, b] is the effect of a on b."""
    mixing = np.linalg.inv(np.eye(len(weights)) - weights)
    return mixing.T @ (np.reshape(noise_variances, (-1, 1)) * mixing)


def create_weights(names, effects):
    """`effects` maps text such as "ab" to the effect of a on b."""
    weights = np.zeros((len(names), len(names)))
    for (cause, effect), weight in effects.items():
        weights[names.index(cause), names.index(effect)] = weight
    return weights


def draw_weights(rng, dag, low=0.25, high=0.55):
    return dag * rng.uniform(low, high, dag.shape) * rng.choice((-1, 1), dag.shape)


@dataclass(frozen=True)
class GaussianTester:
    """Variables from index `site_variables.shape[1]` on are hidden."""

    covariance: np.ndarray
    site_variables: np.ndarray
    # An effect above `margin` is dependent.
    margin: float = 0.01
    # Of the draw that a replicate adds to each effect.
    standard_error: float = 0.0

    @property
    def table_precisions(self):
        return np.ones(len(self.site_variables))

    @property
    def is_irregular(self):
        return np.zeros((self.site_variables.shape[1],) * 2, bool)

    @property
    def omissions(self):
        return create_empty_omissions(self.site_variables.shape[1])

    @property
    def deviations(self):
        return np.ones(self.site_variables.shape[1])

    def pool_correlations(self, replicate):
        count = self.site_variables.shape[1]
        covariance = self.covariance[:count, :count]
        is_observed = (self.site_variables.T @ self.site_variables) | np.eye(count, dtype=bool)
        matrix = covariance / np.sqrt(np.outer(covariance.diagonal(), covariance.diagonal()))
        return Correlations(np.arange(count + 1), matrix * is_observed, np.where(is_observed, 0, np.inf))

    def run_tests(self, batch, replicates=None):
        effect, is_fixed = np.empty(len(batch)), np.empty(len(batch), bool)
        sizes = (batch.z != NO_VARIABLE).sum(axis=1)
        for size in np.unique(sizes):
            rows = np.flatnonzero(sizes == size)
            variables = np.column_stack((batch.z[rows, :size], batch.x[rows], batch.y[rows]))
            matrices = self.covariance[variables[:, :, None], variables[:, None, :]]
            for _ in range(size):
                pivots = np.maximum(matrices[:, :1, :1], 1e-9)
                matrices = matrices[:, 1:, 1:] - matrices[:, 1:, :1] * matrices[:, :1, 1:] / pivots
            is_fixed[rows] = np.minimum(matrices[:, 0, 0], matrices[:, 1, 1]) < 1e-7
            effect[rows] = np.abs(matrices[:, 0, 1]) / np.sqrt(
                np.maximum(matrices[:, 0, 0] * matrices[:, 1, 1], 1e-14)
            )
        if self.standard_error:
            draws = np.append(0, np.random.default_rng(0).normal(size=255))
            effect = np.abs(effect + self.standard_error * draws[replicates])
        verdict = np.where(effect > self.margin, Verdict.DEPENDENT, Verdict.INDEPENDENT).astype(np.uint8)
        verdict[is_fixed] = Verdict.UNTESTABLE
        effect = np.where(is_fixed, 0, effect).astype(np.float32)
        lower, upper = np.maximum(effect - self.margin, 0), effect + self.margin
        upper[is_fixed] = 1
        bias, error = np.zeros_like(effect), np.full_like(effect, self.margin / 4)
        return TestOutcomes(
            verdict, effect, lower, upper, bias, error, bias, *np.zeros((2, len(batch)), bool)
        )


def create_gaussian_tester(weights, observed_count=None, noise_variances=1.0, margin=0.01):
    site_variables = np.ones((1, observed_count or len(weights)), bool)
    return GaussianTester(compute_covariance(weights, noise_variances), site_variables, margin)
