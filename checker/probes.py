"""The operator's load: a steady stream of small writes, revocations, and `fedcausal cluster status`."""

import hashlib
import http.client
import itertools
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

import httpx
from msgspec.structs import replace

from checker import operations
from checker.analyst import READ_TIMEOUT, Analyst
from checker.history import Recorder, Report
from checker.plan import RunDirectory
from fedcausal.transport.credentials import create_client_context
from fedcausal.transport.witness import Witness

PROBER_NAME = "prober"
# Sends requests with a token whose revocation was confirmed.
REVOKED_NAME = "revoked"
# Sends a second copy of a write, on a connection that was opened before a later write.
DELAYED_NAME = "delayed"
# With a healthy majority, no single slow part may stop writes for longer.
MAX_WRITE_GAP = 5.0
_WRITE_INTERVAL = 0.25
_STATUS_INTERVAL = 1.0
_REVOCATION_INTERVAL = 1.0
_HEALTH_TIMEOUT = 60.0


def is_reported_healthy(status_output: str) -> bool:
    return status_output.partition("\n")[0].endswith(" is healthy")


def record_final_status(directory: RunDirectory, recorder: Recorder) -> None:
    """With all nodes back, run `cluster status` and then a write, until the status is healthy."""
    deadline, output = time.time() + _HEALTH_TIMEOUT, ""
    # The spare may lead by now.
    urls = tuple(directory.read_plan().all_replica_urls.values())
    admin = replace(directory.read_credential("admin"), urls=urls)
    with closing(Analyst(PROBER_NAME, admin, recorder, 0)) as prober:
        while not is_reported_healthy(output) and (start := time.time()) < deadline:
            output = operations.run_command(directory, "cluster", "status", should_check=False)
            recorder.record_event(Report("final_status", "", start, time.time(), output))
            prober.retry_request("PUT", *create_probe_write(), deadline=time.time() + MAX_WRITE_GAP)


def create_probe_write() -> tuple[str, dict[str, str]]:
    """Return the path and the body."""
    body = {"role": "analyst", "token_hash": secrets.token_hex(32)}
    return f"/v1/identities/probe-{secrets.token_hex(6)}", body


class Probes:
    """Each write goes to the next replica and waits for no earlier write, so one replica holds up none."""

    def __init__(
        self,
        directory: RunDirectory,
        recorder: Recorder,
        should_report_status: bool,
        should_revoke: bool = False,
    ) -> None:
        self._directory, self._recorder = directory, recorder
        # With the other seeds, only the sites can detect a rollback.
        witness = Witness() if directory.read_plan().seed % 3 else None
        self._prober = Analyst(PROBER_NAME, directory.read_credential("admin"), recorder, 0, witness)
        self._stop_requested = threading.Event()
        self._executor = ThreadPoolExecutor(3 + round(MAX_WRITE_GAP / _WRITE_INTERVAL))
        loops = [self._send_writes, *[self._report_statuses] * should_report_status]
        loops += [self._revoke_tokens] * should_revoke
        self._loops = [self._executor.submit(loop) for loop in loops]

    def finish(self) -> None:
        """Stop, and list the identities that the writes created."""
        self._stop_requested.set()
        for loop in self._loops:
            loop.result()
        self._prober.retry_request("GET", "/v1/identities", deadline=time.time() + 6 * READ_TIMEOUT)

    def close(self) -> None:
        self._stop_requested.set()
        self._executor.shutdown()
        self._prober.close()

    def _send_writes(self) -> None:
        for url in itertools.cycle(self._prober.urls):
            if self._stop_requested.wait(_WRITE_INTERVAL):
                return
            path, body = create_probe_write()
            self._executor.submit(self._prober.send_request, url, "PUT", path, body, MAX_WRITE_GAP)

    def _revoke_tokens(self) -> None:
        """Each token is revoked one round after its creation, so a replica may be cut off in between."""
        admin, earlier = self._directory.read_credential("admin"), None
        while not self._stop_requested.wait(_REVOCATION_INTERVAL):
            if earlier and self._revoke_token(earlier.name, earlier.token):
                with closing(Analyst(REVOKED_NAME, earlier, self._recorder, 0)) as analyst:
                    for url in analyst.urls:
                        analyst.send_request(url, "GET", "/v1/sites", timeout=2.0)
            created = replace(admin, name=f"probe-{secrets.token_hex(6)}", token=secrets.token_hex(32))
            body = {"role": "analyst", "token_hash": hashlib.sha256(created.token.encode()).hexdigest()}
            path, deadline = f"/v1/identities/{created.name}", time.time() + MAX_WRITE_GAP
            earlier = (
                None if self._prober.retry_request("PUT", path, body, deadline=deadline) is None else created
            )

    def _revoke_token(self, name: str, token: str) -> bool:
        """Set the token again, revoke it, and deliver a copy of the first write. Return if it is revoked."""
        path, body = (
            f"/v1/identities/{name}/token",
            {"token_hash": hashlib.sha256(token.encode()).hexdigest()},
        )
        with self._hold_request("PUT", path, body) as deliver_request:
            deadline = time.time() + MAX_WRITE_GAP
            is_revoked = all(
                self._prober.retry_request(method, path, content, deadline=deadline) is not None
                for method, content in (("PUT", body), ("DELETE", None))
            )
            if is_revoked:
                deliver_request()
        return is_revoked

    @contextmanager
    def _hold_request(self, method: str, path: str, body: object) -> Iterator[Callable[[], None]]:
        """Connect now and send later, as a slow link would. Unlike httpx, this client never reconnects."""
        admin = self._directory.read_credential("admin")
        request = httpx.Request(method, self._prober.random.choice(self._prober.urls) + path, json=body)
        context = create_client_context(admin.authority_pem)
        connection = http.client.HTTPSConnection(
            request.url.host, request.url.port, timeout=2, context=context
        )

        def send_request(request: httpx.Request) -> httpx.Response:
            try:
                connection.request(method, path, request.content, {"Authorization": f"Bearer {admin.token}"})
                response = connection.getresponse()
                return httpx.Response(response.status, content=response.read())
            except (OSError, http.client.HTTPException) as error:
                raise httpx.ReadError(repr(error)) from error

        def deliver_request() -> None:
            with suppress(httpx.TransportError):
                self._recorder.record_exchange(DELAYED_NAME, request, send_request)

        with closing(connection):
            connection.auto_open = False
            try:
                connection.connect()
            except OSError:
                connection.close()
            yield deliver_request

    def _report_statuses(self) -> None:
        is_relayed = self._directory.read_plan().has_impairments
        while not self._stop_requested.wait(_STATUS_INTERVAL):
            start = time.time()
            output = operations.run_command(
                self._directory, "cluster", "status", should_check=False, is_relayed=is_relayed
            )
            self._recorder.record_event(Report("cluster_status", "", start, time.time(), output))
