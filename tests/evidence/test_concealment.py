"""No output changes with a withheld site's statistics, so none can reveal them."""

import time
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from fedcausal.client import Client, build_test_key
from fedcausal.discovery.pipeline import build_graph
from fedcausal.evidence.bundle.archive import TEST_PREFIX, BundleReader
from fedcausal.evidence.bundle.stored_answers import StoredAnswers, list_irregular_names
from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.explanation.explainer import PairExplainer
from fedcausal.evidence.local_graph import LocalGraph
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.independence.segments import decode_segment
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import compute_digest, decode_arrays, encode_arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import MomentQuery
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.test_keys import list_keys
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from tests.support.commands import run_command, start_small_cluster
from tests.support.signed_search import SignedSearch, run_small_search


@pytest.fixture(scope="module")
def search():
    return run_small_search()


@pytest.fixture(scope="module")
def site(search):
    return min(search.roster.sites, key=lambda site: len(site.variable_names))


def test_bundle_has_no_statistic_of_a_pair_that_the_site_holds(search, site, tmp_path):
    with BundleReader(search.write_bundle(tmp_path / "evidence.zip", withheld_sites=[site.name])) as bundle:
        graph = bundle.read_graph()
        batches = [decode_segment(bundle.read_member(name))[0] for name in bundle.list_members(TEST_PREFIX)]
    keys = [key for batch in batches for key in list_keys(batch, graph.variables)]
    assert keys and not any({key.x, key.y} <= site.variable_names for key in keys)
    tests = [edge.weakest_test for edge in graph.edges]
    is_read = [
        key.method == "family" or len({key.x, key.y, *key.given} & site.variable_names) > 1
        for key in (test.key for test in tests)
    ]
    assert [test.effect is None for test in tests] == is_read and len({*is_read}) == 2
    assert all(s.effect_upper == 1 for s in graph.separated if {s.x, s.y} <= site.variable_names)


def test_pair_that_the_site_holds_is_not_listed_as_bounded(search, site):
    first, second, *_ = sorted(site.variable_names)
    other_pair = first, min(set(search.graph.variables) - site.variable_names)
    graph = msgspec.structs.replace(search.graph, bounded_pairs=((first, second), other_pair))

    assert Concealment(search.roster, [site.name]).conceal_graph(graph).bounded_pairs == (other_pair,)


def test_explanations_do_not_depend_on_the_withheld_answers(search, site):
    bodies = {key: answer.body for key, answer in search.answers.items()}
    [key] = [key for key in bodies if (key.site, key.query) == (site.name, MomentQuery())]
    arrays = decode_arrays(bodies[key])
    gram = arrays["gram"] + np.random.default_rng(0).normal(0, 100, arrays["gram"].shape).astype(np.float32)
    contents = {compute_digest(content): content for content in search.content.plan_contents}
    source = StoredAnswers(bodies | {key: encode_arrays(arrays | {"gram": gram})}, contents)
    inspectors = search.inspector, Inspector(search.roster, source, DecidedTests(search.segments), 1)

    def explain_edges(inspector, withheld_sites):
        explainer = PairExplainer(search.graph, inspector, withheld_sites)
        return [explainer.explain_pair(edge.source, edge.target) for edge in search.graph.edges]

    assert explain_edges(inspectors[0], []) != explain_edges(inspectors[1], [])
    explanations = explain_edges(inspectors[0], [site.name])
    assert explanations == explain_edges(inspectors[1], [site.name])
    for explanation in (entry for entry in explanations if site.name in entry.holding_sites):
        assert site.name in explanation.notices[0] and explanation.stability is None
        assert all(test.summary.effect is None and not test.site_effects for test in explanation.tests)
        assert all(site.name != row.site for effect in explanation.effects for row in effect.sites)


def test_bundle_gives_the_effects_of_the_other_sites(search, site, tmp_path):
    path = search.write_bundle(tmp_path / "evidence.zip", withheld_sites=[site.name])
    explainers = LocalGraph(path).explainer, PairExplainer(search.graph, search.inspector, [site.name])
    for edge in search.graph.edges:
        offline, online = (explainer.explain_pair(edge.source, edge.target) for explainer in explainers)
        assert offline.effects == online.effects
    x, y = sorted(site.variable_names)[:2]
    assert "is withheld" in run_command("explain", x, y, "-g", path).stdout
    assert "is withheld" in run_command("test", x, y, "-g", path).stderr
    assert (
        run_command("graph", "show", path).exit_code == run_command("graph", "stability", path).exit_code == 0
    )


def test_cluster_conceals_every_read_once_the_steward_objects(tmp_path):
    with (
        start_small_cluster(tmp_path, replica_count=1) as cluster,
        Client(cluster.read_credential()) as client,
    ):
        graph = client.run_search().document
        concealment = Concealment(client.get_roster(), ["site_01"])
        edge = next(edge for edge in graph.edges if concealment.covers_pair(edge.source, edge.target))
        key = build_test_key(edge.source, edge.target)

        def read_everything():
            return {
                "graph": client.get_graph().document,
                "explanation": client.explain_pair(key.x, key.y),
                "found": client.find_tests(graph.roster_version, [edge.weakest_test.key]),
                "decided": client.decide_tests(graph.roster_version, [edge.weakest_test.key]),
                "listed": client.list_tests(graph.roster_version, 10_000),
                "export": run_command("graph", "export", "-c", cluster.get_credential_path()).stdout,
            }

        def list_revealing_reads():
            figure = msgspec.json.encode(edge.weakest_test.effect)
            return [name for name, value in read_everything().items() if figure in msgspec.json.encode(value)]

        assert list_revealing_reads() == list(read_everything())
        client.download_results("latest", tmp_path / "complete")
        complete_files = {path: path.read_bytes() for path in (tmp_path / "complete").iterdir()}
        site_directory = cluster.directory / "sites" / "site_01"
        assert run_command("site", "approve", site_directory, "--no-evidence", "--yes").exit_code == 0
        deadline = time.monotonic() + 60
        while client.get_graph().document != concealment.conceal_graph(graph):
            assert time.monotonic() < deadline
            time.sleep(0.2)
        assert list_revealing_reads() == []
        assert client.find_tests(graph.roster_version, [key])[0].record == ""
        assert not any(
            concealment.covers_pair(entry.test.x, entry.test.y) for entry in client.get_stability()
        )
        client.download_results("latest", tmp_path / "results")
        assert run_command("verify", tmp_path / "results").exit_code == 7
        client.download_results("latest", tmp_path / "results")
        with pytest.raises(InputError, match="has the answers of site_01"):
            client.download_results("latest", tmp_path / "complete")
        assert {path: path.read_bytes() for path in (tmp_path / "complete").iterdir()} == complete_files


def test_tests_are_recomputed_if_only_a_withheld_site_shows_a_season(tmp_path):
    generator, tables = np.random.default_rng(1), {}
    for name in ("hospital_a", "hospital_b", "laboratory"):
        day = generator.uniform(0, 730, 200_000)
        columns = {"day": day}
        if name == "laboratory":
            columns["vitamin_d"] = generator.normal(10 * np.sin(2 * np.pi * day / 365), 12)
        else:
            columns["stay"] = generator.normal(np.exp(-(((day - 365) / 200) ** 2)), 2)
        tables[name] = MemoryTable({key: values.astype(np.float32) for key, values in columns.items()})
    dictionary = build_dictionary(Variable(name, "continuous") for name in ("day", "stay", "vitamin_d"))
    search = SignedSearch(SimpleNamespace(dictionary=dictionary, site_names=tables, get_table=tables.get))
    names = list_irregular_names(search.inspector, ["laboratory"])
    assert names == ("day",)
    path = search.write_bundle(
        tmp_path / "evidence.zip", withheld_sites=["laboratory"], irregular_names=names
    )
    assert verify_bundle(path, search.trusted_keys).outcome == "incomplete"
    key = build_test_key("day", "stay")
    assert LocalGraph(path).inspector.describe_test(key).sites == search.inspector.describe_test(key).sites
    search.write_bundle(path, withheld_sites=["laboratory"])
    assert verify_bundle(path, search.trusted_keys).outcome == "failed"


@pytest.fixture(scope="module")
def registry():
    scenario = get_scenario("registry", site_count=4, variable_count=30, total_row_count=400_000)
    return SignedSearch(generate_model(scenario, 1))


def change_answers(search, array_name, deviation):
    """Return an inspector without tests, for which each value of one array of site_01 has a random factor."""
    bodies, generator = {key: answer.body for key, answer in search.answers.items()}, np.random.default_rng(0)
    for key in bodies:
        if key.site == "site_01" and array_name in (arrays := decode_arrays(bodies[key])):
            values = arrays[array_name] * generator.normal(1, deviation, arrays[array_name].shape)
            bodies[key] = encode_arrays(arrays | {array_name: values.astype(arrays[array_name].dtype)})
    contents = {compute_digest(content): content for content in search.content.plan_contents}
    return Inspector(search.roster, StoredAnswers(bodies, contents), DecidedTests(), 1)


def list_changed_fields(search, inspector, withheld_sites):
    """Return the fields in which `inspector` gives a visible test another record than `search` has."""
    concealment, names = Concealment(search.roster, withheld_sites), set()
    for batch, stored in map(decode_segment, search.segments):
        if len(rows := np.flatnonzero(~concealment.find_covered_tests(batch))):
            records = inspector.decide_batch(batch.select_rows(rows))
            names.update(name for name in records.dtype.names if (records[name] != stored[rows][name]).any())
    return names


@pytest.mark.parametrize(
    ("array_name", "deviation"), [("gram", 0.002), ("sums", 0.002), ("level_counts", 0.2)]
)
def test_only_coarsened_fields_of_visible_tests_depend_on_the_withheld_site(registry, array_name, deviation):
    inspector = change_answers(registry, array_name, deviation)
    assert "effect" in list_changed_fields(registry, inspector, [])
    assert list_changed_fields(registry, inspector, ["site_01"]) <= {"notable_effect", "path_misfit"}


@pytest.mark.xfail(
    strict=True, reason="`notable_effect` and `path_misfit` keep five bits of pooled statistics"
)
def test_no_field_of_a_visible_test_depends_on_the_withheld_site(registry):
    assert not list_changed_fields(registry, change_answers(registry, "level_counts", 0.2), ["site_01"])


def test_bounds_of_pairs_that_the_site_lacks_do_not_show_its_correlations(registry):
    graph = build_graph(change_answers(registry, "gram", 1e-4), [], SearchSettings())
    concealment = Concealment(registry.roster, ["site_01"])

    def list_bounds(document):
        return [
            item.effect_upper for item in document.separated if not concealment.covers_pair(item.x, item.y)
        ]

    visible, complete = list_bounds(concealment.conceal_graph(graph)), list_bounds(graph)
    assert complete != list_bounds(registry.graph)
    assert visible == list_bounds(concealment.conceal_graph(registry.graph))
    assert np.greater_equal(visible, complete).all() and min(visible) < 1
    assert np.less(visible, 1).tolist() == np.less_equal(complete, 0.2).tolist()


def test_batches_and_keys_have_the_same_concealed_tests(registry):
    concealment = Concealment(registry.roster, ["site_01", "site_02"])
    for batch, _ in map(decode_segment, registry.segments):
        keys = list_keys(batch, registry.graph.variables)
        assert concealment.find_covered_tests(batch).tolist() == list(map(concealment.covers_test, keys))
