import contextlib
import http.server
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import parse_qs, urlsplit

import httpx
import pytest

from fedcausal.api import site_messages as messages
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.leader_connection import LeaderConnection
from fedcausal.transport.connection import Connection, Credential, write_credential
from fedcausal.transport.credentials import create_authority, issue_replica_certificate
from testbed.coordinator_cluster import wait_until

AUTHORITY = create_authority("test")
TIMEOUT = 60
# Only a report of a new leader can end an attempt within TIMEOUT.
RESPONSE_TIMEOUT = 10 * TIMEOUT


class FakeReplica(http.server.ThreadingHTTPServer):
    """Reports `leader_url`, and responds to any other request with its own URL unless it is paused."""

    def __init__(self, context):
        super().__init__(("127.0.0.1", 0), Handler)
        self.socket = context.wrap_socket(self.socket, server_side=True)
        self.url = f"https://127.0.0.1:{self.server_port}"
        self.leader_url, self.is_paused, self.request_count, self.known_urls = "", False, 0, []
        self.condition = threading.Condition()

    def update_state(self, **changes):
        with self.condition:
            vars(self).update(changes)
            self.condition.notify_all()

    def wait_until(self, predicate):
        with self.condition:
            assert self.condition.wait_for(predicate, TIMEOUT)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        replica, target = self.server, urlsplit(self.path)
        with replica.condition:
            if target.path == messages.LEADER_PATH:
                [known_url] = parse_qs(target.query, keep_blank_values=True)["known_url"]
                replica.update_state(known_urls=[*replica.known_urls, known_url])
                replica.condition.wait_for(lambda: replica.leader_url != known_url)
                body = messages.encode_message(messages.LeaderReport(replica.leader_url))
            else:
                replica.update_state(request_count=replica.request_count + 1)
                replica.condition.wait_for(lambda: not replica.is_paused)
                body = replica.url.encode()
        with contextlib.suppress(OSError):
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    def do_POST(self):
        """A paused replica's body is corrupt."""
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.update_state(request_count=self.server.request_count + 1)
        self.send_response(200)
        self.send_header("Content-Encoding", "gzip" if self.server.is_paused else "identity")
        self.send_header("Content-Length", "4")
        self.end_headers()
        self.wfile.write(b"body")


@pytest.fixture
def replicas(tmp_path):
    pair = issue_replica_certificate(AUTHORITY, "replica-1")
    (tmp_path / "pair.pem").write_text(pair.certificate_pem + pair.private_key_pem)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "pair.pem")
    servers = [FakeReplica(context) for _ in range(3)]
    for server in servers:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
    yield servers
    for server in servers:
        server.update_state(is_paused=False, leader_url="stopped")
        server.shutdown()
        server.server_close()


@pytest.fixture
def pending_request(replicas):
    """A request that the first replica holds. The credential does not list the last replica."""
    urls = (replicas[0].url, replicas[1].url)
    credential = Credential("north", "site", "token", "test", urls, AUTHORITY.certificate_pem)
    replicas[0].update_state(is_paused=True)
    with (
        contextlib.closing(LeaderConnection(credential, 0.0, 1000)) as connection,
        ThreadPoolExecutor(1) as executor,
    ):
        future = executor.submit(connection.send_request, "GET", "/path", response_timeout=RESPONSE_TIMEOUT)
        replicas[0].wait_until(lambda: replicas[0].request_count)
        yield future
        replicas[0].update_state(is_paused=False)


@pytest.mark.parametrize("successor_index", [1, 2])
def test_request_leaves_a_paused_leader_for_its_reported_successor(
    replicas, pending_request, successor_index
):
    replicas[1].update_state(leader_url=replicas[successor_index].url)
    assert pending_request.result(TIMEOUT).text == replicas[successor_index].url


def test_slow_leader_gets_no_repeated_request(replicas, pending_request):
    leader, follower, _ = replicas
    for url in (leader.url, "", leader.url, "http://127.0.0.1:1"):
        follower.update_state(leader_url=url, known_urls=[])
        follower.wait_until(lambda url=url: url in follower.known_urls)
    leader.update_state(is_paused=False)
    assert pending_request.result(TIMEOUT).text == leader.url
    assert [replica.request_count for replica in replicas] == [1, 0, 0]


def test_close_leaves_a_socket_open_while_another_thread_uses_it(replicas):
    """The next file would get the descriptor number, and the TLS library would consume its bytes."""
    replica = replicas[0]
    credential = Credential("north", "site", "token", "test", (replica.url,), AUTHORITY.certificate_pem)
    replica.update_state(is_paused=True)
    connection = LeaderConnection(credential, 0.0, 1000)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(connection.send_request, "GET", "/path", response_timeout=TIMEOUT)
        replica.wait_until(lambda: replica.request_count)
        connection.close()
        replica.update_state(is_paused=False)
        assert future.result(TIMEOUT).text == replica.url
    with pytest.raises(RuntimeError, match="the connection is closed"):
        connection.send_request("GET", "/path")


def test_corrupt_response_to_a_heartbeat_is_ignored(replicas):
    credential = Credential("north", "site", "token", "test", (replicas[0].url,), AUTHORITY.certificate_pem)
    replicas[0].update_state(is_paused=True)
    with contextlib.closing(LeaderConnection(credential, 0.0, 1000)) as connection:
        connection.send_heartbeat(b"poll")
    assert replicas[0].request_count == 1


def test_heartbeat_reaches_the_leader_and_ends_the_forwarding_after_a_timeout(replicas, monkeypatch):
    monkeypatch.setattr("fedcausal.transport.connection._UNREACHABLE_DURATION", 1e9)
    leader, follower, _ = replicas
    urls = (leader.url, follower.url)
    credential = Credential("north", "site", "token", "test", urls, AUTHORITY.certificate_pem)
    follower.update_state(leader_url=leader.url)
    leader.update_state(is_paused=True)
    with contextlib.closing(LeaderConnection(credential, TIMEOUT, 1000)) as connection:
        follower.wait_until(lambda: leader.url in follower.known_urls)
        assert connection.send_request("GET", "/path", response_timeout=1).text == follower.url
        assert leader.url in connection._list_unreachable_urls()
        leader.update_state(is_paused=False)
        connection.send_heartbeat(b"poll")
        wait_until(lambda: not connection._list_unreachable_urls(), TIMEOUT)


@pytest.mark.parametrize(
    ("poll_duration", "expected"),
    [
        (messages.POLL_DURATION, [3] * 8 + [10] * 5),
        (messages.MAX_POLL_DURATION, [3, 6, 6, 12, 24, 30, 30, 3, 10, 20, 30, 30, 10]),
    ],
)
def test_timeout_doubles_after_each_one_that_expired_only_in_a_large_network(
    monkeypatch, tmp_path, poll_duration, expected
):
    def send_attempt(connection, route, request):
        timeouts.append(request.response_timeout)
        if errors:
            raise errors.pop(0)("no response")
        return httpx.Response(204)

    timeouts, errors = [], [httpx.ReadTimeout, httpx.ConnectError, *[httpx.ConnectTimeout] * 4]
    monkeypatch.setattr(Connection, "_send_attempt", send_attempt)
    monkeypatch.setattr(LeaderConnection, "_watch_replica", lambda connection, url: None)
    credential = Credential("north", "site", "token", "test", ("https://replica",), AUTHORITY.certificate_pem)
    write_credential(path := tmp_path / "credential.json", credential)
    update = messages.encode_message(messages.WorkUpdate((), (), False, (), poll_duration))
    with contextlib.closing(link := CoordinatorLink(path, TIMEOUT)):
        monkeypatch.setattr(link, "_send_message", lambda *arguments: (200, update))
        link.poll_work(messages.WorkPoll((), 0))
        connection = link._connection
        for _ in range(2):
            connection.send_request("GET", "/path", response_timeout=3)
        errors += [httpx.ReadTimeout] * 3
        for _ in range(5):
            connection.send_heartbeat(b"poll")
    assert timeouts == expected
