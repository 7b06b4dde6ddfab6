import pytest

from fedcausal.protocol.graph_document import Edge
from fedcausal.simulation.accuracy import score_edges
from fedcausal.simulation.synthetic.spec import Scenario
from fedcausal.simulation.synthetic.truth import TrueEdge, TrueSite, Truth

# a -> b -> c <-> d and a -> e. No site observes a and e together.
TRUTH = Truth(
    seed=0,
    scenario=Scenario(),
    variables=tuple("abcde"),
    latent_variables=("u",),
    dag_edges=(("a", "b"), ("b", "c"), ("u", "c"), ("u", "d"), ("a", "e")),
    edges=(
        TrueEdge("a", "b", "tail", "arrow"),
        TrueEdge("b", "c", "tail", "arrow"),
        TrueEdge("d", "c", "arrow", "arrow"),
        TrueEdge("a", "e", "tail", "arrow"),
    ),
    heterogeneous_pairs=(),
    weak_pairs=(),
    site_specific_pairs=(),
    sites=(TrueSite("north", 1, tuple("abc")), TrueSite("south", 1, tuple("bcde"))),
)

EDGES = [
    Edge("b", "a", "circle", "arrow", "adjacent"),
    Edge("c", "d", "arrow", "tail", "adjacent"),
    Edge("a", "c", "tail", "arrow", "unresolved"),
    Edge("b", "e", "circle", "circle", "unresolved"),
]


def test_adjacencies_are_scored_over_jointly_observed_pairs():
    accuracy = score_edges(EDGES, TRUTH)
    listed, resolved = accuracy.adjacency, accuracy.resolved_adjacency
    assert (listed.false_pairs, listed.missed_pairs) == ((("a", "c"), ("b", "e")), (("b", "c"),))
    assert (listed.precision, listed.recall, listed.f1) == pytest.approx((2 / 4, 2 / 3, 4 / 7))
    assert (resolved.precision, resolved.recall, resolved.f1) == pytest.approx((1, 2 / 3, 4 / 5))


def test_pairs_of_an_excluded_site_are_not_counted():
    assert score_edges([], TRUTH, ["north"]).adjacency.missed_pairs == (("a", "b"), ("b", "c"))


def test_marks_are_scored_against_ancestral_relations():
    marks = score_edges(EDGES, TRUTH).marks
    assert (marks.arrowhead_agreement, marks.tail_agreement, marks.circle_share) == pytest.approx(
        (2 / 3, 1 / 2, 3 / 8)
    )


def test_empty_graph_has_no_recall_and_no_mark_scores():
    accuracy = score_edges([], TRUTH)
    assert (accuracy.adjacency.recall, accuracy.adjacency.f1, accuracy.marks.tail_agreement) == (0, 0, None)
