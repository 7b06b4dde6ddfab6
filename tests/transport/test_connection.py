import contextlib
import gzip
import http.server
import os
import socket
import ssl
import subprocess
import sys
import threading
import tracemalloc

import pytest

from fedcausal.protocol.errors import AuthorizationError, InputError, NotFoundError, UnavailableError
from fedcausal.transport.connection import LEADER_HEADER, STALE_HEADER, Connection, Credential
from fedcausal.transport.credentials import create_authority, issue_replica_certificate

AUTHORITY = create_authority("test")


@pytest.fixture
def start_server(tmp_path):
    """Return a function that starts a server with one fixed response, and returns its URL and requests."""

    def start_with_response(status, body=b"", headers=(), authority=AUTHORITY):
        paths = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                paths.append(self.path)
                self.send_response(status)
                for name, value in (*headers, ("Content-Length", len(body))):
                    self.send_header(name, value)
                self.end_headers()
                with contextlib.suppress(OSError):
                    self.wfile.write(body)

        server = stack.enter_context(http.server.HTTPServer(("127.0.0.1", 0), Handler))
        if authority:
            pair = issue_replica_certificate(authority, "replica-1")
            (tmp_path / "pair.pem").write_text(pair.certificate_pem + pair.private_key_pem)
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(tmp_path / "pair.pem")
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        stack.callback(server.shutdown)
        return f"{'https' if authority else 'http'}://127.0.0.1:{server.server_port}", paths

    with contextlib.ExitStack() as stack:
        yield start_with_response


def fetch_content(urls, retry_timeout=0.0, should_retry=True, **options):
    credential = Credential("analyst", "analyst", "token", "test", tuple(urls), AUTHORITY.certificate_pem)
    with contextlib.closing(Connection(credential, retry_timeout, **options)) as connection:
        return connection.send_request("GET", "/path", should_retry=should_retry).content


def test_request_moves_to_the_next_replica_and_follows_its_hint(start_server):
    leader_url, _ = start_server(200, b"result")
    urls = [start_server(500)[0], start_server(503, headers=[(LEADER_HEADER, leader_url)])[0]]
    assert fetch_content(urls, retry_timeout=60) == b"result"


def test_request_without_retries_follows_one_hint(start_server):
    """Otherwise a charge never reaches the leader if the reads before it always end at a follower."""
    leader_url, leader_paths = start_server(200, b"result")
    follower_url, _ = start_server(503, headers=[(LEADER_HEADER, leader_url)])
    assert fetch_content([follower_url, leader_url], should_retry=False) == b"result"
    for url, _ in (start_server(503), start_server(503, headers=[(LEADER_HEADER, follower_url)])):
        with pytest.raises(UnavailableError):
            fetch_content([url, follower_url, leader_url], should_retry=False)
    assert len(leader_paths) == 1


@pytest.mark.parametrize("authority", [None, create_authority("test")])
def test_hint_never_leads_outside_the_cluster(start_server, authority):
    other_url, other_paths = start_server(200, authority=authority)
    url, _ = start_server(503, headers=[(LEADER_HEADER, other_url)])
    with pytest.raises(UnavailableError):
        fetch_content([url, url])
    assert not other_paths


@pytest.mark.parametrize(
    ("status", "error_type"), [(400, InputError), (401, AuthorizationError), (404, NotFoundError)]
)
def test_refusal_is_raised_with_its_detail_and_not_repeated(start_server, status, error_type):
    url, paths = start_server(status, b'{"detail": "the cause"}')
    with pytest.raises(error_type, match="the cause"):
        fetch_content([url], retry_timeout=60)
    assert len(paths) == 1


def test_response_size_is_limited_also_after_decompression(start_server):
    with pytest.raises(UnavailableError, match="larger than 10000 bytes"):
        fetch_content([start_server(200, bytes(10**6))[0]], max_response_size=10_000)

    def fetch_compressed(body):
        url, _ = start_server(200, body, [("Content-Encoding", "gzip")])
        return fetch_content([url], max_response_size=10_000)

    body = gzip.compress(bytes(10_000))
    assert fetch_compressed(body) == bytes(10_000)
    for invalid_body, cause in (
        (gzip.compress(bytes(10_001)), "larger than 10000 bytes"),
        (body[:-4], "truncated"),
        (b"corrupt", "DecodingError"),
    ):
        with pytest.raises(UnavailableError, match=cause):
            fetch_compressed(invalid_body)


def test_compressed_response_never_expands_beyond_the_size_limit(start_server):
    body = gzip.compress(bytes(10**8))
    url, _ = start_server(200, body, [("Content-Encoding", "gzip")])
    tracemalloc.start()
    try:
        with pytest.raises(UnavailableError, match="larger than"):
            fetch_content([url], max_response_size=2 * len(body))
        assert tracemalloc.get_traced_memory()[1] < 10**8 / 2
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("https_proxy", "ftp://user:secret@127.0.0.1:1"),
        ("https_proxy", "http://user:secret@127.0.0.1:port"),
        ("https_proxy", "http://user:secret@[::1"),
        ("https_proxy", "http://user:secret@a..b:1"),
        ("all_proxy", "socks://user:secret@127.0.0.1:1"),
        ("all_proxy", "socks5://user:secret@127.0.0.1:1"),
        ("no_proxy", "[::1],fd00::/8"),
    ],
)
def test_unusable_proxy_variable_is_named_without_its_password(start_server, monkeypatch, name, value):
    url, _ = start_server(200)
    for variable in [variable for variable in os.environ if variable.lower().endswith("_proxy")]:
        monkeypatch.delenv(variable)
    monkeypatch.setenv(name, value)
    with pytest.raises((InputError, UnavailableError), match=f"proxy settings in {name}") as raised:
        fetch_content([url])
    assert "secret" not in str(raised.value)


def test_hint_to_a_failed_replica_does_not_keep_the_others_from_being_tried(start_server):
    leader_url, _ = start_server(500)
    urls = [start_server(503, headers=[(LEADER_HEADER, leader_url)])[0], start_server(200, b"result")[0]]
    assert fetch_content([leader_url, *urls]) == b"result"


def test_stale_response_is_used_only_if_no_replica_has_a_current_one(start_server):
    stale_url, _ = start_server(200, b"stale", headers=[(STALE_HEADER, "true")])
    failing_url, _ = start_server(503)
    assert fetch_content([stale_url, failing_url, start_server(200, b"current")[0]]) == b"current"
    assert fetch_content([stale_url, failing_url], retry_timeout=600) == b"stale"


EXIT_SCRIPT = """
import atexit, sys, threading

def report_attempt():
    print("ended" if is_ended.wait(10) else "running")

# This runs after the handlers of the imports below.
atexit.register(report_attempt)
from fedcausal.transport.connection import Connection, Credential

def send_request():
    credential = Credential("site", "site", "token", "test", (sys.argv[1],), sys.argv[2])
    try:
        Connection(credential, retry_timeout=0).send_request("GET", "/")
    finally:
        is_ended.set()

Connection._get_connect_timeout = lambda *arguments: 600
is_ended = threading.Event()
threading.Thread(target=send_request, daemon=True).start()
sys.stdin.readline()
"""


def test_exit_ends_the_handshake_of_a_daemon_thread():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        command = [sys.executable, "-c", EXIT_SCRIPT, url, AUTHORITY.certificate_pem]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            with listener.accept()[0] as connection:
                assert connection.recv(1)
                assert process.communicate()[0] == "ended\n"
            assert process.returncode == 0


EXIT_HANDLER_SCRIPT = """
import atexit, sys

def send_request():
    credential = Credential("analyst", "analyst", "token", "test", tuple(sys.argv[2:]), sys.argv[1])
    connection = BalancedConnection(credential, 0, None, "")
    print(run_in_background(lambda: connection.send_request("GET", "/")).result().text)

# This runs after the handlers of the imports below.
atexit.register(send_request)
from fedcausal.transport.background import run_in_background
from fedcausal.transport.balanced_connection import BalancedConnection, Credential
"""


# As on Python 3.12.
THREAD_REFUSAL_SCRIPT = """
import threading

def refuse_thread(thread):
    raise RuntimeError("can't create new thread at interpreter shutdown")

threading.Thread.start = refuse_thread
"""


@pytest.mark.parametrize("last_lines", ["", THREAD_REFUSAL_SCRIPT], ids=["threads", "no threads"])
def test_exit_handler_of_the_program_can_send_requests(start_server, last_lines):
    urls = [start_server(200, b"result")[0] for _ in range(2)]
    command = [sys.executable, "-c", EXIT_HANDLER_SCRIPT + last_lines, AUTHORITY.certificate_pem, *urls]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert result.stdout == "result\n", result.stderr
