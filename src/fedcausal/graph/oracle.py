"""A tester that reads its verdicts from a known graph."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.separation import find_separations
from fedcausal.protocol.tester import (
    NO_VARIABLE,
    Correlations,
    TestBatch,
    TestOutcomes,
    Verdict,
)

# The effect of every dependent test.
_EFFECT = 0.5


@dataclass(frozen=True)
class SeparationOracle:
    # dag[a, b] is a -> b. Nodes from index `site_variables.shape[1]` on are hidden.
    dag: NDArray[np.bool_]
    site_variables: NDArray[np.bool_]
    # Hidden nodes on which every test is conditioned.
    selection_nodes: tuple[int, ...] = ()

    @property
    def is_irregular(self) -> NDArray[np.bool_]:
        return np.zeros((self.site_variables.shape[1],) * 2, np.bool_)

    @cached_property
    def correlations(self) -> Correlations:
        """Those of a linear Gaussian model on the graph, with arbitrary weights."""
        rng, size, count = np.random.default_rng(0), len(self.dag), self.site_variables.shape[1]
        weights = self.dag * rng.uniform(0.3, 0.8, self.dag.shape) * rng.choice((-1, 1), self.dag.shape)
        precision = (np.eye(size) - weights) @ (np.eye(size) - weights).T
        kept = np.setdiff1d(np.arange(size), self.selection_nodes)
        covariance = np.linalg.inv(precision[np.ix_(kept, kept)])[:count, :count]
        is_observed = (self.site_variables.T @ self.site_variables) | np.eye(count, dtype=np.bool_)
        matrix = covariance / np.sqrt(np.outer(covariance.diagonal(), covariance.diagonal()))
        return Correlations(np.arange(count + 1), matrix * is_observed, np.where(is_observed, 0, np.inf))

    def run_tests(self, batch: TestBatch, replicates: NDArray[np.uint8] | None = None) -> TestOutcomes:
        is_selected = np.isin(np.arange(len(self.dag)), self.selection_nodes)
        is_separated = find_separations(self.dag, is_selected, batch.x, batch.y, batch.z)
        verdict = np.where(is_separated, Verdict.INDEPENDENT, Verdict.DEPENDENT).astype(np.uint8)
        verdict[~self._find_observed(batch)] = Verdict.UNTESTABLE
        effect = np.where(verdict == Verdict.DEPENDENT, _EFFECT, 0).astype(np.float32)
        errors, flags = np.zeros((3, len(batch)), np.float32), np.zeros((2, len(batch)), np.bool_)
        return TestOutcomes._make([verdict, effect, effect, effect, *errors, *flags])

    def _find_observed(self, batch: TestBatch) -> NDArray[np.bool_]:
        site_bytes = np.packbits(self.site_variables.T, axis=1)
        common = site_bytes[batch.x] & site_bytes[batch.y]
        for column in (*batch.z.T, *batch.restriction.T):
            common &= site_bytes[np.where(column == NO_VARIABLE, batch.x, column)]
        return np.count_nonzero(common, axis=1) > 0
