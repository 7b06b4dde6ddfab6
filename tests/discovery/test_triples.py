"""The sets and the decision rule behind colliders and non-colliders."""

import numpy as np
import pytest

from fedcausal.discovery.orientation.pruning import prune_separators
from fedcausal.discovery.orientation.triples import Comparisons, compute_required_strength, decide_facts
from fedcausal.discovery.skeleton.state import create_outcomes
from fedcausal.graph.bitsets import pack_words, unpack_words
from fedcausal.protocol.tester import Verdict
from testbed.search.gaussian import create_gaussian_tester, create_weights

ERROR = 0.001


@pytest.mark.parametrize(("error", "expected"), [(0, "cw"), (0.005, "c")])
def test_pruning_keeps_the_members_that_move_the_covariance_by_more_than_its_error(error, expected):
    """c is a strong common cause and w a weak one. p causes only y, and u only c."""
    names = "xycwpu"
    effects = {"cx": 0.5, "cy": 0.5, "wx": 0.04, "wy": 0.04, "py": 0.8, "uc": 0.5}
    correlations = create_gaussian_tester(create_weights(names, effects)).correlations
    correlations = correlations._replace(errors=correlations.errors + error)

    pruned = prune_separators(correlations, np.array([0]), np.array([1]), pack_words(np.arange(6)[None] > 1))

    assert "".join(names[index] for index in np.flatnonzero(unpack_words(pruned, 6))) == expected


def create_test_outcomes(z_scores, bias=0.0, error=ERROR):
    outcomes = create_outcomes(len(z_scores))
    outcomes.effect[:], outcomes.error[:], outcomes.bias[:] = ERROR * np.array(z_scores), error, bias
    outcomes.verdict[:] = np.where(outcomes.effect > 4 * error + bias, Verdict.DEPENDENT, Verdict.INDEPENDENT)
    return outcomes


def classify_triple(without_middle, with_middle, collider_share, triple_count=1000, is_doubtful=False):
    """Each row of the outcomes is another set for the same triple."""
    count = len(with_middle.effect)
    triples, separators = np.tile([0, 2, 1], (count, 1)), np.zeros((count, 1), np.uint64)
    shares, flags = np.full(count, collider_share), np.full(count, is_doubtful)
    comparisons = Comparisons(triples, separators, *np.zeros((3, count), bool), shares, flags)
    facts, _ = decide_facts(comparisons, without_middle, with_middle, compute_required_strength(triple_count))
    return {(True,): "collider", (False,): "non-collider", (): "undecided"}[tuple(facts.is_collider)]


@pytest.mark.parametrize(
    ("without_z", "with_z", "collider_share", "triple_count", "expected"),
    [
        pytest.param(1, 6, 0.995, 1000, "collider", id="overlapping_intervals"),
        pytest.param(6, 1, 0.005, 1000, "non-collider", id="mirrored"),
        pytest.param(1, 3.5, 1.0, 1000, "undecided", id="small_difference"),
        pytest.param(3.5, 300, 1.0, 1000, "undecided", id="remaining_effect"),
        pytest.param(1, 20, 0.5, 1000, "undecided", id="divided_orders_among_many_triples"),
        pytest.param(1, 20, 0.5, 2, "collider", id="divided_orders_among_few_triples"),
        pytest.param(0, 300, 0.0, 1000, "collider", id="precise_fact_against_the_orders"),
    ],
)
def test_fact_needs_tests_and_orders_together(without_z, with_z, collider_share, triple_count, expected):
    outcomes = create_test_outcomes([without_z]), create_test_outcomes([with_z])
    assert classify_triple(*outcomes, collider_share, triple_count) == expected


@pytest.mark.parametrize("imprecision", [{"bias": 0.01}, {"error": 0.003}])
def test_imprecise_separation_gives_no_fact(imprecision):
    outcomes = create_test_outcomes([8]), create_test_outcomes([0], **imprecision)
    assert classify_triple(*outcomes, collider_share=0.0) == "undecided"


@pytest.mark.parametrize(("opposing_z", "expected"), [(400, "undecided"), (200, "collider")])
def test_set_that_shows_the_opposite_fact_withholds_it(opposing_z, expected):
    outcomes = create_test_outcomes([0, opposing_z]), create_test_outcomes([500, 0])
    assert classify_triple(*outcomes, collider_share=0.5) == expected


@pytest.mark.parametrize(("without_z", "expected"), [(10, "undecided"), (60, "non-collider")])
def test_non_collider_beside_an_unresolved_edge_needs_a_large_effect(without_z, expected):
    outcomes = create_test_outcomes([without_z]), create_test_outcomes([1])
    assert classify_triple(*outcomes, collider_share=0.0, is_doubtful=True) == expected
