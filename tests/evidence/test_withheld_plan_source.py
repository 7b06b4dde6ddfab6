"""Offline commands on a bundle that lacks the plan, because a site outside the roster is withheld."""

import pytest

from fedcausal.client import Client
from tests.support.commands import run_command, start_small_cluster


@pytest.fixture(scope="module")
def results(tmp_path_factory):
    """Return the output directory, and its graph."""
    directory = tmp_path_factory.mktemp("withheld-source")
    with start_small_cluster(directory, 1) as cluster, Client(cluster.read_credential()) as client:
        client.run_search()
        name, site = next(iter(cluster.sites.items()))
        for arguments in (
            ("approve", site.directory, "--no-evidence", "--yes"),
            ("withdraw", site.directory),
        ):
            if (result := run_command("site", *arguments)).exit_code:
                pytest.fail(result.stderr)
        graph = client.download_results(client.run_search().search_id, directory / "results").document
    if graph.outside_contributors != (name,):
        pytest.fail(f"outside_contributors is {graph.outside_contributors}; expected {name!r}")
    return directory / "results", graph


def test_offline_test_is_the_graphs_test_or_is_refused(results):
    directory, graph = results
    tests = (edge.weakest_test for edge in graph.edges if edge.weakest_test)
    key = next(test.key for test in tests if test.key.method == "family")
    result = run_command("test", key.x, key.y, "--given", ",".join(key.given), "-g", directory, "--json")
    assert result.exit_code == 2 or result.decode_json()["key"].get("method") == "family"


def test_stability_warns_about_omitted_edges(results):
    directory, graph = results
    result = run_command("graph", "stability", directory, "--json")
    edge_count = sum(edge.status == "adjacent" and "required" not in edge.flags for edge in graph.edges)
    assert "not assessed" in result.stderr or len(result.decode_json()) == edge_count
