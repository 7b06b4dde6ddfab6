import threading

import pytest

from fedcausal.client import Client
from tests.support.commands import start_small_cluster


@pytest.mark.parametrize("has_other_thread_switched", [False, True])
def test_slow_request_fails_over_when_its_replica_freezes(tmp_path, monkeypatch, has_other_thread_switched):
    # Longer than the test's own timeout, so only the probe can end the first attempt.
    monkeypatch.setattr("fedcausal.client._WHOLE_GRAPH_TIMEOUT", 3600.0)
    with (
        start_small_cluster(tmp_path, replica_count=3) as cluster,
        Client(cluster.read_credential()) as client,
    ):
        graph = client.run_search()
        connection, has_frozen = client._connection, threading.Event()
        replica = list(cluster.replicas.values())[cluster.read_credential().urls.index(connection.url)]

        def freeze_replica(route, request):
            if request.path.endswith("/stability") and not has_frozen.is_set():
                has_frozen.set()
                replica.pause()
                if has_other_thread_switched:
                    connection.switch_replica()
            return send_attempt(route, request)

        send_attempt, connection._send_attempt = connection._send_attempt, freeze_replica
        adjacent_count = sum(edge.status == "adjacent" for edge in graph.document.edges)
        assert len(client.get_stability()) == adjacent_count
        assert has_frozen.is_set()
