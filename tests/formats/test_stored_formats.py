"""Data that an earlier release stored opens whole."""

import json
import tarfile
import zipfile
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.client import Client
from fedcausal.effects.fit_messages import EffectRequest, FitRequest
from fedcausal.evidence.bundle.archive import ANSWER_PREFIX, BundleReader
from fedcausal.evidence.bundle.stored_answers import load_inspector
from fedcausal.evidence.explanation.explainer import PairExplainer
from fedcausal.evidence.local_graph import LocalGraph
from fedcausal.evidence.verification.trusted_keys import read_trusted_keys
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.graph_document import decode_graph, encode_graph
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.protocol.roster import TEST_CODE_VERSION
from fedcausal.simulation.local_cluster import LocalCluster
from fedcausal.simulation.local_search import SEARCH_ID
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables
from testbed.coordinator_cluster import wait_until
from tests.evidence.test_verification import get_problems, rewrite_members
from tests.formats.create_fixture import ADDRESSES, SEED
from tests.support.commands import run_command
from tests.support.system_studies import list_charges, read_graph, run_fedcausal

EARLIER_COMMITS = {
    "0.1.0": "5bd2c7f",
    "0.2.0": "b5d498b",
    "0.3.0": "226c72b",
    "0.4.0": "13145bf",
    "0.5.0": "7fe1edd",
    "0.6.0": "4c0182a",
    "0.7.0": "82b404f",
    "0.8.0": "23f69ef",
    "0.9.0": "597fe65",
    "0.10.0": "70a0624",
    "0.11.0": "16c93f8",
}
RELEASES = sorted(
    (path.name.removesuffix(".tar.xz") for path in Path(__file__).parent.glob("*.tar.xz")),
    key=lambda release: tuple(map(int, release.split("."))),
)
RELEASES_WITH_EXPLANATIONS = RELEASES[RELEASES.index("0.9.0") :]


def extract_fixture(release, directory):
    with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz")) as archive:
        archive.extractall(directory, filter="tar")
    return read_graph(directory / "results")


def read_members(path):
    with zipfile.ZipFile(path) as archive:
        return {name: archive.read(name) for name in archive.namelist()}


def check_new_graph_is_verified(client, cluster, directory, release):
    """The search may use a site's stored answers before the upgraded site has signed its cohorts."""
    commands = (("site", "ledger", node.directory, "--fingerprint") for node in cluster.sites.values())
    (directory / "keys.txt").write_text("".join(run_command(*command).stdout for command in commands))

    def verify_download():
        client.download_evidence(directory / "new.zip")
        report = verify_bundle(directory / "new.zip", read_trusted_keys(directory / "keys.txt"))
        return None if "no site's signature" in report.conclusion else report

    report = wait_until(verify_download)
    unchecked = {check.name: check for check in report.checks if check.outcome != "passed"}
    if release not in EARLIER_COMMITS or not LocalGraph(directory / "results").roster.plan:
        assert report.outcome == "verified", unchecked
        return
    # The sites have paid for the earlier release's plan, and fit, so both stay. This release may derive
    # another plan. It has recomputed all else, from the answers that the earlier release gave.
    assert report.outcome == ("incomplete" if unchecked else "verified")
    if plan_check := unchecked.pop("plan", None):
        assert f"commit {EARLIER_COMMITS[release]}" in plan_check.summary
    assert not unchecked, unchecked
    earlier, current = map(read_answers, (directory / "results/evidence.zip", directory / "new.zip"))
    assert current and current.items() <= earlier.items()
    options = ["--roster-from", directory / "new.zip", "--seed", SEED, "--no-report"]
    result = run_command("reference", directory / "study", "-o", directory / "reference", *options)
    assert result.exit_code == 2 and "computes other answers" in " ".join(result.stderr.split())


def read_answers(path):
    with BundleReader(path) as bundle:
        names = bundle.list_members(ANSWER_PREFIX)
        return {answer.key: answer.body for name in names for answer in bundle.read_answers(name)}


def check_new_fit_is_not_in_earlier_bundle(client, directory):
    [status] = client.run_fits(FitRequest((EffectRequest("lab_2", "condition_5"),)))
    assert status.state == "finished"
    client.download_evidence(directory / "new.zip")
    assert any(name.startswith("fits/") for name in read_members(directory / "new.zip"))
    client.download_results(SEARCH_ID, directory / "after-fit")
    expected_members = read_members(directory / "results/evidence.zip")
    assert read_members(directory / "after-fit/evidence.zip") == expected_members


def test_stored_clusters_restore_and_start_with_their_graphs_tests_and_ledgers(tmp_path):
    # One test for all releases, because their replicas listen on the same ports, which a restore probes.
    replicas = [f"--replica=127.0.0.1:{address.api_port}" for address in ADDRESSES]
    for release in RELEASES:
        directory, copy = tmp_path / release, tmp_path / f"{release}-restored"
        extract_fixture(release, copy)
        run_fedcausal("cluster", "restore", copy / "backup", copy / "cluster", "-o", copy / "new", *replicas)
        graph = extract_fixture(release, directory)
        cluster = LocalCluster(directory / "cluster", open_study(directory / "study"))
        charges = {name: list_charges(node.directory) for name, node in cluster.sites.items()}
        assert all(len(site_charges) >= 3 for site_charges in charges.values())
        with cluster, Client(cluster.read_credential(), retry_timeout=300) as client:
            # Until the replicas have a quorum, they serve the graph with its statistics concealed.
            wait_until(lambda client=client: not client.get_graph(SEARCH_ID).possibly_not_latest)
            assert client.get_graph(SEARCH_ID).document == graph
            summaries = [edge.weakest_test for edge in graph.edges if edge.weakest_test]
            keys = [summary.key for summary in summaries]
            tests = client.find_tests(graph.roster_version, keys, graph.settings.thresholds)
            assert summaries
            assert [test.summary for test in tests] == summaries
            client.download_results(SEARCH_ID, directory / "again")
            assert read_members(directory / "again/evidence.zip") == read_members(
                directory / "results/evidence.zip"
            )
            assert client.explain_pair(graph.edges[0].source, graph.edges[0].target).tests
            if release in RELEASES_WITH_EXPLANATIONS:
                options = "-o", directory / "kept", "-c", cluster.get_credential_path("analyst")
                run_fedcausal("graph", "download", SEARCH_ID, "--with-verifier", *options)
                [wheel_path] = directory.glob("kept/verifier/*.whl")
                assert wheel_path.name.startswith(f"fedcausal-{release}-")
                assert "passed   verifier" in run_command("verify", directory / "kept").stdout
            status = client.wait_for_search(client.submit_search().search_id, timeout=300)
            assert status.sites == graph.sites
            check_new_graph_is_verified(client, cluster, directory, release)
            # Its answers stay in service, and its allowance for fits is unspent.
            if release == "0.8.0":
                check_new_fit_is_not_in_earlier_bundle(client, directory)
        for name, node in cluster.sites.items():
            assert list_charges(node.directory)[: len(charges[name])] == charges[name]


@pytest.mark.parametrize("release", RELEASES)
def test_stored_results_are_readable(tmp_path, release):
    edge = extract_fixture(release, tmp_path).edges[0]
    explanation = run_fedcausal("explain", edge.source, edge.target, "--graph", tmp_path / "results")
    assert edge.target in explanation.stdout
    report = verify_bundle(tmp_path / "results")
    passed = {check.name for check in report.checks if check.outcome == "passed"}
    assert passed >= {"files", "roster and settings", "signatures", "copy"}


def test_answers_tests_and_graph_change_only_with_a_code_version(tmp_path):
    graph = extract_fixture(RELEASES[-1], tmp_path)
    with BundleReader(tmp_path / "results" / "evidence.zip") as bundle:
        assert bundle.read_roster().test_code_version == TEST_CODE_VERSION, "add a fixture for this release"
    run_fedcausal("verify", tmp_path / "results" / "evidence.zip")
    run_fedcausal("reference", tmp_path / "study", "-o", tmp_path / "again", "--seed", SEED, "--no-report")
    assert read_graph(tmp_path / "again") == graph


def test_answers_of_version_5_keep_their_bytes(tmp_path):
    """Until ANSWER_CODE_VERSION rises, a site must recompute what it has paid for."""
    extract_fixture("0.12.0", tmp_path)
    study = open_study(tmp_path / "study")
    sites = PooledSites(study.dictionary, open_tables(study), SEED)
    with BundleReader(tmp_path / "results" / "evidence.zip") as bundle:
        roster, source = bundle.read_roster(), load_inspector(bundle).source
        own_sites = sites.build_summary_roster().sites
        assert [site.cohorts[0].cohort_id for site in own_sites] == [
            site.cohorts[0].cohort_id for site in roster.sites
        ]
        plan_queries = [source.get_round_content(item).query for item in roster.plan_rounds.values()]
        for query in (*SUMMARY_QUERIES.values(), *plan_queries):
            keys = [AnswerKey(site.name, site.cohorts[0].cohort_id, query) for site in roster.sites]
            np.testing.assert_equal(sites.get_answers(keys), source.get_answers(keys))


@pytest.mark.parametrize(("release", "commit"), EARLIER_COMMITS.items())
def test_bundle_of_an_earlier_release_is_incomplete_and_names_that_release(tmp_path, release, commit):
    extract_fixture(release, tmp_path)
    result = run_command("verify", tmp_path / "results", "--json")
    report = json.loads(result.stdout)
    assert result.exit_code == 7 and f"commit {commit}" in report["conclusion"]
    unchecked = {
        check["name"]: check["outcome"] for check in report["checks"] if check["outcome"] != "passed"
    }
    published_parts = ["fits", "explanations"] if release in RELEASES_WITH_EXPLANATIONS else []
    assert unchecked == dict.fromkeys(["tests", "replay", *published_parts], "skipped")


def flip_answer_bit(members):
    content = bytearray(members["answers/000000.msgpack"])
    content[content.index(b"gram") + 100] ^= 1
    return {"answers/000000.msgpack": bytes(content)}


def remove_edge(members):
    graph = decode_graph(members["graph.json"])
    return {"graph.json": encode_graph(replace(graph, edges=graph.edges[1:]))}


def change_effect(members):
    graph = decode_graph(members["graph.json"])
    edge = replace(graph.edges[0], weakest_test=replace(graph.edges[0].weakest_test, effect=0.9))
    return {"graph.json": encode_graph(replace(graph, edges=(edge, *graph.edges[1:])))}


@pytest.mark.parametrize(
    ("alter_members", "check"),
    [(flip_answer_bit, "signatures"), (remove_edge, "citations"), (change_effect, "citations")],
)
@pytest.mark.parametrize("release", EARLIER_COMMITS)
def test_altered_bundle_of_an_earlier_release_fails(tmp_path, release, alter_members, check):
    extract_fixture(release, tmp_path)
    path = (tmp_path / "results" / "evidence.zip").rename(tmp_path / "evidence.zip")
    members = read_members(path)
    changes, manifest = alter_members(members), json.loads(members["manifest.json"])
    rewrite_members(path, changes)
    assert set(get_problems(path)) == {"files", check}
    manifest["digests"] |= {name: compute_digest(content) for name, content in changes.items()}
    rewrite_members(path, {"manifest.json": json.dumps(manifest)})
    expected = ["origin", check] if manifest.get("origin") else [check]
    assert list(get_problems(path)) == expected and run_command("verify", path).exit_code == 1


def test_graph_of_an_earlier_release_shows_its_published_explanations_and_effects(tmp_path):
    """The figures are those that release 0.9.0 prints."""
    extract_fixture("0.9.0", tmp_path)
    source = ["--graph", tmp_path / "results"]
    explanation = run_command("explain", "age", "lab_2", *source).stdout
    assert "shown as it was published" in explanation and f"commit {EARLIER_COMMITS['0.9.0']}" in explanation
    assert "strength 0.379 (interval 0.264 to 0.494)" in explanation
    effect = run_command("effect", "lab_2", "condition_5", "--given", "age", *source).stdout
    assert "1.18 (95% interval 1.13 to 1.22)" in effect
    assert run_command("test", "age", "lab_2", *source).exit_code == 2


@pytest.mark.parametrize("release", [name for name in RELEASES if name not in RELEASES_WITH_EXPLANATIONS])
def test_graph_of_an_earlier_release_shows_stored_values_only(tmp_path, release):
    graph, commit = extract_fixture(release, tmp_path), EARLIER_COMMITS[release]
    local_graph, edge = LocalGraph(tmp_path / "results"), graph.edges[0]
    with BundleReader(local_graph.bundle_path) as bundle:
        explanation = PairExplainer(graph, load_inspector(bundle)).explain_pair(edge.source, edge.target)
    assert explanation == local_graph.explainer.explain_pair(edge.source, edge.target)
    assert [(test.summary, test.site_effects) for test in explanation.tests] == [(edge.weakest_test, ())]
    assert not explanation.effects and not explanation.stability and commit in explanation.notices[0]
    pair = [edge.source, edge.target, "--graph"]
    for arguments in (["test", *pair], ["effect", *pair], ["graph", "stability"]):
        result = run_command(*arguments, tmp_path / "results")
        assert result.exit_code == 2 and commit in result.stderr
