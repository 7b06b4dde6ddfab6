"""The inputs of a search from the exact covariances of a linear model, without any plan."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedcausal.discovery.inputs import SearchInputs
from fedcausal.independence.moment.annotation import annotate_records
from fedcausal.independence.moment.bases import build_basis
from fedcausal.independence.moment.matrix_repair import repair_matrix
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.parameters import MIN_RESIDUAL_VARIANCE
from fedcausal.independence.records import RECORD_DTYPE
from fedcausal.protocol.tester import NO_VARIABLE, Correlations

# A smaller partial correlation is a rounding error.
ROUNDING_ERROR = 1e-12
_ROW_COUNT = 1e6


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
    # Four standard errors. A test is independent under 0.875 of this, and dependent above 1.25 of it.
    margin: float = 0.01
    # Called with each batch and its records, which it may change.
    edit_records: Callable = lambda batch, records: None

    @property
    def correlations(self):
        count = self.site_variables.shape[1]
        covariance = self.covariance[:count, :count]
        is_observed = (self.site_variables.T @ self.site_variables) | np.eye(count, dtype=bool)
        matrix = covariance / np.sqrt(np.outer(covariance.diagonal(), covariance.diagonal()))
        return Correlations(np.arange(count + 1), matrix * is_observed, np.where(is_observed, 0, np.inf))

    def build_inputs(self, dictionary, is_irregular=None):
        summary, shape = self._build_summary(dictionary), (len(dictionary.names),) * 2

        def get_records(batch):
            records = self._compute_records(batch)
            self.edit_records(batch, records)
            annotate_records(summary, batch, records)
            return records

        is_irregular = np.zeros(shape, bool) if is_irregular is None else is_irregular
        return SearchInputs(summary, [], self.site_variables, is_irregular, get_records)

    def _build_summary(self, dictionary):
        starts, matrix, errors = self.correlations
        count, is_held = len(matrix), self.site_variables
        errors = errors + self.margin / 4 * (1 - np.eye(count))
        matrix = repair_matrix(matrix, errors)
        return Summary(
            dictionary=dictionary,
            bases=[build_basis(item, np.empty(0), np.eye(1), None) for item in dictionary.variables],
            correlations=Correlations(starts, matrix, errors),
            order_correlations=Correlations(starts, matrix + MIN_RESIDUAL_VARIANCE * np.eye(count), errors),
            prevalences=np.full(count, np.nan),
            pair_counts=(_ROW_COUNT * (is_held[:, :, None] & is_held[:, None, :])).astype(np.float32),
            subgroup_shares=np.ones((count, count)),
            mean_shifts=np.zeros((count, count)),
            square_correlations=np.zeros((count, count)),
            undetected_effects=np.zeros((count, count)),
            row_counts=np.full(len(is_held), _ROW_COUNT),
        )

    def _compute_records(self, batch):
        effects, is_fixed = np.empty(len(batch)), np.empty(len(batch), bool)
        sizes = (batch.z != NO_VARIABLE).sum(axis=1)
        for size in np.unique(sizes):
            rows = np.flatnonzero(sizes == size)
            variables = np.column_stack((batch.z[rows, :size], batch.x[rows], batch.y[rows]))
            matrices = self.covariance[variables[:, :, None], variables[:, None, :]]
            for _ in range(size):
                pivots = np.maximum(matrices[:, :1, :1], 1e-9)
                matrices = matrices[:, 1:, 1:] - matrices[:, 1:, :1] * matrices[:, :1, 1:] / pivots
            is_fixed[rows] = np.minimum(matrices[:, 0, 0], matrices[:, 1, 1]) < 1e-7
            effects[rows] = np.abs(matrices[:, 0, 1]) / np.sqrt(
                np.maximum(matrices[:, 0, 0] * matrices[:, 1, 1], 1e-14)
            )
        is_holder = self.site_variables[:, batch.x] & self.site_variables[:, batch.y]
        for column in (*batch.z.T, *batch.restriction.T):
            is_holder &= self.site_variables[:, np.where(column == NO_VARIABLE, batch.x, column)]
        records, error = np.zeros(len(batch), RECORD_DTYPE), self.margin / 4
        records["effect"], records["standard_error"] = effects * (effects > ROUNDING_ERROR), error
        records["z_score"] = records["all_sites_z_score"] = records["effect"] / error
        # The oracle's sites have one distribution, so they replicate every effect.
        records["typical_effect"] = records["shown_effect"] = records["effect"]
        records["site_count"] = is_holder.sum(axis=0)
        records[is_fixed | (records["site_count"] == 0)] = 0
        return records


def create_gaussian_tester(weights, observed_count=None, noise_variances=1.0, margin=0.01):
    site_variables = np.ones((1, observed_count or len(weights)), bool)
    return GaussianTester(compute_covariance(weights, noise_variances), site_variables, margin)
