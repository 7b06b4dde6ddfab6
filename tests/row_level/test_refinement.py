"""The row-level phase of a search: what it repairs, what it must not remove, and what it costs."""

from collections import Counter

import numpy as np
import pytest

from fedcausal.discovery.engine import search_graph
from fedcausal.independence.row_level.engine import create_query
from fedcausal.protocol.dictionary import build_dictionary
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.roster import NoisePlan
from fedcausal.protocol.rowlevel_queries import ROW_LEVEL_RHO_SHARE, RowLevelQuery
from fedcausal.protocol.settings import Knowledge, SearchSettings
from fedcausal.protocol.tester import Method, Verdict
from fedcausal.queries.registry import get_query_rho
from fedcausal.simulation.accuracy import score_graph
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.truth import build_truth
from testbed.row_level_harness import create_table, create_variable
from testbed.search.cases import create_oracle


class RecordingSites(PooledSites):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.round_trips = []

    def get_answers(self, keys):
        row_level_keys = {key for key in keys if isinstance(key.query, RowLevelQuery)}
        if new_keys := row_level_keys.difference(*self.round_trips):
            self.round_trips.append(new_keys)
        return super().get_answers(keys)


@pytest.fixture(scope="module")
def network():
    return generate_model(
        get_scenario("discrete_network", site_count=8, variable_count=24, total_row_count=2_000_000), 3
    )


def search_network(model, site_names):
    sites = RecordingSites(
        model.dictionary, {name: model.get_table(name) for name in site_names}, 1, thread_count=2
    )
    return run_reference(sites), sites.round_trips


@pytest.fixture(scope="module")
def first_search(network):
    return search_network(network, network.site_names)


def test_discrete_network_is_recovered(network, first_search):
    graph = first_search[0].graph
    assert sum(separation.method == "row_level" for separation in graph.separated) >= 5
    assert score_graph(graph, build_truth(network)).adjacency.f1 >= 0.95


def test_search_fits_three_round_trips_and_its_share_of_the_budget(network, first_search):
    result, round_trips = first_search
    cohorts = {site.name: site.cohorts[0] for site in result.inspector.roster.sites}
    spending = Counter()
    for key in set.union(*round_trips):
        spending[key.site] += get_query_rho(cohorts[key.site], network.dictionary, key.query)
    assert 2 <= len(round_trips) <= 3
    assert 0 < max(spending.values()) <= ROW_LEVEL_RHO_SHARE * NoisePlan().search_rho * (1 + 1e-9)


def test_search_without_one_site_reuses_most_answers(network, first_search):
    asked, names = set.union(*first_search[1]), network.site_names
    repeats = [
        set.union(*search_network(network, [*names[:index], *names[index + 1 :]])[1])
        for index in range(0, len(names), 2)
    ]
    assert np.mean([len(asked_again & asked) / len(asked_again) for asked_again in repeats]) >= 0.8


def search_columns(columns, types, settings=SearchSettings()):  # noqa: B008 (frozen)
    dictionary = build_dictionary(map(create_variable, columns, types))
    result = run_reference(
        PooledSites(dictionary, {"site": create_table(dictionary, columns)}, 1, thread_count=2), settings
    )
    return result, {edge.source + edge.target for edge in result.graph.edges}


def generate_interacting_causes(interaction=0.3):
    a, b, x, y = np.random.default_rng(1).normal(size=(4, 400_000))
    predictor = 0.5 * a + 0.5 * b + interaction * a * b
    return {"a": a, "b": b, "x": predictor + x, "y": predictor + y}


@pytest.mark.parametrize("interaction", [0.3, 0.5])
def test_edge_from_interacting_causes_is_removed(interaction):
    result, pairs = search_columns(generate_interacting_causes(interaction), ["continuous"] * 4)
    assert pairs == {"ax", "ay", "bx", "by"}
    (separation,) = (item for item in result.graph.separated if item.x + item.y == "xy")
    assert (separation.given, separation.method) == (("a", "b"), "row_level")
    description = result.inspector.describe_test(TestKey("x", "y", ("a", "b"), method="row_level"))
    assert [abs(site.effect) < 0.01 for site in description.sites] == [True]


def test_required_edge_is_kept():
    settings = SearchSettings(knowledge=Knowledge(required=(("x", "y"),)))
    assert "xy" in search_columns(generate_interacting_causes(), ["continuous"] * 4, settings)[1]


class BiasedOracle:
    """Moments give `pair` an effect of at least 0.05. Its row-level tests have `effect` and `margin`."""

    def __init__(self, oracle, pair, effect, margin):
        self.oracle, self.site_variables = oracle, oracle.site_variables
        self.pool_correlations, self.table_precisions = oracle.pool_correlations, oracle.table_precisions
        self.is_irregular, self.deviations = oracle.is_irregular, oracle.deviations
        self.omissions = oracle.omissions
        self.pair, self.effect, self.margin = pair, effect, margin

    def run_tests(self, batch, replicates):
        outcomes = self.oracle.run_tests(batch)
        is_biased = (
            (batch.x == self.pair[0]) & (batch.y == self.pair[1]) & (outcomes.verdict == Verdict.INDEPENDENT)
        )
        verdict, effect, upper = outcomes.verdict.copy(), outcomes.effect.copy(), outcomes.effect.copy()
        if batch.method == Method.MOMENT:
            verdict[is_biased], effect[is_biased], upper[is_biased] = Verdict.DEPENDENT, 0.05, 0.05
        else:
            effect[is_biased], upper[is_biased] = self.effect, self.effect + self.margin
        return outcomes._replace(
            verdict=verdict,
            effect=effect,
            effect_lower=effect,
            effect_upper=upper,
            error=(upper - effect) / 4,
        )


@pytest.mark.parametrize(
    ("effect", "margin", "is_removed"), [(0, 0.01, True), (0, 0.11, False), (0.04, 0.002, False)]
)
def test_only_a_test_with_power_removes_an_edge(effect, margin, is_removed):
    oracle, names = create_oracle("a>x a>y b>x b>y")
    dictionary = build_dictionary(create_variable(name, "binary") for name in names)
    tester = BiasedOracle(oracle, (names.index("x"), names.index("y")), effect, margin)
    edges = search_graph(tester, dictionary, SearchSettings()).edges
    assert {edge.source + edge.target for edge in edges} == {"ax", "ay", "bx", "by"} | (
        set() if is_removed else {"xy"}
    )


class InconclusiveOracle:
    """Every moment test that would separate `pair` is inconclusive, with a large effect."""

    def __init__(self, oracle, pair):
        self.oracle, self.site_variables, self.pair = oracle, oracle.site_variables, pair
        self.pool_correlations, self.table_precisions = oracle.pool_correlations, oracle.table_precisions
        self.is_irregular, self.deviations = oracle.is_irregular, oracle.deviations
        self.omissions = oracle.omissions

    def run_tests(self, batch, replicates):
        outcomes = self.oracle.run_tests(batch)
        is_edited = (batch.x == self.pair[0]) & (batch.y == self.pair[1]) & (batch.method == Method.MOMENT)
        is_edited &= outcomes.verdict == Verdict.INDEPENDENT
        verdict = np.where(is_edited, Verdict.INCONCLUSIVE, outcomes.verdict).astype(np.uint8)
        effect = np.where(is_edited, np.float32(0.5), outcomes.effect)
        return outcomes._replace(verdict=verdict, effect=effect, effect_upper=effect)


def test_unresolved_pair_is_tested_given_its_parents():
    oracle, names = create_oracle("a>x a>y b>x b>y")
    tester = InconclusiveOracle(oracle, (names.index("x"), names.index("y")))
    dictionary = build_dictionary(create_variable(name, "binary") for name in names)
    separation = search_graph(tester, dictionary, SearchSettings()).separated[-1]
    assert (separation.x, separation.y, separation.given) == ("x", "y", ("a", "b"))
    assert separation.method == "row_level"


def test_edge_whose_effect_nearly_cancels_between_strata_is_restored():
    generator = np.random.default_rng(2)
    a = generator.random(4_000_000) < 0.5
    x = generator.random(len(a)) < np.where(a, 0.7, 0.3)
    y = generator.random(len(a)) < 0.3 + 0.3 * a + np.where(a, 0.1035, -0.0965) * x
    _, pairs = search_columns({"a": a, "x": x, "y": y}, ["binary"] * 3)
    assert pairs == {"ax", "ay", "xy"}


def test_edge_that_a_weak_row_level_test_contradicts_is_unresolved():
    oracle, names = create_oracle("a>x a>y b>x b>y")
    dictionary = build_dictionary(create_variable(name, "binary") for name in names)
    tester = BiasedOracle(oracle, (names.index("x"), names.index("y")), 0, 0.11)
    edge = search_graph(tester, dictionary, SearchSettings()).edges[-1]
    assert (edge.source, edge.target, edge.status) == ("x", "y", "unresolved")
    assert (edge.doubtful_test.given, edge.doubtful_test.method) == (("a", "b"), "row_level")


def test_tests_of_one_table_share_its_answer(first_search):
    result, round_trips = first_search
    keys = [item for item in result.graph.separated if item.method == "row_level" and item.restriction]
    queries = {create_query(result.inspector.roster.dictionary, key) for key in keys}
    assert keys
    assert queries <= {key.query for key in set.union(*round_trips)}
    batches = result.inspector.decided_tests.list_batches(0, len(result.inspector.decided_tests))
    test_count = sum(len(batch) for batch in batches if batch.method == Method.ROW_LEVEL)
    assert test_count > 5 * len({key.query for key in set.union(*round_trips)})


def test_summing_over_a_variable_gives_the_test_without_it():
    generator = np.random.default_rng(3)
    a, b, c = generator.random((3, 50_000)) < 0.5
    x, y = (generator.random(len(a)) < 0.2 + 0.5 * (a & b) + 0.1 * c for _ in range(2))
    columns = {"a": a, "b": b, "c": c, "x": x, "y": y}
    dictionary = build_dictionary(create_variable(name, "binary") for name in columns)
    inspector = run_reference(PooledSites(dictionary, {"site": create_table(dictionary, columns)})).inspector
    keys = [TestKey("x", "y", ("b",), restriction, "row_level") for restriction in ((), ("a", "c"))]
    direct, summed = inspector.load_engine().row_level.compute_records(keys)
    assert direct["effect"] > 0.1
    assert direct == summed
