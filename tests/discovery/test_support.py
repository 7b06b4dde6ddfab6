"""What the replicates decide: marks, leanings, statuses and grades."""

from dataclasses import dataclass

import pytest

from fedcausal.discovery.support import REPLICATE_COUNT
from fedcausal.protocol.settings import Knowledge
from fedcausal.protocol.tester import Verdict
from testbed.search.cases import create_oracle, format_edges, run_search


@dataclass
class SwitchedOracle:
    """Replicates 1 to `switched_count` read `other`, and the rest and the released data read `oracle`."""

    oracle: object
    other: object
    switched_count: int

    def __getattr__(self, name):
        return getattr(self.oracle, name)

    def pool_correlations(self, replicate):
        return (self.other if 0 < replicate <= self.switched_count else self.oracle).correlations

    def run_tests(self, batch, replicates):
        outcomes, is_switched = (
            self.oracle.run_tests(batch),
            (replicates > 0) & (replicates <= self.switched_count),
        )
        # The oracle's effect and its bounds are one array.
        for column, values in zip(outcomes, self.other.run_tests(batch), strict=True):
            column[is_switched] = values[is_switched]
        return outcomes


def search_switched(edges, other_edges, switched_share, **settings):
    (oracle, names), (other, _) = create_oracle(edges), create_oracle(other_edges)
    return run_search(
        SwitchedOracle(oracle, other, round(switched_share * REPLICATE_COUNT)), names, **settings
    )


@pytest.mark.parametrize(("switched_share", "mark"), [(0, "arrow"), (0.1, "arrow"), (0.4, "circle")])
def test_mark_with_too_little_support_is_a_circle_with_a_leaning(switched_share, mark):
    edge = search_switched("a>b c>b", "a>b b>c", switched_share).edges[0]

    assert (edge.status, edge.support, edge.grade) == ("adjacent", 1, None)
    assert (edge.target_mark, edge.target_leaning) == (mark, "arrow")
    assert edge.target_support == pytest.approx(1 - switched_share)
    assert (edge.target_reason is None) == (mark == "circle")
    assert (edge.source_mark, edge.source_leaning, edge.source_support) == ("circle", None, None)


def test_mark_that_only_replicates_give_is_a_leaning():
    edge = search_switched("a>b b>c", "a>b c>b", 1).edges[0]

    assert (edge.target_mark, edge.target_leaning, edge.target_support) == ("circle", "arrow", 1)


def test_mark_from_knowledge_needs_no_replicate():
    knowledge = Knowledge(tiers=(("a",), ("b",)))
    edge = search_switched("a>b", "a b", 0.5, knowledge=knowledge).edges[0]

    assert (edge.target_mark, edge.target_support) == ("arrow", 1)


@pytest.mark.parametrize(
    ("switched_share", "status", "grade"),
    [(0.1, "adjacent", None), (0.5, "unresolved", "possible"), (0.9, "unresolved", "doubtful")],
)
def test_edge_that_replicates_separate_is_unresolved_with_a_grade(switched_share, status, grade):
    (edge,) = search_switched("a>b", "a b", switched_share).edges

    assert (edge.status, edge.grade) == (status, grade)
    assert edge.support == pytest.approx(1 - switched_share)
    assert (edge.doubtful_test is None) == (status == "adjacent")


def test_edge_that_only_overlap_leaves_unresolved_is_probable():
    edges = run_search(*create_oracle("a>b b>c", sites="ab bc ac")).edges

    assert {(edge.status, edge.grade) for edge in edges} == {("unresolved", "probable")}


@dataclass
class WrappedOracle:
    oracle: object

    def __getattr__(self, name):
        return getattr(self.oracle, name)


class InconclusiveOracle(WrappedOracle):
    def run_tests(self, batch):
        outcomes = self.oracle.run_tests(batch)
        outcomes.verdict[:] = Verdict.INCONCLUSIVE
        return outcomes


@pytest.mark.parametrize(("switched_count", "is_borderline"), [(0, False), (1, True), (10, True)])
def test_separation_that_some_replicates_cannot_decide_is_borderline(switched_count, is_borderline):
    oracle, names = create_oracle("a b")

    (separation,) = run_search(
        SwitchedOracle(oracle, InconclusiveOracle(oracle), switched_count), names
    ).separated

    assert separation.borderline == is_borderline


def test_replicate_without_a_verdict_counts_half_and_confirms_no_edge():
    oracle, names = create_oracle("a>b")

    (edge,) = run_search(SwitchedOracle(oracle, InconclusiveOracle(oracle), 6), names).edges

    assert (edge.status, edge.grade, edge.support, edge.undecided_share) == (
        "unresolved",
        "possible",
        0.85,
        0.3,
    )


def test_separation_that_most_replicates_cannot_decide_is_not_published():
    oracle, names = create_oracle("a b")

    result = run_search(SwitchedOracle(oracle, InconclusiveOracle(oracle), 11), names)

    assert (format_edges(result.edges), result.separated) == ({"a o?o b"}, ())


def test_separation_that_one_replicate_reverses_is_not_published():
    result = search_switched("a b", "a>b", 1 / REPLICATE_COUNT)

    assert (format_edges(result.edges), result.separated) == ({"a o?o b"}, ())


@pytest.mark.parametrize(("noise_error", "status"), [(0.1, "adjacent"), (0.2, "unresolved")])
def test_edge_that_another_draw_of_the_noise_could_separate_is_unresolved(noise_error, status):
    class NoisyOracle(WrappedOracle):
        def run_tests(self, batch, replicates):
            outcomes = self.oracle.run_tests(batch)
            return outcomes._replace(noise_error=outcomes.noise_error + noise_error)

    oracle, names = create_oracle("a>b")

    (edge,) = run_search(NoisyOracle(oracle), names).edges

    assert (edge.status, edge.support) == (status, 1)


def test_replicate_whose_order_proposes_the_edge_repeats_a_precise_separation():
    class MisleadingOracle(WrappedOracle):
        """The replicates' correlations join a and c, and do not relate them to b."""

        def pool_correlations(self, replicate):
            return (create_oracle("a>c b")[0] if replicate else self.oracle).correlations

        def run_tests(self, batch, replicates):
            outcomes = self.oracle.run_tests(batch)
            # Without a dependence on b, a replicate has no reason of its own to condition on it.
            is_hidden = (replicates > 0) & ((batch.x == 1) | (batch.y == 1))
            outcomes.verdict[is_hidden], outcomes.effect[is_hidden] = Verdict.INDEPENDENT, 0
            return outcomes

    oracle, names = create_oracle("a>b b>c")

    (separation,) = run_search(MisleadingOracle(oracle), names).separated

    assert (separation.x, separation.y, separation.given) == ("a", "c", ("b",))
