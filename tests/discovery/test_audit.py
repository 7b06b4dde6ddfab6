"""The audit tests sets that the order does not propose, and only for imprecise edges."""

from dataclasses import dataclass

import pytest

from fedcausal.protocol.tester import Verdict
from testbed.search.cases import create_oracle, run_search


@dataclass
class ContradictedOracle:
    """The first two variables are independent given the third, although the correlations do not show it."""

    oracle: object
    relative_margin: float
    scale: float = 1.0

    def __getattr__(self, name):
        return getattr(self.oracle, name)

    def run_tests(self, batch, replicates):
        outcomes = self.oracle.run_tests(batch)
        is_contradicted = (batch.x == 0) & (batch.y == 1) & (batch.z == 2).any(axis=1)
        outcomes.verdict[is_contradicted], outcomes.effect[is_contradicted] = Verdict.INDEPENDENT, 0
        effect = outcomes.effect * self.scale
        return outcomes._replace(
            effect=effect, effect_lower=effect, effect_upper=effect * (1 + self.relative_margin)
        )


@pytest.mark.parametrize(("relative_margin", "status"), [(0, "adjacent"), (0.5, "unresolved")])
def test_imprecise_edge_that_another_set_separates_is_unresolved(relative_margin, status):
    oracle, names = create_oracle("a>b c")

    (edge,) = run_search(ContradictedOracle(oracle, relative_margin), names).edges

    assert (edge.source, edge.target, edge.status) == ("a", "b", status)
    if status == "unresolved":
        assert edge.doubtful_test.given == ("c",)


@pytest.mark.parametrize(("scale", "status"), [(1, "adjacent"), (0.2, "unresolved")])
def test_marks_keep_an_effect_out_of_the_sets_of_a_strong_edge_only(scale, status):
    oracle, names = create_oracle("a>b b>c d>b")

    edge = run_search(ContradictedOracle(oracle, 0.5, scale), names).edges[0]

    assert (edge.source, edge.target, edge.status) == ("a", "b", status)
