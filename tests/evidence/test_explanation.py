import math

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.discovery.pipeline import build_graph
from fedcausal.evidence.explanation.explainer import PairExplainer
from fedcausal.evidence.explanation.stability import assess_edges, assess_tests, describe_stability
from fedcausal.evidence.wording import format_p_value
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Subgroup, Variable, build_dictionary
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.protocol.graph_document import Conflict, MarkReason, TestKey
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.simulation.reference import PooledSites
from testbed.graph_documents import (
    build_document,
    build_edge,
    build_supported_document,
    build_undetermined_document,
)
from tests.support.signed_search import run_small_search


@pytest.mark.parametrize(
    ("marks", "headline", "meaning"),
    [
        ("-->", "a --> b", "a is a cause of b"),
        ("<--", "b --> a", "b is a cause of a"),
        ("<-o", "b o-> a", "a is not a cause of b"),
        ("<->", "a <-> b", "Neither a nor b causes the other"),
        ("o-o", "a o-o b", "direction is not determined"),
    ],
)
def test_edge_reads_the_same_in_either_order(marks, headline, meaning):
    explainer = PairExplainer(build_document([build_edge("a", marks, "b")]))
    explanation = explainer.explain_pair("a", "b")
    assert explanation == explainer.explain_pair("b", "a")
    assert explanation.headline == headline and meaning in explanation.paragraphs[0]


def test_each_reason_stays_with_its_end():
    edge = build_edge("a", "<-o", "b", source_reason=MarkReason("knowledge_tier"))
    circle, arrow = PairExplainer(build_document([edge])).explain_pair("a", "b").marks
    assert (arrow.variable, arrow.claim) == ("a", "a is not a cause of b.") and "time tiers" in arrow.reason
    assert (circle.variable, circle.reason) == ("b", "No orientation rule decides this end.")


def test_pc_does_not_suggest_unmeasured_causes():
    document = build_document([build_edge("a", "o-o", "b")], settings=SearchSettings(algorithm="pc"))
    assert (
        "assumes that there is no unmeasured" in PairExplainer(document).explain_pair("a", "b").paragraphs[0]
    )


@pytest.mark.parametrize(
    ("marks", "claim"), [("o->", "b is not a cause of a."), ("--o", "a is a cause of b.")]
)
def test_pc_edge_with_one_mark_states_that_mark(marks, claim):
    document = build_document([build_edge("a", marks, "b")], settings=SearchSettings(algorithm="pc"))
    assert PairExplainer(document).explain_pair("a", "b").paragraphs[0].startswith(claim)


def test_the_four_states_are_kept_apart():
    document = replace(build_undetermined_document(), conflicts=(Conflict("disagreement", ("a", "b", "c")),))
    explanations = [PairExplainer(document).explain_pair(*pair) for pair in ("ab", "bc", "ac", "ad")]
    assert [e.status for e in explanations] == ["adjacent", "unresolved", "separated", "never_observed"]
    assert "no power" in explanations[1].paragraphs[0] and "not evidence" in explanations[3].paragraphs[0]
    assert [len(e.conflicts) for e in explanations] == [1, 1, 1, 0]


def test_bad_names():
    explainer = PairExplainer(build_document([build_edge("Age", "-->", "creatinine")]))
    with pytest.raises(NotFoundError, match="did you mean 'Age'"):
        explainer.explain_pair("age", "creatinine")
    with pytest.raises(InputError, match="two different variables"):
        explainer.explain_pair("Age", "Age")


def test_p_value_never_rounds_to_zero():
    texts = [format_p_value(log_p) for log_p in (math.log(0.042), math.log(3e-200), -1e6)]
    assert texts == ["p = 0.042", "p = 3e-200", "p < 1e-300"]


def test_every_pair_is_explained_from_stored_answers_alone():
    search = run_small_search()
    counts = len(search.answers), len(search.segments)
    explainer = PairExplainer(search.graph, search.inspector)
    for edge in search.graph.edges:
        explanation = explainer.explain_pair(edge.source, edge.target)
        [weakest] = [test for test in explanation.tests if test.summary == edge.weakest_test]
        assert len(weakest.site_effects) == edge.weakest_test.site_count
        assert all(0 <= row.effect_lower <= row.effect <= row.effect_upper for row in weakest.site_effects)
        holders = [s.name for s in search.roster.sites if {edge.source, edge.target} <= s.variable_names]
        assert (
            list(explanation.holding_sites) == holders == [row.site for row in explanation.effects[-1].sites]
        )
        assert bool(weakest.site_sentence) == (len(weakest.site_effects) < len(holders))
        assert not any(mark.reason.startswith("(Rule") for mark in explanation.marks)
    explanations = [
        explainer.explain_pair(separation.x, separation.y) for separation in search.graph.separated
    ]
    assert all(item.tests[0].summary.verdict == "independent" and not item.notices for item in explanations)
    assert any(item.paragraphs[-1].startswith("There is no estimate") for item in explanations)
    assert any(edge.is_stable for edge in assess_edges(search.graph, search.inspector))
    assert (len(search.answers), len(search.segments)) == counts


def test_support_and_leaning_stay_with_their_ends():
    explainer = PairExplainer(build_supported_document())
    explanation = explainer.explain_pair("a", "b")
    circle, arrow = explanation.marks
    assert (circle.variable, circle.leaning, circle.support) == ("b", "tail", 0.62)
    assert "leans toward a tail, in 62%" in circle.support_sentence and "95%" in arrow.support_sentence
    assert "98%" in explanation.support_sentence
    assert "graded doubtful" in explainer.explain_pair("b", "c").support_sentence


@pytest.mark.parametrize(
    "reason",
    ["too many replicates find no dependence", "another draw of the privacy noise could separate the pair"],
)
def test_unresolved_edge_starts_with_its_doubtful_test(reason):
    search = run_small_search()
    edge = next(edge for edge in search.graph.edges if edge.weakest_test.key.given)
    key = TestKey(edge.weakest_test.key.x, edge.weakest_test.key.y)
    edge = replace(edge, status="unresolved", status_reason=reason, doubtful_test=key)
    graph = replace(search.graph, edges=(edge,))
    explanation = PairExplainer(graph, search.inspector).explain_pair(edge.source, edge.target)
    first, second = explanation.tests
    assert first.summary.verdict == "dependent" and first.sentence.endswith(f"all the same: {reason}.")
    assert ("replicates" in first.sentence) == ("replicates" in reason)
    assert "None separated it" not in " ".join(explanation.paragraphs)
    assert (first.title, first.summary.key, second.title) == ("Doubtful test", key, "Weakest test")


def test_edge_near_the_threshold_is_unstable():
    search = run_small_search()
    tests = [edge.weakest_test for edge in search.graph.edges if edge.weakest_test.site_count > 1]
    # Omitting a site narrows the interval of a test whose sites disagree.
    test = max((test for test in tests if test.heterogeneity == 0), key=lambda test: test.effect)
    description = search.inspector.describe_test(test.key)
    candidates = [Thresholds(min_effect=share * test.effect_lower) for share in np.linspace(1, 0.01, 2000)]
    strict = next(
        item for item in candidates if search.inspector.find_verdicts([test.key], item) == ["dependent"]
    )
    loose = candidates[-1]
    [unstable], [stable] = (assess_tests([description], t, search.inspector) for t in (strict, loose))
    assert unstable.has_failure and not stable.has_failure
    assert not stable.is_stable and "only the edge's own tests" in describe_stability(stable)[-1]
    assert unstable.critical_sites[0] in describe_stability(unstable)[0]
    assert "would not count as dependent" in describe_stability(unstable)[1]


def test_borderline_separation_says_so():
    document = build_document([], extra_variables="ab")
    document = replace(document, separated=(replace(document.separated[0], borderline=True),))
    assert "Without the privacy noise" in PairExplainer(document).explain_pair("a", "b").paragraphs[-1]


def test_effect_of_a_subgroups_variable_names_its_subgroup():
    rng = np.random.default_rng(1)
    icu, severity = rng.random(50_000) < 0.5, rng.normal(size=50_000)
    columns = {
        "icu": icu.astype(np.uint8),
        "severity": severity.astype(np.float32),
        "days": (icu * rng.normal(5 + severity)).astype(np.float32),
    }
    variables = [
        Variable("icu", "binary", ("0", "1")),
        Variable("severity", "continuous"),
        Variable("days", "continuous"),
    ]
    dictionary = build_dictionary(variables, subgroups=[Subgroup("days", "icu", ("1",))])
    sites = PooledSites(dictionary, {"site": MemoryTable(columns)}, seed=1, thread_count=1)
    inspector = Inspector(sites.build_roster()[0], sites, DecidedTests(), thread_count=1)
    graph = build_graph(inspector, (), SearchSettings())
    explanation = PairExplainer(graph, inspector).explain_pair("severity", "days")
    assert explanation.effects and all("where icu is 1" in effect.title for effect in explanation.effects)
