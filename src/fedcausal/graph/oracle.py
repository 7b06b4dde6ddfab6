"""A tester that reads its verdicts from a known graph."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.separation import find_separations
from fedcausal.protocol.tester import NO_VARIABLE, TestBatch, TestOutcomes, Verdict

# The effect of every dependent test.
_EFFECT = 0.5


@dataclass(frozen=True)
class SeparationOracle:
    # dag[a, b] is a -> b. Nodes from index `site_variables.shape[1]` on are hidden.
    dag: NDArray[np.bool_]
    site_variables: NDArray[np.bool_]
    # Hidden nodes on which every test is conditioned.
    selection_nodes: tuple[int, ...] = ()

    def run_tests(self, batch: TestBatch) -> TestOutcomes:
        is_selected = np.isin(np.arange(len(self.dag)), self.selection_nodes)
        is_separated = find_separations(self.dag, is_selected, batch.x, batch.y, batch.z)
        verdict = np.where(is_separated, Verdict.INDEPENDENT, Verdict.DEPENDENT).astype(np.uint8)
        verdict[~self._find_observed(batch)] = Verdict.UNTESTABLE
        effect = np.where(verdict == Verdict.DEPENDENT, _EFFECT, 0).astype(np.float32)
        return TestOutcomes(verdict, effect, effect, effect, np.zeros(len(batch), np.bool_))

    def _find_observed(self, batch: TestBatch) -> NDArray[np.bool_]:
        site_bytes = np.packbits(self.site_variables.T, axis=1)
        common = site_bytes[batch.x] & site_bytes[batch.y]
        for column in (*batch.z.T, *batch.restriction.T):
            common &= site_bytes[np.where(column == NO_VARIABLE, batch.x, column)]
        return np.count_nonzero(common, axis=1) > 0
