"""What a replica serves while it cannot confirm a token: the last official graph, and nothing else."""

import pytest

from fedcausal.api import endpoints as api
from fedcausal.protocol.errors import UnavailableError
from fedcausal.web import endpoints
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table
from tests.coordinator.test_replicas import run_command

PAIR = api.PairRequest(*(variable.name for variable in DICTIONARY.variables[:2]))


@pytest.fixture(scope="module")
def published(tmp_path_factory):
    """A cluster with the graphs "old", "new" and "exploratory"."""
    with Cluster(tmp_path_factory.mktemp("cluster"), DICTIONARY, replica_count=3) as cluster:
        site = ScriptedSite(cluster.invite("site"), create_table(0)).start()
        for search_id, kind in (("old", "official"), ("new", "official"), ("exploratory", "exploratory")):
            api.SUBMIT_SEARCH.call(cluster.analyst, api.SearchRequest(kind=kind), search_id=search_id)
            cluster.wait_for_graph(search_id)
        site.stop()
        wait_until(lambda: cluster.get_status("exploratory").is_sealed)
        yield cluster


@pytest.fixture
def cluster(published, monkeypatch):
    """Its first replica has no quorum."""

    async def fail_barrier(timeout):
        raise UnavailableError("no quorum")

    monkeypatch.setattr(published.nodes["replica-1"].store.log, "read_barrier", fail_barrier)
    return published


def test_only_the_last_official_graph_is_served_and_listed(cluster):
    connection = cluster.connect_to("replica-1")
    for search_id in (api.LATEST, "new"):
        published = api.GET_GRAPH.call(connection, search_id=search_id)
        assert (published.search_id, published.possibly_not_latest) == ("new", True)
    assert api.GET_GRAPH_ROSTER.call(connection, search_id="new").sites
    for search_id in ("old", "exploratory"):
        with pytest.raises(UnavailableError, match="only its last official graph"):
            api.GET_GRAPH.call(connection, search_id=search_id)
    statuses = api.LIST_SEARCHES.call(connection, api.SearchListRequest(allow_stale=True))
    assert [status.search_id for status in statuses] == ["new"]


@pytest.mark.parametrize(
    ("endpoint", "query"),
    [
        (endpoints.EXPLAIN_PAIR, PAIR),
        (endpoints.GET_PANEL, PAIR),
        (endpoints.FIND_ADJUSTMENT, PAIR),
        (endpoints.ESTIMATE_EFFECTS, endpoints.EffectRequest(PAIR.x, PAIR.y)),
        (endpoints.GET_STABILITY, None),
        (endpoints.COMPARE_GRAPHS, endpoints.DiffRequest("old")),
        (api.GET_GRAPH_ROSTER, None),
    ],
)
def test_read_without_a_label_comes_from_a_replica_with_a_quorum(cluster, endpoint, query):
    with pytest.raises(UnavailableError, match="no quorum"):
        endpoint.call(cluster.connect_to("replica-1"), query, search_id=api.LATEST)
    assert endpoint.call(cluster.connect(cluster.analyst.credential), query, 300, search_id=api.LATEST)


def test_client_prefers_a_replica_with_a_quorum(cluster):
    connection = cluster.connect(cluster.analyst.credential)
    assert not api.GET_GRAPH.call(connection, search_id=api.LATEST).possibly_not_latest


def test_removed_replica_serves_nothing_and_misleads_no_status(tmp_path):
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster:
        wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
        removed_id = next(name for name in cluster.nodes if name != cluster.find_leader_id())
        run_command(cluster, "remove-replica", removed_id)
        connection = cluster.connect_to(removed_id)
        wait_until(lambda: api.GET_HEALTH.call(connection).role == "removed")
        for endpoint, path in ((api.GET_CLUSTER, {}), (api.GET_GRAPH, {"search_id": api.LATEST})):
            with pytest.raises(UnavailableError, match="was removed from the cluster"):
                endpoint.call(connection, **path)
        assert removed_id not in run_command(cluster, "status")
