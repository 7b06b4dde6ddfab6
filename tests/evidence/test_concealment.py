"""No output changes with a withheld site's statistics, so none can reveal them."""

import time
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from fedcausal.client import Client, build_test_key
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
from fedcausal.protocol.test_keys import list_keys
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
    is_held = [{edge.source, edge.target} <= site.variable_names for edge in graph.edges]
    assert [edge.weakest_test.effect is None for edge in graph.edges] == is_held and len({*is_held}) == 2
    assert all(s.effect_upper == 1 for s in graph.separated if {s.x, s.y} <= site.variable_names)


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
