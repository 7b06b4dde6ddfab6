"""The search with tests that are weak, cancelled, undefined or contradictory."""

from dataclasses import replace

import networkx as nx
import numpy as np
import pytest

from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.test_keys import build_batch, list_keys
from fedcausal.protocol.tester import Verdict
from testbed.search.cases import (
    count_notes,
    create_dictionary,
    create_names,
    create_oracle,
    create_overlap_case,
    create_random_dag,
    format_edges,
    get_marks,
    run_search,
)
from testbed.search.gaussian import (
    GaussianTester,
    compute_covariance,
    create_gaussian_tester,
    create_weights,
    draw_weights,
)


def edit_verdicts(tester, names, get_verdict=lambda key: None, keys=None):
    """Replace the records for which `get_verdict(key)` is not None, and append every key to `keys`."""

    def edit_records(batch, records):
        for row, key in enumerate(list_keys(batch, names)):
            if keys is not None:
                keys.append(key)
            if (verdict := get_verdict(key)) is not None:
                effect, error = (
                    0.2 * (verdict == Verdict.DEPENDENT),
                    0.5 if verdict > Verdict.DEPENDENT else 1e-4,
                )
                records["effect"][row], records["standard_error"][row] = effect, error
                records["z_score"][row] = records["all_sites_z_score"][row] = effect / error
                records["site_count"][row] = verdict != Verdict.UNTESTABLE

    return replace(tester, edit_records=edit_records)


def search_linear_model(names, effects, **options):
    return run_search(create_gaussian_tester(create_weights(names, effects), **options), list(names))


def create_random_tester(seed, variable_count=40, margin=0.03):
    """The margin hides many true dependences, so the tests contradict one another."""
    rng = np.random.default_rng(seed)
    weights = draw_weights(rng, create_random_dag(rng, variable_count, 4, 3.5))
    return GaussianTester(compute_covariance(weights), rng.random((5, variable_count)) < 0.85, margin)


def test_chain_of_weak_effects_is_no_collider():
    result = search_linear_model("abc", {"ab": 0.05, "bc": 0.05})
    assert [(test.x, test.y) for test in result.separated] == [("a", "c")]
    assert format_edges(result.edges) == {"a o-o b", "b o-o c"}


def test_weak_chain_is_no_collider_when_no_site_holds_all_three_variables():
    tester = create_gaussian_tester(create_weights("abc", {"ab": 0.05, "bc": 0.05}))
    result = run_search(replace(tester, site_variables=~np.eye(3, dtype=bool)), list("abc"))
    assert {mark for edge in result.edges for mark in (edge.source_mark, edge.target_mark)} == {"circle"}


def test_two_cancelling_paths_give_no_collider():
    result = search_linear_model("abcd", {"ab": 0.5, "bd": 0.5, "ac": 0.5, "cd": -0.5})
    assert not {"a o-> b", "a o-> c", "a <-> b", "a <-> c"} & format_edges(result.edges)


def test_paths_that_barely_cancel_give_no_collider():
    """The other path is hidden, so a and c have one separating set, with an effect close to the margin."""
    weights = create_weights("abcL", {"ab": 0.5, "bc": 0.5, "aL": 0.5, "Lc": -0.478})
    edges = run_search(create_gaussian_tester(weights, 3), list("abc")).edges
    assert format_edges(edges) - {"a o?o c"} == {"a o-o b", "b o-o c"}


def test_edge_that_a_common_effect_cancels_is_kept():
    """Given c, a and b are independent, although a causes b."""
    effects = {"ab": 0.18, "ac": 0.5, "bc": 0.5, "dc": 0.6, "ec": 0.6, "fa": 0.5, "gb": 0.5}
    edges = {(edge.source, edge.target): edge for edge in search_linear_model("abcdefg", effects).edges}
    assert edges["a", "b"].status == "adjacent"
    assert edges["a", "c"].target_mark == edges["b", "c"].target_mark == "arrow"


# The path through c cancels the effect of b on e. Only sets that hold b separate a or f from e.
# With a alone, the graph with a - e in place of b - e would have as few edges, and also hide an independence.
CANCELLED_PARENT_EFFECTS = {"ac": 1.0, "fc": 1.0, "bc": 1.0, "bd": 0.5, "be": 0.25, "ce": -0.25}


def test_edge_that_only_a_cancelled_parent_separates_is_removed():
    result = search_linear_model("abcdef", CANCELLED_PARENT_EFFECTS)
    assert [test.given for test in result.separated if test.x + test.y == "ae"] == [("b", "c")]
    statuses = {edge.source + edge.target: edge.status for edge in result.edges}
    assert statuses.keys() <= {"".join(sorted(pair)) for pair in CANCELLED_PARENT_EFFECTS}
    assert {statuses[pair] for pair in ("ac", "bc", "bd", "ce")} == {"adjacent"}


def test_edge_that_only_one_of_two_equal_graphs_has_is_not_adjacent():
    effects = {pair: weight for pair, weight in CANCELLED_PARENT_EFFECTS.items() if pair != "fc"}
    edges = search_linear_model("abcde", effects).edges
    assert "ae" not in {edge.source + edge.target for edge in edges if edge.status == "adjacent"}


def test_imprecise_separation_does_not_exclude_a_set_without_a_verdict():
    """The test that removes b - c could not have seen it, and the test of a and c given b has no verdict."""
    tester = create_gaussian_tester(create_weights("abcd", {"ab": 0.5, "bc": 0.2, "db": 0.5}))

    def edit_records(batch, records):
        is_blind = (batch.x == 1) & (batch.y == 2)
        is_undecided = (batch.x == 0) & (batch.y == 2) & (batch.z == 1).any(axis=1)
        records["standard_error"][is_blind], records["standard_error"][is_undecided] = 0.08, 0.5
        records["effect"][is_blind] = records["z_score"][is_blind] = records["all_sites_z_score"][
            is_blind
        ] = 0

    result = run_search(replace(tester, edit_records=edit_records), list("abcd"))
    assert {edge.source + edge.target: edge.status for edge in result.edges}["ac"] == "unresolved"


def test_restored_edge_completes_the_separating_set_of_another_pair():
    effects = {"ac": -0.5, "ae": 0.5, "bc": 0.5, "bd": 1.0, "be": -0.5, "cd": -0.25}
    assert {edge.source + edge.target for edge in search_linear_model("abcde", effects).edges} == set(effects)


@pytest.mark.parametrize("scale", [0.05, 0.1, 0.2])
def test_weak_edge_that_persists_given_the_parents_is_kept(scale):
    """The effect of a on b is under twice the margin, and vanishes given their common effect c."""
    effects = {"ab": scale**2, "ac": scale, "bc": scale, "dc": 0.3, "ec": 0.3, "fa": 0.2, "gb": 0.2}
    result = search_linear_model("abcdefg", effects, margin=0.6 * scale**2)
    edges = {"".join(sorted(edge.source + edge.target)): edge for edge in result.edges}
    assert set(edges) == {"".join(sorted(pair)) for pair in effects}


def test_weak_path_through_a_parent_without_an_arrowhead_is_not_restored():
    """No mark shows that c causes a and b, so their parents leave an effect of 0.01."""
    result = search_linear_model("abc", {"ca": 0.1, "cb": 0.1}, margin=0.006)
    assert format_edges(result.edges) == {"a o-o c", "b o-o c"}


def test_proxies_of_a_hub_remove_none_of_its_edges():
    """Given five children, the hub's partial correlation with a sixth falls below the margin."""
    weights = np.zeros((13, 13))
    weights[0, 1:] = [3.0] * 8 + [0.3] * 4
    result = run_search(create_gaussian_tester(weights, margin=0.05))
    assert {(edge.source, edge.target) for edge in result.edges} == {
        ("v0000", name) for name in create_names(13)[1:]
    }


def test_copy_of_a_variable_is_named_and_loses_no_edge():
    effects = {"ab": 0.5, "bc": 1.0, "bd": 0.5}
    result = search_linear_model("abcd", effects, noise_variances=[1, 1, 0, 1])
    assert {(edge.source, edge.target) for edge in result.edges} >= {("a", "b"), ("b", "c"), ("b", "d")}
    assert [(test.x, test.y) for test in result.separated] == [("a", "d")]
    assert count_notes(result, "bc") == 1


def test_indicators_that_sum_to_one_are_named_and_lose_no_edge():
    effects = {"ab": -0.4, "ac": -1.0, "bc": -1.0, "ad": 0.5, "ce": 0.5}
    result = search_linear_model("abcde", effects, noise_variances=[1, 1, 0, 1, 1])
    pairs = {(edge.source, edge.target) for edge in result.edges}
    assert pairs >= {("a", "b"), ("a", "c"), ("b", "c"), ("a", "d"), ("c", "e")}
    assert count_notes(result, "abc") == 1


def test_variable_without_tests_has_no_edge_and_leaves_the_others_resolved():
    oracle, names = create_oracle("a>b b>c d", sites="abc")
    result = run_search(oracle, names)
    assert format_edges(result.edges) == {"a o-o b", "b o-o c"}
    assert result.never_observed == (("a", "d"), ("b", "d"), ("c", "d"))
    assert result.notes[0] == "Variables without any test, which count as hidden: d."


@pytest.mark.parametrize("verdict", [Verdict.INCONCLUSIVE, Verdict.UNTESTABLE])
def test_test_without_a_verdict_is_not_read_as_independence(verdict):
    oracle, names = create_oracle("a>b b>c")
    tester = edit_verdicts(oracle.tester, names, lambda key: verdict if key.given == ("b",) else None)
    result = run_search(tester, names)
    assert format_edges(result.edges) == {"a o-o b", "a o?o c", "b o-o c"}
    assert (
        result.edges[1].status_reason.startswith("the test given b ")
        or ", but not given b," in result.edges[1].status_reason
    )


def test_colliders_that_disagree_around_a_cycle_are_shown_with_their_tests():
    oracle, names = create_oracle("L>a L>b M>b M>c N>c N>d O>d O>a")
    assert all("<->" in edge for edge in format_edges(run_search(oracle, names).edges))
    result = run_search(oracle, names, algorithm="pc")
    assert not any("<->" in edge for edge in format_edges(result.edges))
    assert result.conflicts
    assert all(conflict.tests for conflict in result.conflicts)


def overstate_independences(batch, records):
    """Report each independence as exact, so that a hidden dependence gives a strong fact."""
    is_hidden = records["z_score"] < 4
    records["effect"][is_hidden] = 0
    records["standard_error"] /= 100
    records["z_score"] = records["all_sites_z_score"] = records["z_score"] * 100 * ~is_hidden


@pytest.mark.parametrize("algorithm", ["fci", "pc"])
def test_contradictory_tests_give_a_valid_graph(algorithm):
    conflict_count = 0
    for seed in range(16):
        tester = replace(create_random_tester(seed), edit_records=overstate_independences)
        result = run_search(tester, algorithm=algorithm)
        marks = get_marks(result.edges)
        tails = nx.DiGraph((b, a) for (a, b), mark in marks.items() if mark == "tail")
        tails.add_nodes_from(range(40))
        undirected = {a for a, b in tails.edges if tails.has_edge(b, a)}
        arrows = [end for end, mark in marks.items() if mark == "arrow"]
        assert not [(a, b) for a, b in arrows if b in undirected or nx.has_path(tails, b, a)]
        conflict_count += len(result.conflicts)
    assert conflict_count > 0


def test_random_verdicts_give_a_result():
    for seed in range(40):
        oracle = create_overlap_case(seed, 4, 12)
        names, rng = create_names(oracle.site_variables.shape[1]), np.random.default_rng(seed)
        tester = edit_verdicts(
            oracle.tester,
            names,
            lambda key, rng=rng: Verdict(rng.integers(4)) if rng.random() < 0.1 else None,
        )
        result = run_search(
            tester, names, algorithm="iod" if len(names) < 6 else ("fci", "pc")[seed % 2], max_depth=seed % 5
        )
        pair_count = len(result.edges) + len(result.separated) + len(result.never_observed)
        assert pair_count == len(names) * (len(names) - 1) // 2


@pytest.mark.parametrize("seed", range(4))
def test_order_of_sites_does_not_change_the_graph(seed):
    tester = create_random_tester(seed)
    assert run_search(replace(tester, site_variables=tester.site_variables[::-1])) == run_search(tester)


@pytest.mark.parametrize("seed", range(4))
def test_order_of_variables_and_sites_does_not_change_the_graph(monkeypatch, seed):
    # Like the privacy noise, the draws of the replicates follow the variables' names.
    monkeypatch.setattr("fedcausal.independence.verdicts._draw_errors", lambda x, *_: np.zeros(len(x)))
    tester = create_random_tester(seed)
    order = np.random.default_rng(seed).permutation(40)
    shuffled = GaussianTester(
        tester.covariance[np.ix_(order, order)], tester.site_variables[::-1, order], tester.margin
    )
    marks = {(order[a], order[b]): mark for (a, b), mark in get_marks(run_search(shuffled).edges).items()}
    assert marks == get_marks(run_search(tester).edges)


@pytest.mark.parametrize("max_depth", [0, 2])
def test_no_phase_passes_the_depth_at_a_hub(max_depth):
    rng = np.random.default_rng(0)
    dag = create_random_dag(rng, 26, 4, 2.5)
    dag[:, 0], dag[0, 1:26] = False, True
    keys, progress = [], []
    tester = edit_verdicts(create_gaussian_tester(draw_weights(rng, dag), 26), create_names(26), keys=keys)
    result = run_search(tester, report_progress=progress.append, max_depth=max_depth)
    assert max(len(key.given) for key in keys) == max(item.depth for item in progress) == max_depth
    assert {"order", "parents", "support"} <= {item.phase for item in progress}
    assert f"more than {max_depth} variables (max_depth)" in " ".join(result.notes)


@pytest.mark.parametrize("is_cause", [True, False])
def test_hub_of_degree_100_is_searched_exactly_with_few_tests(is_cause):
    """The other variables form 50 pairs of cause and effect."""
    weights = np.zeros((101, 101))
    weights[np.arange(1, 101, 2), np.arange(2, 101, 2)] = 0.5
    weights[(0, slice(1, None)) if is_cause else (slice(1, None), 0)] = 0.4
    result = run_search(create_gaussian_tester(weights, margin=0.001))
    assert get_marks(result.edges).keys() == set(map(tuple, np.argwhere(weights + weights.T).tolist()))
    assert result.test_count < 300_000


def test_provenance_cites_tests_that_were_run_and_marks_that_are_published():
    keys, tester = [], create_random_tester(0, margin=0.01)
    result = run_search(edit_verdicts(tester, create_names(40), keys=keys))
    asked, marks = set(keys), get_marks(result.edges)
    assert len(asked) == result.test_count
    assert asked.issuperset(result.weakest_tests)
    dictionary = create_dictionary(create_names(40))
    rule = VerdictRule(40, tester.build_inputs(dictionary).get_records, Thresholds(min_effect=0))
    assert (rule.run_tests(build_batch(result.separated, dictionary)).verdict == Verdict.INDEPENDENT).all()
    for edge in result.edges:
        for mark, reason in ((edge.source_mark, edge.source_reason), (edge.target_mark, edge.target_reason)):
            assert (mark == "circle") == (reason is None)
            if reason is not None:
                assert (reason.tests or reason.premises) and asked.issuperset(reason.tests)
                assert all(marks[int(a[1:]), int(b[1:])] != "circle" for a, b in reason.premises)
