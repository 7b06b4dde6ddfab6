"""The client against real replicas that lack a quorum, have a hung disk, or are still empty."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from fedcausal import client as client_module
from fedcausal.api import endpoints as api
from fedcausal.client import Client, SearchFailedError
from fedcausal.coordinator.http import routing
from fedcausal.protocol.errors import NotFoundError, UnavailableError
from fedcausal.replication.driver import Driver
from fedcausal.transport import balanced_connection
from fedcausal.transport.background import run_in_background
from fedcausal.web import endpoints
from testbed.coordinator_cluster import TIMEOUT, Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.support.commands import run_command


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    # Each client starts at the replica that has the fault.
    monkeypatch.setattr(balanced_connection, "shuffle_urls", tuple)
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as running_cluster:
        yield running_cluster


def test_download_without_a_quorum_ends_while_two_replicas_answer(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(client_module, "_PROBE_INTERVAL", 0.2)
    for replica_id in list(cluster.nodes):
        cluster.stop_replica(replica_id)
    for replica_id in ("replica-1", "replica-2"):
        cluster.start_replica(replica_id)
    with Client(cluster.analyst.credential, retry_timeout=4) as client:
        download = run_in_background(lambda: client.download_evidence(tmp_path / "evidence.zip"))
        assert isinstance(download.exception(timeout=60), UnavailableError)


def test_wait_outlasts_an_outage_that_precedes_it_and_reports_no_pause(cluster):
    search_id = cluster.submit_search()
    api.CANCEL_SEARCH.call(cluster.analyst, search_id=search_id)
    replica_ids, statuses, errors = list(cluster.nodes), [], []
    for replica_id in replica_ids:
        cluster.stop_replica(replica_id)
    with Client(cluster.analyst.credential, retry_timeout=0) as client, ThreadPoolExecutor(1) as executor:
        with pytest.raises(UnavailableError, match="is unknown after timeout"):
            client.wait_for_search(search_id, timeout=0.1)
        waiting = executor.submit(client.wait_for_search, search_id, statuses.append, TIMEOUT, errors.append)
        wait_until(lambda: errors or waiting.done())
        for replica_id in replica_ids:
            cluster.start_replica(replica_id)
        assert isinstance(waiting.exception(), SearchFailedError)
    assert [status.state for status in statuses] == ["cancelled"]


def test_slow_call_leaves_a_replica_with_a_hung_disk(cluster, monkeypatch):
    node, call_handler = cluster.nodes["replica-1"], routing._call_handler

    async def hang_read(operation, context, request):
        if context.node is node and operation.endpoint is not api.GET_HEALTH:
            await asyncio.Event().wait()
        return await call_handler(operation, context, request)

    monkeypatch.setattr(routing, "_call_handler", hang_read)
    monkeypatch.setattr(node.store.log._driver.disk_probe, "get_delay", lambda: 7.0)
    with Client(cluster.analyst.credential) as client:
        call = run_in_background(client.get_stability)
        assert isinstance(call.exception(timeout=60), NotFoundError)


def test_read_leaves_a_replica_that_has_not_caught_up(cluster, monkeypatch):
    receive_message = Driver.receive_message

    async def drop_at_empty_replica(driver, peer_id, message):
        if driver.core.replica_id != "replica-1":
            await receive_message(driver, peer_id, message)

    wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
    cluster.stop_replica("replica-1")
    shutil.rmtree(cluster.layout.replica_directories["replica-1"] / "data")
    monkeypatch.setattr(Driver, "receive_message", drop_at_empty_replica)
    cluster.start_replica("replica-1")
    with Client(cluster.analyst.credential) as client:
        assert client.list_sites() == []
    assert cluster.nodes["replica-1"].store.log.get_status().applied_slot == 0


@pytest.mark.parametrize("fault", ["return_to_first_replica", "dropped_connection"])
def test_slow_call_is_sent_again_if_its_response_is_lost(cluster, monkeypatch, fault):
    call_handler, lost_requests = routing._call_handler, []

    async def lose_first_response(operation, context, request):
        if operation.endpoint is not api.GET_HEALTH and not lost_requests:
            lost_requests.append(request)
            for _ in cluster.nodes if fault == "return_to_first_replica" else ():
                client._connection.switch_replica()
            await asyncio.Event().wait()
        return await call_handler(operation, context, request)

    monkeypatch.setattr(routing, "_call_handler", lose_first_response)
    resend_delay = 1.0 if fault == "dropped_connection" else 3600.0
    monkeypatch.setattr(client_module, "_RESEND_DELAY", resend_delay, raising=False)
    with Client(cluster.analyst.credential) as client:
        call = run_in_background(client.get_stability)
        assert isinstance(call.exception(timeout=60), NotFoundError)


def test_accepted_slow_call_outlasts_a_loss_of_the_quorum(cluster, tmp_path, monkeypatch):
    call_handler, requests, probes = routing._call_handler, [], []

    async def refuse_copies(operation, context, request):
        if operation.endpoint is api.GET_HEALTH:
            probes.append(request)
            return replace(await call_handler(operation, context, request), has_quorum=False)
        # The replicas probe each other meanwhile.
        if operation.endpoint is not endpoints.GET_REPORT:
            return await call_handler(operation, context, request)
        requests.append(request)
        if len(requests) > 1:
            raise UnavailableError("no quorum")
        while len(probes) < 30:
            await asyncio.sleep(0.02)
        return b"report"

    monkeypatch.setattr(routing, "_call_handler", refuse_copies)
    monkeypatch.setattr(client_module, "_PROBE_INTERVAL", 0.1)
    monkeypatch.setattr(client_module, "_RESEND_DELAY", 0.1)
    with Client(cluster.analyst.credential, retry_timeout=0) as client:
        client.download_report(tmp_path / "report.html")
    assert (tmp_path / "report.html").read_bytes() == b"report"


@pytest.mark.parametrize("failed_round_count", [1, 2])
def test_search_list_warns_only_if_its_list_is_stale(cluster, monkeypatch, failed_round_count):
    failures = iter([False] * failed_round_count * len(cluster.nodes))

    async def has_quorum(node):
        return next(failures, True)

    cluster.submit_search()
    monkeypatch.setattr(routing, "has_quorum", has_quorum)
    result = run_command(
        "search", "list", "--json", "--credential", cluster.layout.get_credential_path("analyst")
    )
    is_stale = failed_round_count == 2
    assert (not result.decode_json(), "quorum" in result.stderr) == (is_stale, is_stale)


def test_slow_call_has_one_request_in_flight_while_its_route_changes(cluster, monkeypatch):
    call_handler, requests = routing._call_handler, []

    async def change_route(operation, context, request):
        if operation.endpoint is endpoints.GET_STABILITY:
            requests.append(request)
            if len(requests) < 4:
                client._connection.switch_replica()
                while (await request.receive())["type"] != "http.disconnect":
                    pass
                closed_requests.append(request)
        return await call_handler(operation, context, request)

    closed_requests = []
    monkeypatch.setattr(routing, "_call_handler", change_route)
    monkeypatch.setattr(client_module, "_PROBE_INTERVAL", 0.1)
    with Client(cluster.analyst.credential) as client:
        assert isinstance(run_in_background(client.get_stability).exception(timeout=60), NotFoundError)
        wait_until(lambda: len(closed_requests) == 3)
