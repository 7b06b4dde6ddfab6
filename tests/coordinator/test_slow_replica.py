import asyncio
import contextlib
import threading

import pytest
from typer.testing import CliRunner

from fedcausal.api import endpoints as api
from fedcausal.cli.operator import cluster_app
from fedcausal.coordinator import cluster_report
from fedcausal.coordinator.http import routing
from fedcausal.evidence.concealment import Concealment
from fedcausal.protocol.errors import UnavailableError
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as running_cluster:
        yield running_cluster


@contextlib.contextmanager
def delay_log_writes(node):
    database, has_ended = node.store.log._driver._database, threading.Event()
    write_rows = database.write

    def write_log(write):
        has_ended.wait()
        write_rows(write)

    database.write = write_log
    try:
        yield
    finally:
        has_ended.set()


def test_status_health_and_metrics_of_each_replica_name_a_slow_disk(cluster, monkeypatch):
    monkeypatch.setattr(cluster.nodes["replica-2"].store.log._driver.disk_probe, "get_delay", lambda: 7.0)
    headers = {"Authorization": f"Bearer {cluster.admin.credential.token}"}
    for url in cluster.layout.replica_urls.values():
        wait_until(lambda url=url: "replica-2" in cluster.http.get(f"{url}/health").json()["slow_replicas"])
        status = cluster.http.get(url + api.GET_CLUSTER.path, headers=headers).json()
        assert status["is_degraded"]
        assert "the disk of replica-2 is slow (an fsync takes 7.0 s)" in status["detail"]
        metrics = cluster.http.get(f"{url}/metrics", headers=headers).text
        assert 'fedcausal_replica_is_slow{replica="replica-2"} 1.0' in metrics


def test_replica_serves_and_seals_the_first_graph_only_once_a_restart_would_keep_it(cluster):
    site = ScriptedSite(cluster.invite("site"), create_table(0)).start()
    wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
    slow_id = next(name for name in cluster.nodes if name != cluster.find_leader_id())
    connection, slow_node = cluster.connect_to(slow_id), cluster.nodes[slow_id]
    with delay_log_writes(slow_node):
        search_id = cluster.submit_search()
        graph = cluster.wait_for_graph(search_id)
        site.stop()
        wait_until(lambda: any(slow_node.store.state.iterate_official_searches()))
        for _ in range(2):
            with pytest.raises(UnavailableError, match="has not stored the first official graph"):
                api.GET_GRAPH.call(connection, search_id=api.LATEST)
        assert not cluster.get_status(search_id).is_sealed
    wait_until(lambda: cluster.get_status(search_id).is_sealed)
    for replica_id in list(cluster.nodes):
        cluster.stop_replica(replica_id)
    cluster.start_replica(slow_id)
    published = api.GET_GRAPH.call(connection := cluster.connect_to(slow_id, 60), search_id=api.LATEST)
    roster = api.GET_GRAPH_ROSTER.call(connection, search_id=published.search_id)
    assert published.graph == Concealment(roster, graph.sites).conceal_graph(graph)


def test_status_command_names_an_idle_replica_whose_link_is_slow(cluster, monkeypatch):
    call_handler = routing._call_handler

    async def delay_probe(operation, context, request):
        if (operation.endpoint, context.node) == (api.GET_LINK_PROBE, cluster.nodes["replica-1"]):
            await asyncio.sleep(cluster_report.INSPECTION_TIMEOUT)
        return await call_handler(operation, context, request)

    wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
    monkeypatch.setattr(routing, "_call_handler", delay_probe)
    arguments = ["status", "--credential", str(cluster.layout.get_credential_path("admin"))]
    result = CliRunner().invoke(cluster_app, arguments, env={"COLUMNS": "500"}, catch_exceptions=False)
    assert "the link from replica-1 to this machine is slow" in result.output
    assert result.exit_code == 1


@pytest.mark.parametrize(
    ("probe_seconds", "expected_ids"),
    [
        ({"a": 2.1, "b": 0.1, "c": 0.3}, ["a"]),
        ({"a": 2.1, "b": 5.0, "c": 0.1, "d": 0.1, "e": 0.1}, ["a", "b"]),
        ({"a": 0.9, "b": 0.001, "c": 0.001}, []),
        ({"a": 5.0, "b": 3.0, "c": 5.0}, []),
        ({"a": 5.0}, []),
    ],
)
def test_link_is_slow_only_if_the_other_replicas_are_faster(probe_seconds, expected_ids):
    assert cluster_report.list_slow_replicas(probe_seconds) == expected_ids
