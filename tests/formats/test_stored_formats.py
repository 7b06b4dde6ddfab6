"""Data that an earlier release stored opens whole."""

import tarfile
from pathlib import Path

import pytest

from fedcausal.client import Client
from fedcausal.evidence.bundle import BundleReader
from fedcausal.protocol.roster import TEST_CODE_VERSION
from fedcausal.simulation.local_cluster import LocalCluster
from fedcausal.simulation.local_search import SEARCH_ID
from fedcausal.simulation.local_study import open_study
from tests.formats.create_fixture import ADDRESSES, SEED
from tests.system.studies import list_charges, read_graph, run_fedcausal

RELEASES = ["0.1.0"]


def extract_fixture(release, directory):
    with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz")) as archive:
        archive.extractall(directory, filter="tar")
    return read_graph(directory / "results")


def test_stored_clusters_start_with_their_graphs_tests_and_ledgers(tmp_path):
    # One test for all releases, because their replicas listen on the same ports.
    for release in RELEASES:
        directory = tmp_path / release
        graph = extract_fixture(release, directory)
        cluster = LocalCluster(directory / "cluster", open_study(directory / "study"))
        charges = {name: list_charges(node.directory) for name, node in cluster.sites.items()}
        assert all(len(site_charges) >= 3 for site_charges in charges.values())
        with cluster, Client(cluster.read_credential(), retry_timeout=300) as client:
            assert client.get_graph(SEARCH_ID).document == graph
            summaries = [edge.weakest_test for edge in graph.edges if edge.weakest_test]
            tests = client.find_tests(graph.roster_version, [summary.key for summary in summaries])
            assert summaries
            assert [test.summary for test in tests] == summaries
            status = client.wait_for_search(client.submit_search().search_id, timeout=300)
            assert status.sites == graph.sites
        for name, node in cluster.sites.items():
            assert list_charges(node.directory)[: len(charges[name])] == charges[name]


@pytest.mark.parametrize("release", RELEASES)
def test_stored_results_and_backups_are_readable(tmp_path, release):
    edge = extract_fixture(release, tmp_path).edges[0]
    explanation = run_fedcausal("explain", edge.source, edge.target, "--graph", tmp_path / "results")
    assert edge.target in explanation.stdout
    replicas = [f"--replica=127.0.0.1:{address.api_port}" for address in ADDRESSES]
    run_fedcausal(
        "cluster", "restore", tmp_path / "backup", tmp_path / "cluster", "-o", tmp_path / "new", *replicas
    )


def test_answers_tests_and_graph_change_only_with_a_code_version(tmp_path):
    graph = extract_fixture(RELEASES[-1], tmp_path)
    with BundleReader(tmp_path / "results" / "evidence.zip") as bundle:
        assert bundle.read_roster().test_code_version == TEST_CODE_VERSION, "add a fixture for this release"
    run_fedcausal("verify", tmp_path / "results" / "evidence.zip")
    run_fedcausal("reference", tmp_path / "study", "-o", tmp_path / "again", "--seed", SEED, "--no-report")
    assert read_graph(tmp_path / "again") == graph
