"""A replica that stops with requests in flight logs no error; see `check_no_error_is_logged`."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator import server
from fedcausal.protocol.errors import UnavailableError
from testbed.coordinator_cluster import TIMEOUT, Cluster
from testbed.scripted_site import DICTIONARY


def test_response_that_a_stop_interrupts_is_no_error(tmp_path, monkeypatch):
    is_started, create_app = threading.Event(), server.create_app

    def create_stalling_app(node):
        app = create_app(node)

        async def serve_request(scope, receive, send):
            if "/stalled/" in scope["path"]:
                is_started.set()
                await asyncio.Event().wait()
            await app(scope, receive, send)

        return serve_request

    monkeypatch.setattr(server, "create_app", create_stalling_app)
    with (
        Cluster(tmp_path / "cluster", DICTIONARY, replica_count=1) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        replica_id = cluster.find_leader_id()
        connection = cluster.connect_to(replica_id, retry_timeout=1)
        download = executor.submit(api.GET_EVIDENCE_BUNDLE.call, connection, search_id="stalled")
        assert is_started.wait(TIMEOUT)
        cluster.stop_replica(replica_id)
        with pytest.raises(UnavailableError):
            download.result()
