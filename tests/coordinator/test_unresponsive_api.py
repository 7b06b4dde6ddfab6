"""A replica whose log runs, but whose API serves nobody."""

import asyncio
import collections
import contextlib
import socket
import sys
import time

import httpx
import pytest

from fedcausal.api import endpoints as api
from fedcausal.api import site_messages
from fedcausal.coordinator import api_monitor, listener, peer_transport, server
from fedcausal.coordinator.api_load import BUSY_RESPONSE_COUNT, ApiLoad
from fedcausal.coordinator.api_monitor import ProbeHistory
from fedcausal.coordinator.http import routing
from fedcausal.protocol.errors import UnavailableError
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.transport.connection import write_credential
from fedcausal.transport.credentials import create_client_context
from testbed.coordinator_cluster import HOST, Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table
from tests.coordinator.test_replicas import run_command


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as running_cluster:
        wait_until(lambda: not api.GET_CLUSTER.call(running_cluster.admin).is_degraded)
        yield running_cluster


def cut_api_port(monkeypatch, node):
    receive_data = server._HttpProtocol.data_received

    def drop_data(protocol, data):
        protocol.transport.abort() if protocol._node is node else receive_data(protocol, data)

    monkeypatch.setattr(server._HttpProtocol, "data_received", drop_data)


def test_leader_without_its_api_port_is_replaced_and_named_until_it_recovers(cluster, monkeypatch):
    leader_id = cluster.find_leader_id()
    with monkeypatch.context() as patch:
        cut_api_port(patch, cluster.nodes[leader_id])
        cluster.invite("site")
        assert cluster.find_leader_id() != leader_id
        assert leader_id in api.GET_HEALTH.call(cluster.admin).slow_replicas
        assert "its API port does not respond" in api.GET_CLUSTER.call(cluster.admin).detail
    wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)


def test_leader_that_returns_503_to_every_request_is_replaced(cluster, monkeypatch):
    leader, build_context = cluster.nodes[cluster.find_leader_id()], routing._build_context

    async def refuse_request(node, *arguments):
        if node is leader:
            raise UnavailableError("the replica serves no request")
        return await build_context(node, *arguments)

    site = ScriptedSite(cluster.invite("site"), create_table(0))
    monkeypatch.setattr(routing, "_build_context", refuse_request)
    with contextlib.closing(site.connection):
        site.send_offer()
    cluster.invite("other")
    wait_until(lambda: not leader.is_leading)


def test_leader_that_serves_many_clients_is_kept_although_probes_time_out(cluster, monkeypatch):
    leader, send_probe = cluster.nodes[leader_id := cluster.find_leader_id()], api_monitor._send_probe
    followers = [node for node in cluster.nodes.values() if node is not leader]
    probe_counts = collections.Counter()

    async def fail_at_leader(url, *arguments):
        probe_counts[url.port] += 1
        await send_probe(url, *arguments)
        if url.port == leader.settings.address.api_port:
            raise TimeoutError

    with monkeypatch.context() as patch:
        patch.setattr(leader.api_load, "is_busy", lambda now: True)
        wait_until(lambda: all(node.store.log.is_api_busy(leader_id) for node in followers))
        monkeypatch.setattr(api_monitor, "_send_probe", fail_at_leader)
        # The probes of two followers for at least 5 s.
        wait_until(lambda: probe_counts[leader.settings.address.api_port] > 20)
        assert leader.is_leading
    wait_until(lambda: not leader.is_leading)


def test_leader_that_serves_many_clients_is_replaced_if_its_port_refuses_connections(cluster, monkeypatch):
    leader, send_probe = cluster.nodes[leader_id := cluster.find_leader_id()], api_monitor._send_probe

    async def refuse_at_leader(url, *arguments):
        if url.port == leader.settings.address.api_port:
            raise ConnectionRefusedError
        await send_probe(url, *arguments)

    monkeypatch.setattr(leader.api_load, "is_busy", lambda now: True)
    wait_until(
        lambda: all(
            node is leader or node.store.log.is_api_busy(leader_id) for node in cluster.nodes.values()
        )
    )
    monkeypatch.setattr(api_monitor, "_send_probe", refuse_at_leader)
    wait_until(lambda: not leader.is_leading)
    wait_until(lambda: "its API port does not respond" in api.GET_CLUSTER.call(cluster.admin).detail)


@pytest.mark.parametrize("has_tcp_connection", [False, True])
def test_leader_whose_port_stalls_is_kept_only_while_it_is_backlogged(
    cluster, monkeypatch, has_tcp_connection
):
    """A full listen backlog admits no TCP connection. A stalling proxy admits all, and forwards nothing."""
    leader, open_connection = cluster.nodes[leader_id := cluster.find_leader_id()], asyncio.open_connection
    followers, stalled_ports = [node for node in cluster.nodes.values() if node is not leader], []

    async def connect_to_proxy(host, port, **options):
        if port == leader.settings.address.api_port:
            stalled_ports.append(port := proxy.getsockname()[1])
            if not has_tcp_connection:
                await asyncio.Event().wait()
        return await open_connection(host, port, **options)

    monkeypatch.setattr(leader.api_load, "is_busy", lambda now: True)
    monkeypatch.setattr(leader.api_load, "is_backlogged", lambda now: True)
    wait_until(lambda: all(node.store.log.is_api_backlogged(leader_id) for node in followers))
    with socket.create_server((HOST, 0), backlog=1000) as proxy:
        monkeypatch.setattr(asyncio, "open_connection", connect_to_proxy)
        # The probes of two followers for at least 5 s.
        wait_until(lambda: len(stalled_ports) > 14)
        assert leader.is_leading
        monkeypatch.setattr(leader.api_load, "is_backlogged", lambda now: False)
        wait_until(lambda: not leader.is_leading)


def test_active_replica_that_is_slow_to_serve_its_own_probe_is_backlogged(tmp_path, monkeypatch):
    with Cluster(tmp_path, DICTIONARY) as cluster:
        load = cluster.nodes["replica-1"].api_load
        assert not load.is_backlogged(time.monotonic())
        monkeypatch.setattr(server._HttpProtocol, "data_received", lambda protocol, data: None)
        monkeypatch.setattr(load, "is_active", lambda now: True)
        wait_until(lambda: load.is_backlogged(time.monotonic()))


@pytest.mark.parametrize(
    ("started_at", "ended_at", "is_backlogged"),
    [(9, 9.1, False), (9.9, None, False), (9, None, True), (7, 8, True), (5, 6, False)],
)
def test_replica_that_only_reads_requests_is_busy_only_after_a_slow_local_probe(
    started_at, ended_at, is_backlogged
):
    load = ApiLoad()
    load.record_local_probe_start(started_at)
    if ended_at:
        load.record_local_probe_end(ended_at)
    assert load.is_backlogged(10) == is_backlogged
    load.record_connection(9)
    assert not load.is_busy(10)
    # It has responded to none of these yet.
    for _ in range(BUSY_RESPONSE_COUNT):
        load.record_request(9)
    assert load.is_busy(10) == is_backlogged


@pytest.mark.parametrize(
    ("connected_at", "status_code", "responded_at", "is_busy"),
    [(9, 200, 9, True), (1, 200, 9, False), (9, 503, 9, False), (9, 401, 9, False), (9, 200, 1, False)],
)
def test_replica_is_busy_only_while_it_accepts_and_serves(connected_at, status_code, responded_at, is_busy):
    load = ApiLoad()
    load.record_connection(connected_at)
    for _ in range(BUSY_RESPONSE_COUNT):
        assert not load.is_busy(10)
        load.record_response(status_code, responded_at)
    assert load.is_busy(10) == is_busy


def test_status_is_degraded_if_only_the_operator_cannot_reach_a_replica(cluster, monkeypatch):
    for node in cluster.nodes.values():
        monkeypatch.setattr(node.store.log, "report_unresponsive_peers", lambda peer_ids: None)
    cut_api_port(monkeypatch, cluster.nodes["replica-2"])
    assert "replica-2 is unreachable from this machine" in run_command(
        cluster, "status", "--json", exit_code=1
    )


@pytest.mark.parametrize("error_type", [httpx.ConnectError, httpx.ReadTimeout])
def test_sites_and_analysts_that_cannot_reach_the_leader_are_served(
    cluster, monkeypatch, tmp_path, error_type
):
    leader_id, handle_request = cluster.find_leader_id(), httpx.HTTPTransport.handle_request
    leader_port = cluster.nodes[leader_id].settings.address.api_port

    def cut_link(transport, request):
        """Replicas use the asynchronous transport, so only clients are cut off."""
        if request.url.port == leader_port:
            raise error_type("the client's link is cut")
        return handle_request(transport, request)

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", cut_link)
    site = ScriptedSite(credential := cluster.invite("site"), create_table(0))
    write_credential(tmp_path / "site.json", credential)
    with contextlib.ExitStack() as stack:
        stack.callback(site.connection.close)
        link = stack.enter_context(contextlib.closing(CoordinatorLink(tmp_path / "site.json", 20)))
        # This body is sent in chunks.
        refusals = [site_messages.Refusal(f"{index}", "site_error", "x" * 400) for index in range(400)]
        link.post_submission(site_messages.Submission(refusals=tuple(refusals)))
        stack.callback(site.start().stop)
        assert cluster.wait_for_graph(cluster.submit_search(max_depth=0)).sites == ("site",)


def test_leader_reports_the_unusable_certificate_of_a_follower(cluster, caplog):
    leader_id = cluster.find_leader_id()
    follower_id = next(name for name in cluster.nodes if name != leader_id)
    cluster.nodes[follower_id].log_config.certificate_path.write_text("truncated")
    connection = cluster.connect_to(leader_id)
    wait_until(
        lambda: f"{follower_id} keeps its previous certificate" in api.GET_CLUSTER.call(connection).detail
    )
    run_command(cluster, "status", exit_code=1)
    cluster.stop_replica(follower_id)
    # Each of its TLS contexts has logged the error.
    caplog.clear()


@pytest.mark.parametrize("has_handshake", [False, True])
def test_idle_connections_beyond_the_limit_are_closed(tmp_path, monkeypatch, has_handshake):
    monkeypatch.setattr(listener, "compute_connection_limit", lambda: 10)
    with Cluster(tmp_path, DICTIONARY) as cluster, contextlib.ExitStack() as stack:
        context, connections = create_client_context(cluster.admin.credential.authority_pem), []
        for _ in range(30):
            connection = socket.create_connection((HOST, cluster.addresses[0].api_port), timeout=20)
            connections.append(
                stack.enter_context(context.wrap_socket(connection) if has_handshake else connection)
            )
        assert api.GET_HEALTH.call(cluster.connect_to("replica-1")).has_quorum
        for connection in connections[:15]:
            with contextlib.suppress(ConnectionResetError):
                assert connection.recv(1) == b""


def run_probes(history, response_seconds, start_time, end_time, leader_id="a"):
    """Probe each peer in turn for each second. Return the peers that are named at the end."""
    for now in range(start_time, end_time):
        for peer_id, seconds in response_seconds.items():
            history.record_request(peer_id, now)
            if seconds is not None:
                history.record_response(peer_id, now, now + seconds)
        peer_ids = set(history.list_unresponsive_peers(leader_id, now + 1))
    return peer_ids


@pytest.mark.parametrize(
    ("response_seconds", "expected_ids"),
    [
        ({"a": None, "b": 0.1}, {"a"}),
        ({"a": 4.0, "b": 0.1}, {"a"}),
        ({"a": 2.0, "b": 0.1}, set()),
        ({"a": None, "b": None}, set()),
        ({"a": 4.0, "b": 4.0}, set()),
    ],
)
def test_peer_is_unresponsive_only_if_another_responds(response_seconds, expected_ids):
    assert run_probes(ProbeHistory(), response_seconds, 0, 4) == expected_ids


def test_successor_of_an_unresponsive_leader_has_a_longer_timeout():
    history = ProbeHistory()
    assert run_probes(history, {"a": None, "b": 0.1}, 0, 4) == {"a"}
    assert run_probes(history, {"a": 0.1, "b": None}, 4, 20, leader_id="b") == set()
    assert run_probes(history, {"a": 0.1, "b": None}, 20, 25, leader_id="b") == {"b"}


def test_site_that_polls_keeps_a_second_connection_open(tmp_path, monkeypatch):
    def poll_work():
        link.poll_work(site_messages.WorkPoll((), 0, is_heartbeat=True))
        return {item.client: item.cycle for item in protocols if not item.is_closed()}

    def record_protocol(protocol, transport):
        protocols.append(protocol)
        handle_connection(protocol, transport)

    protocols, handle_connection = [], server._HttpProtocol.connection_made
    with Cluster(tmp_path, DICTIONARY) as cluster:
        write_credential(tmp_path / "site.json", credential := cluster.invite("site"))
        with contextlib.closing((site := ScriptedSite(credential, create_table(0))).connection):
            site.send_offer()
        monkeypatch.setattr(server._HttpProtocol, "connection_made", record_protocol)
        with contextlib.closing(CoordinatorLink(tmp_path / "site.json", 20)) as link:
            *_, earlier_requests, _, requests = [poll_work() for _ in range(10)]
    assert len(protocols) == len(requests) == 2
    assert all(requests[address] is not earlier_requests[address] for address in requests)


def test_replica_keeps_the_connections_of_150_simultaneous_requests_to_a_peer(tmp_path, monkeypatch):
    async def send_requests():
        url = node.settings.address.url + api.GET_HEALTH.path
        async with contextlib.AsyncExitStack() as stack:
            responses = [
                await stack.enter_async_context(node.peer_client.stream("GET", url)) for _ in range(150)
            ]
            ports = {item.extensions["network_stream"].get_extra_info("client_addr")[1] for item in responses}
            for response in responses:
                await response.aread()
        return ports

    monkeypatch.setattr(peer_transport, "_KEEP_ALIVE_TIMEOUT", 600)
    monkeypatch.setattr(server, "_KEEP_ALIVE_TIMEOUT", 600)
    with Cluster(tmp_path, DICTIONARY) as cluster:
        node = cluster.nodes["replica-1"]
        ports = cluster.run_coroutine(send_requests())
        assert len(ports) == 150 and cluster.run_coroutine(send_requests()) == ports


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has POLLRDHUP")
def test_connection_that_its_client_has_closed_gets_no_handshake(tmp_path, monkeypatch):
    async def connect_and_close():
        """The listener cannot run during this coroutine."""
        with socket.create_connection((HOST, cluster.addresses[0].api_port)) as connection:
            connection.send(b"hello")

    with Cluster(tmp_path, DICTIONARY) as cluster:
        times = []
        monkeypatch.setattr(cluster.nodes["replica-1"].api_load, "record_connection", times.append)
        for _ in range(20):
            cluster.run_coroutine(connect_and_close())
        api.GET_HEALTH.call(cluster.connect_to("replica-1"))
        assert 0 < len(times) < 20


def test_replica_that_stays_backlogged_without_responses_is_busy_for_20_seconds():
    load, busy_times = ApiLoad(), []
    for now in range(40):
        load.record_local_probe_start(now)
        for _ in range(BUSY_RESPONSE_COUNT):
            load.record_connection(now)
        load.record_local_probe_end(now + 0.9)
        busy_times += [now] * load.is_busy(now + 0.9)
    assert busy_times == list(range(20))
