"""A user's connection against servers that pause, are slow or are overloaded."""

import contextlib
import gzip
import http.server
import io
import select
import ssl
import threading
import time

import pytest

from fedcausal.protocol.errors import UnavailableError
from fedcausal.transport import balanced_connection, connection, transfer
from fedcausal.transport.balanced_connection import BalancedConnection
from fedcausal.transport.connection import Credential
from fedcausal.transport.credentials import create_authority, issue_replica_certificate
from testbed.coordinator_cluster import wait_until

AUTHORITY = create_authority("test")
HEALTH = b'{"replica_id": "replica-1", "has_quorum": true, "slow_replicas": []}'


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        server = self.server
        server.requests.append((self.path, self.headers))
        server.sockets[self.path] = self.connection
        server.is_running.wait()
        status, headers, body = server.respond() if self.path == "/path" else (200, {}, HEALTH)
        with contextlib.suppress(OSError):
            self.send_response(status)
            length = {"Content-Length": len(body)} if isinstance(body, bytes) else {}
            for name, value in (length | headers).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.writelines([body] if isinstance(body, bytes) else body)

    do_PUT = do_GET


@pytest.fixture
def servers(tmp_path):
    """Three servers. Each responds to /path with its own index, unless `respond` is replaced."""
    pair, context = issue_replica_certificate(AUTHORITY, "replica-1"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    (tmp_path / "pair.pem").write_text(pair.certificate_pem + pair.private_key_pem)
    context.load_cert_chain(tmp_path / "pair.pem")
    with contextlib.ExitStack() as stack:
        started = [
            stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)) for _ in "abc"
        ]
        for index, server in enumerate(started):
            server.socket = context.wrap_socket(server.socket, server_side=True)
            server.requests, server.sockets, server.is_running = [], {}, threading.Event()
            server.respond = lambda index=index: (200, {}, b"%d" % index)
            server.is_running.set()
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            stack.callback(server.shutdown)
            stack.callback(server.is_running.set)
        yield started


def connect(servers):
    urls = tuple(f"https://127.0.0.1:{server.server_port}" for server in servers)
    credential = Credential("analyst", "analyst", "token", "test", urls, AUTHORITY.certificate_pem)
    return contextlib.closing(BalancedConnection(credential, 60, None, ""))


@pytest.fixture
def user(servers, monkeypatch):
    monkeypatch.setattr(balanced_connection, "shuffle_urls", tuple)
    with connect(servers) as user:
        yield user


def send_request(user, method="GET"):
    """The timeout is longer than the test's, so only a probe can end an attempt."""
    return user.send_request(method, "/path", response_timeout=3600).content


def test_users_spread_over_all_replicas(servers):
    first_urls = set()
    while len(first_urls) < len(servers):
        with connect(servers) as user:
            first_urls.add(user.url)


def test_write_leaves_a_paused_replica_with_its_key_and_later_requests_return(servers, user, monkeypatch):
    servers[0].is_running.clear()
    index = int(send_request(user, "PUT"))
    attempts = [headers for server in servers for path, headers in server.requests if path == "/path"]
    assert index and len(attempts) >= 2
    assert len({headers["Idempotency-Key"] for headers in attempts}) == 1
    servers[0].is_running.set()
    assert send_request(user) != b"0"
    user._return_time = 0.0
    wait_until(lambda: send_request(user) == b"0", 20)


def test_slow_request_stays_on_a_replica_that_responds_to_probes(servers, user, monkeypatch):
    monkeypatch.setattr(balanced_connection, "_FIRST_PROBE_DELAY", 0.01)
    monkeypatch.setattr(balanced_connection, "_PROBE_HEAD_START", 60)

    def respond_after_probes():
        wait_until(lambda: len(servers[0].requests) > 3)
        return 200, {}, b"slow"

    servers[0].respond = respond_after_probes
    assert send_request(user) == b"slow"


def test_request_stays_while_no_replica_responds(servers, user):
    for server in servers:
        server.is_running.clear()
    response = balanced_connection.run_in_background(lambda: send_request(user))
    wait_until(lambda: all(server.requests for server in servers))
    servers[0].is_running.set()
    assert response.result() == b"0"


def test_overloaded_replica_is_asked_again_only_after_its_delay(servers, user, monkeypatch):
    delays, refusal = [], (503, {"Retry-After": "7"}, b"")
    monkeypatch.setattr(
        connection, "time", type("Clock", (), {"monotonic": time.monotonic, "sleep": delays.append})
    )
    for server in servers:
        server.respond = lambda: (200, {}, b"result") if delays else refusal
    assert send_request(user) == b"result"
    assert [sum(path == "/path" for path, _ in server.requests) for server in servers] == [2, 1, 1]
    assert 1 < delays[0] <= 10.5


def test_compressed_response_is_decoded_and_a_corrupt_one_fails_over(servers, user):
    servers[0].respond = lambda: (200, {"Content-Encoding": "gzip"}, b"corrupt")
    servers[1].respond = lambda: (200, {"Content-Encoding": "gzip"}, gzip.compress(b"result"))
    assert send_request(user) == b"result"


@pytest.mark.parametrize("is_download", [False, True])
@pytest.mark.parametrize(("gap", "abandoned_count"), [(0.3, 0), (2.9, 1)])
def test_response_that_is_arriving_is_kept_although_its_replica_ignores_probes(
    servers, user, monkeypatch, gap, abandoned_count, is_download
):
    def generate_chunks():
        servers[0].is_running.clear()
        yield b"first"
        # Longer than the time after which a request leaves a silent replica.
        time.sleep(2.5)
        yield b"last"

    download = transfer.Transfer(output := io.BytesIO() if is_download else None)
    download.abandoned_count = abandoned_count
    # For the attempt, `gap` seconds have passed since the last byte that it has recorded.
    clock = type("Clock", (), {"monotonic": lambda: max(download.attempt.received_at, 0) + gap})
    monkeypatch.setattr(transfer, "time", clock)
    servers[0].respond = lambda: (200, {"Content-Length": 9}, generate_chunks())
    response = user.send_request("GET", "/path", transfer=download)
    assert (output.getvalue() if is_download else response.content) == b"firstlast"


def test_abandoned_attempt_is_closed(servers, user):
    servers[0].is_running.clear()
    assert send_request(user) != b"0"
    # The socket becomes readable at the end of its stream.
    assert select.select([servers[0].sockets["/path"]], [], [], 60)[0]


def download_file(user):
    user.send_request("GET", "/path", transfer=transfer.Transfer(output := io.BytesIO()))
    return output.getvalue()


@pytest.mark.parametrize(
    ("status", "headers", "body", "expected"),
    [
        (206, {"Content-Range": "bytes 4-7/8"}, b"efgh", b"abcdefgh"),
        (206, {"Content-Range": "bytes 2-7/8"}, b"CDefgh", b"abCDefgh"),
        (200, {}, b"new", b"new"),
        (206, {"Content-Range": "bytes 5-7/8"}, b"fgh", b"2"),
    ],
    ids=["resumed", "earlier start", "other bytes", "gap"],
)
def test_interrupted_download_continues_on_another_replica(servers, user, status, headers, body, expected):
    servers[0].respond = lambda: (200, {"Content-Length": 8, "ETag": '"tag"'}, b"abcd")
    servers[1].respond = lambda: (status, headers, body)
    assert download_file(user) == expected
    [sent] = [headers for path, headers in servers[1].requests if path == "/path"]
    assert (sent["Range"], sent["If-Range"]) == ("bytes=4-", '"tag"')


def test_download_outlasts_the_retry_timeout_only_while_it_waits_for_a_slot(servers, user, monkeypatch):
    delays, user._retry_timeout = [], 0
    monkeypatch.setattr(
        connection, "time", type("Clock", (), {"monotonic": time.monotonic, "sleep": delays.append})
    )
    for server in servers:
        server.respond = lambda: (200, {}, b"result") if len(delays) > 4 else (503, {"Retry-After": "9"}, b"")
    assert download_file(user) == b"result"
    for server in servers:
        server.respond = lambda: (200, {"Content-Length": 8}, b"abcd")
    with pytest.raises(UnavailableError):
        download_file(user)


def test_replica_that_pauses_during_its_response_is_left_after_a_second(servers, user, monkeypatch):
    start_time = time.monotonic()
    clock = type("Clock", (), {"monotonic": lambda: start_time})

    def generate_chunks():
        servers[0].is_running.clear()
        yield b"first"
        # For the attempt, the pause lasts 1.5 s, however slow the machine is.
        wait_until(lambda: download.attempt.received_at > start_time)
        received_at = download.attempt.received_at
        clock.monotonic = lambda: received_at + 1.5
        servers[0].is_running.wait(5)
        yield b"last"

    monkeypatch.setattr(transfer, "time", clock)
    servers[0].respond = lambda: (200, {"Content-Length": 9}, generate_chunks())
    download = transfer.Transfer(output := io.BytesIO())
    user.send_request("GET", "/path", transfer=download)
    assert output.getvalue() == b"1"
