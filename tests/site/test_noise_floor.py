"""Row-level answers together give no count with less noise than `min_record_count`."""

import itertools
import shutil
from contextlib import contextmanager

import numpy as np
import pytest

from fedcausal.api.site_messages import verify_ledger_entry
from fedcausal.client import Client
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.privacy.accounting import Budget
from fedcausal.privacy.ledger import LedgerChain
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.queries import SUMMARY_QUERIES, MarginalQuery, MomentQuery, compute_query_id
from fedcausal.protocol.roster import NoisePlan
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.protocol.settings import SearchSettings
from fedcausal.queries.features import FEATURE_UNIT, build_feature_maps
from fedcausal.queries.marginal.answer import decode_marginals
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.site.lifecycle.enrolment import approve_study, enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.lifecycle.state import Approval
from fedcausal.site.publication.answering import CohortAnswerer
from testbed.accuracy_cases import create_random_network
from testbed.accuracy_harness import build_study
from testbed.coordinator_cluster import Cluster, wait_until
from tests.site.test_open_privacy_limits import PrivacyLimitError, mark_open_limit
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import SECRET, Site
from tests.support.site_steps import add_tables, restart_site, set_addition_ages

# Variables k to r are rare, and s to z are constant.
PREVALENCES = dict.fromkeys("abcdefgh", 0.4) | dict.fromkeys("klmnopqr", 0.02) | dict.fromkeys("stuvwxyz", 0)
DICTIONARY = build_dictionary(
    [*(Variable(name, "binary", ("0", "1")) for name in PREVALENCES), Variable("i", "continuous")]
)


def generate_table(seed=1, row_count=40_000):
    generator = np.random.default_rng(seed)
    columns = {
        name: (generator.random(row_count) < rate).view(np.uint8) for name, rate in PREVALENCES.items()
    }
    # The cell with a = b = c = d = 1 has 3 records.
    columns["d"][np.flatnonzero(np.all([columns[name] for name in "abcd"], axis=0))[3:]] = 0
    return MemoryTable(columns | {"i": generator.random(row_count, np.float32)})


def list_nested_queries(given, further_names):
    subsets = (subset for size in range(4) for subset in itertools.combinations(further_names, size))
    return [RowLevelQuery("a", "b", (*given, *subset)) for subset in subsets]


# 93 tables, within one search's allowance of 125. Each holds the same 16 cells.
NESTED_QUERIES = list_nested_queries("cd", "stuvwxyz")


@pytest.fixture
def site(tmp_path):
    yield (site := Site(tmp_path / "north"))
    site.stop()


def start_site(site, invitation, table=None, dictionary=DICTIONARY, **plan):
    enrol_site(site.path, invitation, SECRET)
    take_snapshot(site.path, table or generate_table(), dictionary)
    approve_study(site.path, Approval(dictionary.names, Budget(), NoisePlan(**plan)))
    site.start()


def request_permitted_answers(coordinator, queries, **options):
    outcome = coordinator.request_answers(queries, **options)
    if get_refusal_reason(outcome):
        assert outcome.reason == "quota_exhausted" and outcome.query_ids
        permitted = [query for query in queries if compute_query_id(query) not in outcome.query_ids]
        outcome = coordinator.request_answers(permitted, **options) if permitted else {}
    return list(map(decode_arrays, outcome.values()))


def compute_average_deviation(answers):
    return sum(answer["noise_deviation"][0] ** -2 for answer in answers) ** -0.5


@contextmanager
def emulate_release_without_floor():
    build_entry = LedgerChain.build_entry
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(LedgerChain, "build_entry", lambda *arguments: build_entry(*arguments[:5]))
        patch.setattr(CohortAnswerer, "cell_query_rho_share", 1.0)
        patch.setattr("fedcausal.site.publication.release.select_excess_queries", lambda *arguments: [])
        yield


def test_average_of_nested_tables_keeps_the_noise_floor(site, coordinator):
    start_site(site, coordinator.invitation)
    answers = []
    for start, stop in ((0, 5), (5, 50), (50, 93)):
        answers += request_permitted_answers(coordinator, NESTED_QUERIES[start:stop])
        site.stop()
        shutil.rmtree(site.directory.state_directory)
        site.start()
    average = np.mean([answer["counts"].reshape(16, -1)[:, 0] for answer in answers], axis=0)
    exact = np.bincount(np.ravel_multi_index(generate_table().read_block(0, list("abcd")), (2,) * 4))
    assert exact.sum() == 40_000 and np.sqrt(np.mean((average - exact) ** 2)) > 7
    assert 10 <= compute_average_deviation(answers) < 11
    assert len(request_permitted_answers(coordinator, NESTED_QUERIES)) == len(answers) == 13


def test_rare_variables_and_regressions_do_not_evade_the_floor(site, coordinator):
    start_site(site, coordinator.invitation)
    answers = request_permitted_answers(coordinator, list_nested_queries("cd", "klmnopqr"))
    # Omitting a rare level omits 2% of a cell, so the estimate is scaled up.
    deviations = [item["noise_deviation"][0] / 0.98 ** (item["counts"].ndim - 4) for item in answers]
    assert 10 <= np.sum(np.power(deviations, -2)) ** -0.5 < 11
    queries = [RowLevelQuery("e", "f", query.given) for query in list_nested_queries("i", "stuvwxyz")[:20]]
    answers = request_permitted_answers(coordinator, queries)
    deviations = [
        item["product_deviations"] * item["record_count"] * item["residual_units"].prod() for item in answers
    ]
    assert len(answers) >= 5 and np.sum(np.power(deviations, -2)) ** -0.5 >= 10


def test_margins_and_rare_variables_together_do_not_evade_the_floor(site, coordinator):
    """For each triple of rare variables, least squares on the slices without their rare levels."""
    start_site(site, coordinator.invitation)
    cells, precision = np.array(list(itertools.product((0, 1), repeat=4))), 0.0
    subsets = [axes for size in (4, 3, 2) for axes in itertools.combinations(range(4), size)]
    for rare_names in list(itertools.combinations("klmnopqr", 3))[::5][:11]:
        information = 1e-9 * np.eye(16)
        for axes in subsets:
            x, y, *given = *("abcd"[axis] for axis in axes), *rare_names
            for answer in request_permitted_answers(coordinator, [RowLevelQuery(x, y, tuple(given))]):
                is_same_margin = (cells[:, None, axes] == cells[:, axes]).all(axis=2)
                information += is_same_margin / answer["noise_deviation"][0] ** 2
        # Omitting a rare level omits 2% of a cell, so the estimate is scaled up.
        precision += 0.98**6 / np.linalg.inv(information)[-1, -1]
    assert 10 <= precision**-0.5 < 14


@mark_open_limit("the floor takes a cell's other variables as independent of the cell")
def test_near_copies_of_a_variable_do_not_evade_the_floor(site, coordinator):
    generator, names = np.random.default_rng(2), list("abcd")
    columns = dict(zip(names, generate_table().read_block(0, names), strict=True))
    columns |= {name: columns["a"] ^ (generator.random(40_000) < 0.02) for name in "klmnopqr"}
    dictionary = build_dictionary(map(DICTIONARY.get_variable, columns))
    start_site(site, coordinator.invitation, MemoryTable(columns), dictionary)
    answers = request_permitted_answers(coordinator, list_nested_queries("cd", "klmnopqr"))
    # Of the records with a = 1, a share of 0.98 has level 1 of each further variable.
    if (deviation := compute_average_deviation(answers) / 0.98**3) < 10:
        raise PrivacyLimitError(f"the cell a = b = c = d = 1 has a deviation of {deviation:.1f}")


@mark_open_limit("the moments have their own floor, which the tables' floor does not include")
def test_moments_and_tables_together_keep_the_noise_floor(site, coordinator):
    start_site(site, coordinator.invitation, generate_table(row_count=120_000))
    bodies = coordinator.request_answers([MarginalQuery(), MomentQuery()])
    marginals, moments = decode_arrays(bodies[MarginalQuery()]), decode_arrays(bodies[MomentQuery()])
    maps = build_feature_maps(decode_marginals(DICTIONARY.variables, marginals), marginals["noise_factor"][0])
    count_unit = np.sqrt(np.prod([float(maps[DICTIONARY.get_index(name)].count_unit) for name in "kl"]))
    moment_cell = {"noise_deviation": moments["noise_deviation"] * FEATURE_UNIT**2 / count_unit}
    queries = [RowLevelQuery("k", "l", query.given) for query in list_nested_queries("", "stuvwxyz")]
    deviation = compute_average_deviation([moment_cell, *request_permitted_answers(coordinator, queries)])
    if deviation < 10:
        raise PrivacyLimitError(f"the cell k = l = 1 has a deviation of {deviation:.1f}")


def test_margins_do_not_determine_the_cells_of_their_table(site, coordinator):
    """All 247 would give a cell of the largest with a deviation of 35 * (2 / 3) ** 4, which is 6.9."""
    start_site(site, coordinator.invitation)
    subsets = (names for size in range(8, 1, -1) for names in itertools.combinations("abcdefgh", size))
    queries = [RowLevelQuery(*names[:2], names[2:]) for names in subsets]
    assert 10 < len(request_permitted_answers(coordinator, queries)) < 200


def test_refusal_depends_only_on_charged_answers(site, coordinator):
    start_site(site, coordinator.invitation)
    refused_ids = coordinator.request_answers(NESTED_QUERIES).query_ids
    charges = verify_ledger_entry(coordinator.entries[0]).charges
    assert [charge.query_id for charge in charges] == list(SUMMARY_QUERIES)[:2]
    assert len(refused_ids) == 80 and not {charge.query_id for charge in coordinator.charges} & {*refused_ids}


def test_two_common_causes_of_many_rare_conditions_get_all_tables(site, coordinator):
    start_site(site, coordinator.invitation)
    assert len(request_permitted_answers(coordinator, list_nested_queries("", "klmnopqr")[:20])) == 20


def test_tables_that_the_count_gate_empties_do_not_count(site, coordinator):
    """A refusal by this small site would skip the test at every site."""
    start_site(site, coordinator.invitation, generate_table(row_count=1200))
    answers = request_permitted_answers(coordinator, NESTED_QUERIES)
    assert len(answers) == 93 and not any(answer["counts"].any() for answer in answers)


def test_gated_level_is_not_determined_by_subtraction(site, coordinator):
    """The difference of a table of rare variables with and without `s` counts the gated level of `s`."""
    start_site(site, coordinator.invitation)
    queries = [
        RowLevelQuery(*names[:2], (*names[2:], "s")) for names in itertools.combinations("klmnopqr", 2)
    ]
    answers = request_permitted_answers(coordinator, queries)
    assert 10 <= compute_average_deviation(answers) / 0.98**2 < 11


@pytest.mark.parametrize(
    ("common_names", "offset_sets"),
    # No two sets of rare variables share a pair.
    [((), ((0, 1, 4), (0, 2, 9), (0, 5, 11))), (("b",), ((0, 1), (0, 2), (0, 3)))],
    ids=["whole_cohort", "cell_of_dense_set"],
)
def test_records_that_lack_a_variable_are_not_determined_by_subtraction(
    site, coordinator, common_names, offset_sets
):
    """A table without `a`, minus the same with `a`, counts them in the slice without rare levels."""
    generator, names = np.random.default_rng(3), [f"z{index:02}" for index in range(19)]
    columns = {name: (generator.random(200_000) < 0.01).view(np.uint8) for name in names}
    columns["a"] = (generator.random(200_000) < 0.4).view(np.uint8)
    columns["a"][:3] = MISSING_CODE
    variables = [Variable(name, "binary", ("0", "1")) for name in columns]
    columns["b"] = generator.integers(4, size=200_000, dtype=np.uint8)
    dictionary = build_dictionary([*variables, Variable("b", "categorical", tuple("0123"))])
    start_site(site, coordinator.invitation, MemoryTable(columns), dictionary)
    name_sets = [
        [*common_names, *sorted(names[(start + offset) % 19] for offset in offsets)]
        for start in range(19)
        for offsets in offset_sets
    ]
    queries = [RowLevelQuery("a", first, tuple(others)) for first, *others in name_sets]
    # The slice has two cells, and omits 1% of the records for each rare variable.
    deviation = compute_average_deviation(request_permitted_answers(coordinator, queries)) * 2**0.5
    assert 10 <= deviation / 0.99 ** len(offset_sets[0]) < 11


def measure_dose_cell_deviation(site, coordinator, x, y, baseline=0, row_count=100_000, share=0.2, **plan):
    """Return the deviation of the cell with both x and y, from all permitted regressions of that pair."""
    generator, names = np.random.default_rng(4), [f"z{index:02}" for index in range(17)]
    columns = {name: generator.standard_normal(row_count, np.float32) for name in names}
    for name in ("dose", "duration"):
        columns[name] = np.where(generator.random(row_count) < share, 20, baseline).astype(np.float32)
    variables = [DICTIONARY.get_variable("a"), *(Variable(name, "continuous") for name in columns)]
    columns["a"] = (generator.random(row_count) < share).view(np.uint8)
    start_site(site, coordinator.invitation, MemoryTable(columns), build_dictionary(variables), **plan)
    queries, precision = [RowLevelQuery(x, y, (name,)) for name in names], 0.0
    answers = request_permitted_answers(coordinator, queries[:1], kind="exploratory")
    assert len(answers) == 1
    for answer in answers + request_permitted_answers(coordinator, queries[1:]):
        # Each feature is linear in an indicator.
        squared_slopes = np.diag(answer["covariance"]) / (share * (1 - share))
        deviations = answer["product_deviations"] * answer["record_count"]
        precision += np.sum(np.outer(*np.split(squared_slopes, [len(deviations)])) / deviations**2)
    return precision**-0.5


@pytest.mark.parametrize("pair", [("a", "dose"), ("dose", "duration")])
def test_regressions_of_a_mostly_zero_variable_keep_the_noise_floor(site, coordinator, pair):
    assert 10 <= measure_dose_cell_deviation(site, coordinator, *pair) < 25


@mark_open_limit("a regression with a continuous response has less noise than a stricter plan assumes")
def test_regressions_of_a_mostly_zero_variable_keep_a_higher_noise_floor(site, coordinator):
    if (deviation := measure_dose_cell_deviation(site, coordinator, "a", "dose", min_record_count=50)) < 50:
        raise PrivacyLimitError(f"the cell with a = 1 and a dose has a deviation of {deviation:.1f}")


@pytest.mark.parametrize("pair", [("a", "dose"), ("dose", "duration")])
def test_regressions_of_a_variable_with_two_nonzero_values_keep_the_noise_floor(site, coordinator, pair):
    assert 10 <= measure_dose_cell_deviation(site, coordinator, *pair, baseline=10) < 25


@mark_open_limit("a small site's quantiles are too coarse to show a tie")
def test_regressions_of_two_values_keep_the_noise_floor_at_a_small_site(site, coordinator):
    deviation = measure_dose_cell_deviation(
        site, coordinator, "dose", "duration", 10, row_count=5000, share=0.7
    )
    if deviation < 10:
        raise PrivacyLimitError(f"the cell with both higher values has a deviation of {deviation:.1f}")


@mark_open_limit("the quantiles show no tie at the median of three equally frequent values")
def test_regressions_of_a_variable_with_three_values_keep_the_noise_floor(site, coordinator):
    """One answer gives a cell with a deviation of at most 37, so 14 give it with less than 10."""
    generator, names = np.random.default_rng(4), [f"z{index:02}" for index in range(17)]
    columns = {name: generator.standard_normal(100_000, np.float32) for name in names}
    columns["dose"] = generator.choice([10, 20, 30], 100_000).astype(np.float32)
    variables = [DICTIONARY.get_variable("a"), *(Variable(name, "continuous") for name in columns)]
    columns["a"] = (generator.random(100_000) < 0.25).view(np.uint8)
    start_site(site, coordinator.invitation, MemoryTable(columns), build_dictionary(variables))
    answers = request_permitted_answers(coordinator, [RowLevelQuery("a", "dose", (name,)) for name in names])
    if len(answers) >= 14:
        raise PrivacyLimitError(f"{len(answers)} regressions of a and dose were answered")


def test_exploratory_searches_leave_most_of_the_precision(site, coordinator):
    start_site(site, coordinator.invitation)
    assert len(request_permitted_answers(coordinator, NESTED_QUERIES[:40], kind="exploratory")) == 5
    assert len(request_permitted_answers(coordinator, NESTED_QUERIES[40:])) == 8


def test_merge_shares_the_floor_with_the_releases_that_it_replaces(site, coordinator):
    start_site(site, coordinator.invitation)
    first_id = coordinator.wait_for_offer().cohorts[0].cohort_id
    answers = request_permitted_answers(coordinator, NESTED_QUERIES[:8])
    site.stop()
    add_tables(site, *(generate_table(seed, 2000) for seed in range(2, 22)))
    set_addition_ages(site, range(200, 0, -10))
    merge_id = restart_site(site, coordinator).cohorts[0].cohort_id
    assert merge_id != first_id
    answers += request_permitted_answers(coordinator, NESTED_QUERIES, cohort_id=merge_id)
    assert 10 <= compute_average_deviation(answers) < 11


@pytest.mark.parametrize("plan", [{"min_record_count": 20}, {"search_rho": 0.5}])
def test_other_plans_answer_as_many_tables(site, coordinator, plan):
    start_site(site, coordinator.invitation, **plan)
    answers = request_permitted_answers(coordinator, NESTED_QUERIES)
    assert len(answers) == 13 and compute_average_deviation(answers) >= NoisePlan(**plan).min_record_count


@pytest.mark.parametrize("plan", [NoisePlan(min_record_count=50), NoisePlan(search_rho=1.0)])
def test_search_plans_its_tables_with_the_noise_that_they_have(plan):
    def compute_precision_ratio(plan):
        sites = PooledSites(DICTIONARY, {"north": generate_table()}, 1, plan, thread_count=1)
        result = run_reference(sites, SearchSettings(variables=("a", "b")))
        engine = result.inspector.load_engine().row_level
        (answer,) = sites.get_answers(engine.list_answer_keys(TestKey("a", "b")))
        return engine.table_precisions[0] * answer["noise_deviation"][0] ** 2

    assert compute_precision_ratio(plan) == pytest.approx(compute_precision_ratio(NoisePlan()), rel=0.1)


def test_answers_of_an_earlier_release_keep_their_bytes_and_count_towards_the_floor(site, coordinator):
    with emulate_release_without_floor():
        start_site(site, coordinator.invitation, min_record_count=20)
        bodies = coordinator.request_answers(NESTED_QUERIES[:2])
        site.stop()
    shutil.rmtree(site.directory.state_directory)
    site.start()
    # The site knows only the ids of the paid tables, and then their variables.
    request_permitted_answers(coordinator, NESTED_QUERIES[2:])
    assert coordinator.request_answers(NESTED_QUERIES[:2]) == bodies
    assert 20 <= compute_average_deviation(request_permitted_answers(coordinator, NESTED_QUERIES)) < 22


@contextmanager
def open_discrete_study(site, directory):
    dictionary, tables = build_study(create_random_network("tables", 20, 21), [100_000], 1)
    with Cluster(directory / "cluster", dictionary) as cluster, Client(cluster.analyst.credential) as client:
        start_site(site, cluster.invite("north"), tables["site00"], dictionary)
        wait_until(lambda: client.list_sites()[0].cohorts)
        yield client, dictionary


def test_search_after_an_upgrade_gets_new_tables(site, tmp_path):
    with open_discrete_study(site, tmp_path) as (client, dictionary):
        with emulate_release_without_floor():
            client.run_search(variables=dictionary.names[3:])
            site.stop()
        paid_rho = site.start().get_spending().rho
        assert client.run_search().document.skipped_tests == ()
        assert site.get_spending().rho > paid_rho > 0.075 + 12 * 0.0005


def test_search_skips_only_the_tables_that_a_site_refuses(site, tmp_path, monkeypatch):
    refused_queries = set()

    def refuse_first_query(*arguments):
        refused_queries.update(list(arguments[-1])[: not refused_queries])
        return list(refused_queries & arguments[-1].keys())

    monkeypatch.setattr("fedcausal.site.publication.release.select_excess_queries", refuse_first_query)
    with open_discrete_study(site, tmp_path) as (client, _):
        graph = client.run_search()
        skipped = {
            frozenset((key.x, key.y, *key.given, *key.restriction)) for key in graph.document.skipped_tests
        }
        assert skipped == {frozenset(query.variable_names) for query in refused_queries}
        assert site.get_spending().rho > 0.075 + 12 * 0.0005
        client.download_evidence(tmp_path / "evidence.zip", graph.search_id)
    assert verify_bundle(tmp_path / "evidence.zip").outcome == "consistent"


@mark_open_limit("a table with a few released cells counts in full, and one site's refusal skips a test")
def test_small_site_answers_the_tables_that_a_large_one_does(site, coordinator):
    """`test_two_common_causes_of_many_rare_conditions_get_all_tables` asks a site of 40,000 records."""
    start_site(site, coordinator.invitation, generate_table(row_count=4000))
    answers = request_permitted_answers(coordinator, queries := list_nested_queries("", "klmnopqr")[:20])
    if len(answers) < len(queries):
        raise PrivacyLimitError(f"{len(answers)} of {len(queries)} tables were answered")


@mark_open_limit("a charge whose query neither the ledger nor the coordinator has counts against every cell")
def test_unknown_tables_of_an_earlier_release_exclude_no_table_of_other_variables(site, coordinator):
    with emulate_release_without_floor():
        start_site(site, coordinator.invitation)
        coordinator.request_answers(NESTED_QUERIES)
        site.stop()
    site.start()
    if not request_permitted_answers(coordinator, [query := RowLevelQuery("e", "f", ("g", "h"))]):
        raise PrivacyLimitError(f"{query} was refused")


def generate_threshold_network(kinds, weights, thresholds, row_count, seed=0):
    """Return a dictionary and a table. A kind is "binary", "dose" (mostly zero) or "continuous"."""
    generator, columns, variables, scores = np.random.default_rng(seed), {}, [], []
    for index, kind in enumerate(kinds):
        latent = generator.standard_normal(row_count, np.float32)
        for parent in np.flatnonzero(weights[:, index]):
            latent += weights[parent, index] * scores[parent]
        is_positive, name = latent > thresholds[index] * latent.std(), f"v{index:03}"
        if kind == "binary":
            variables.append(Variable(name, "binary", ("0", "1")))
            values = is_positive.view(np.uint8)
        else:
            variables.append(Variable(name, "continuous"))
            amounts = generator.lognormal(2 + 0.4 * latent, 0.5).astype(np.float32)
            values = is_positive * amounts if kind == "dose" else latent
        columns[name] = values
        score = np.log1p(values) if kind == "dose" else values
        scores.append(((score - score.mean()) / score.std()).astype(np.float32))
    return build_dictionary(variables), MemoryTable(columns)


def run_first_search(site, directory, dictionary, table):
    with Cluster(directory / "cluster", dictionary) as cluster, Client(cluster.analyst.credential) as client:
        start_site(site, cluster.invite("north"), table, dictionary)
        wait_until(lambda: client.list_sites()[0].cohorts)
        return client.run_search().document


def check_search_skips_no_test(site, directory, dictionary, table):
    if skipped_tests := run_first_search(site, directory, dictionary, table).skipped_tests:
        raise PrivacyLimitError(f"the first search skipped {len(skipped_tests)} tests")


def draw_shared_cause_network(size):
    """Return the kinds, weights and thresholds of 3 balanced causes, each of 60% of the other variables."""
    generator = np.random.default_rng(2)
    weights = np.triu(generator.random((size, size)) < 2 / size, 1) * generator.uniform(
        0.1, 0.3, (size, size)
    )
    weights[:3, 3:] = (generator.random((3, size - 3)) < 0.6) * generator.uniform(0.15, 0.4, (3, size - 3))
    return ["binary"] * size, weights, generator.uniform(0.5, 1.6, size) * (np.arange(size) >= 3)


def test_search_of_120_variables_with_shared_causes_skips_no_table(site, tmp_path):
    study = generate_threshold_network(*draw_shared_cause_network(120), 1_000_000)
    check_search_skips_no_test(site, tmp_path, *study)


def test_searches_after_additions_skip_no_table_of_an_edge(site, tmp_path):
    network = draw_shared_cause_network(60)
    dictionary, table = generate_threshold_network(*network, 250_000)
    true_pairs = set(map(frozenset, np.array(dictionary.names)[np.argwhere(network[1])].tolist()))
    with Cluster(tmp_path / "cluster", dictionary) as cluster, Client(cluster.analyst.credential) as client:
        start_site(site, cluster.invite("north"), table, dictionary)
        for seed in range(3):
            if seed:
                site.stop()
                add_tables(site, generate_threshold_network(*network, 150_000, seed)[1])
                site.start()
            wait_until(lambda count=seed + 1: len(client.list_sites()[0].cohorts) == count)
            skipped_tests = client.run_search().document.skipped_tests
            assert not true_pairs & {frozenset((key.x, key.y)) for key in skipped_tests}


@mark_open_limit("the tables of a few rare conditions with shared causes reach the floor in one search")
def test_search_of_20_variables_with_rare_shared_causes_skips_no_table(site, tmp_path):
    kinds, weights, _ = draw_shared_cause_network(20)
    study = generate_threshold_network(kinds, weights, np.full(20, 1.8), 300_000)
    check_search_skips_no_test(site, tmp_path, *study)


@mark_open_limit("one condition's separation tables reach the floor, and edge trials reuse those tables")
def test_refused_table_of_a_separated_pair_leaves_no_edge_unresolved(site, tmp_path):
    """Three causes affect 27 conditions. The first is the rarest, and an end of most separation trials."""
    weights = np.zeros((30, 30))
    weights[:3, 3:] = [0.7] + [0.3] * 26
    dictionary, table = generate_threshold_network(
        ["binary"] * 30, weights, [0, 0, 0, 1.6] + [1] * 26, 300_000
    )
    graph, causes = run_first_search(site, tmp_path, dictionary, table), set(dictionary.names[:3])
    # No edge joins two conditions, so a table of both was planned for their separation.
    skipped_edges = {
        frozenset((key.x, key.y))
        for key in graph.skipped_tests
        if causes & {key.x, key.y} and len({key.x, key.y, *key.given, *key.restriction} - causes) == 2
    }
    adjacent_edges = {
        frozenset((edge.source, edge.target)) for edge in graph.edges if edge.status == "adjacent"
    }
    if lost_edges := skipped_edges - adjacent_edges:
        raise PrivacyLimitError(f"{len(lost_edges)} true edges reuse a refused table, and are not adjacent")


@mark_open_limit("a search can plan 3 regressions of two mostly zero variables, and the floor permits 2")
def test_search_of_mostly_zero_variables_skips_no_regression(site, tmp_path):
    generator = np.random.default_rng(7)
    size = int(generator.integers(7, 15))
    kinds = generator.choice(["continuous", "dose", "binary"], size, p=[0.25, 0.6, 0.15])
    kinds[0], shape = "continuous", (size, size)
    weights = np.triu(generator.random(shape) < 3.5 / size, 1) * generator.uniform(0.3, 0.9, shape)
    weights *= generator.choice([-1, 1, 1], shape)
    study = generate_threshold_network(kinds, weights, generator.uniform(0.5, 1.6, size), 150_000)
    check_search_skips_no_test(site, tmp_path, *study)
