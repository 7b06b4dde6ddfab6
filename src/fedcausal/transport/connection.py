"""An HTTPS connection to whichever coordinator replica can serve a request."""

import math
import random
import secrets
import threading
import time
import zlib
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from urllib.parse import quote

import httpx
import msgspec

from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.errors import (
    AuthorizationError,
    InputError,
    NotFoundError,
    UnavailableError,
)
from fedcausal.protocol.files import read_input, write_atomically
from fedcausal.protocol.log_position import REPORT_PATH, WitnessReportOutcome
from fedcausal.protocol.roles import Role
from fedcausal.protocol.study_names import STUDY_HEADER, get_selected_study
from fedcausal.transport.channels import ChannelPool, describe_proxy_variables
from fedcausal.transport.credentials import create_client_context
from fedcausal.transport.transfer import Attempt, Transfer
from fedcausal.transport.witness import (
    POSITION_HEADER,
    REPORT_REQUIRED_STATUS,
    SEARCHES_HEADER,
    Witness,
    open_witness,
)

CREDENTIAL_FORMAT_VERSION = 1

# On a response from a replica without a quorum: the content may be outdated.
STALE_HEADER = "Fedcausal-Stale"
# On a 503 response from a follower: the leader's base URL.
LEADER_HEADER = "Fedcausal-Leader"
# On a 503 response to a request that had no effect: the seconds after which this replica may accept it.
RETRY_HEADER = "Retry-After"
# On a request: equal in all its attempts, so that a write is applied once.
IDEMPOTENCY_HEADER = "Idempotency-Key"
# On a site's request: the percent-encoded base URLs that gave it no response, separated by spaces.
# A follower forwards the request if the leader's is among them.
UNREACHABLE_HEADER = "Fedcausal-Unreachable"

_CONNECT_TIMEOUT = 3.0
# After this many seconds, a site tries the leader directly again.
_UNREACHABLE_DURATION = 120.0
_MAX_BACKOFF = 0.5
_MAX_RESEND_COUNT = 5
_MAX_RETRY_DELAY = 10
_NOT_MODIFIED_STATUS = 304
_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS
# The largest report takes 10 s at 1 Mbit/s.
_REPORT_TIMEOUT = 30.0


class Credential(msgspec.Struct, frozen=True):
    """The content of an invitation or credential file: all that a client needs to connect."""

    name: str
    role: Role
    token: str
    cluster_id: str
    # The replicas' base URLs.
    urls: tuple[str, ...]
    authority_pem: str
    format_version: int = CREDENTIAL_FORMAT_VERSION
    # As of the token's issue. See `create_client_context`.
    generation: int = 0
    removed_replicas: tuple[str, ...] = ()


def read_credential(path: Path) -> Credential:
    try:
        credential = msgspec.json.decode(read_input(path), type=Credential)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read credential file {path}: {error}") from error
    check_format_version(str(path), credential.format_version, CREDENTIAL_FORMAT_VERSION)
    return credential


def write_credential(path: Path, credential: Credential) -> None:
    write_atomically(path, msgspec.json.format(msgspec.json.encode(credential)), mode=0o600)


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    response_timeout: float
    content: bytes | None = None
    content_type: str = "application/json"
    params: Mapping[str, str | int | float | bool | list[str]] | None = None
    idempotency_key: str = field(default_factory=lambda: secrets.token_hex(16))
    # The value of POSITION_HEADER. Empty for none.
    position: str = ""
    # The ETag of a response that the caller has.
    entity_tag: str = ""
    # Shared by all its attempts.
    transfer: Transfer = field(default_factory=Transfer)
    attempt: Attempt = field(default_factory=Attempt)


@dataclass(frozen=True, eq=False)
class Route:
    """One choice of a replica. Routes are compared by identity: choosing a URL again is a new route."""

    url: str


class Connection:
    """Thread-safe. Every request must be idempotent, because it is repeated after a timeout.

    Outbound proxies follow HTTPS_PROXY and NO_PROXY. An error body is JSON: {"detail": message}.
    """

    def __init__(
        self,
        credential: Credential,
        retry_timeout: float = 30.0,
        max_response_size: float = math.inf,
        witness: Witness | None = None,
        study_name: str | None = None,
    ) -> None:
        """Without `witness`, the log position is kept only for the life of this connection."""
        self.study_name = get_selected_study() if study_name is None else study_name
        self.credential = credential
        self.witness = witness or Witness()
        self._max_response_size = max_response_size
        self._has_size_limit = math.isfinite(max_response_size)
        self._retry_timeout = retry_timeout
        self._route = Route(credential.urls[0])
        # Notified when the route changes.
        self._condition = threading.Condition()
        # By base URL: when an attempt got no response, unless a later one did. Guarded by `_condition`.
        self._failure_times: dict[str, float] = {}
        # By base URL: when bytes of any response last arrived.
        self._receive_times: dict[str, float] = {}
        context = create_client_context(
            credential.authority_pem, credential.generation, credential.removed_replicas
        )
        self._channels = ChannelPool(credential.urls[0], context, credential.token)

    @property
    def route(self) -> Route:
        return self._route

    @property
    def url(self) -> str:
        """The replica that the next request goes to. It changes only after a failed attempt."""
        return self._route.url

    def close(self) -> None:
        self._channels.close()

    def send_request(
        self,
        method: str,
        path: str,
        *,
        content: bytes | None = None,
        content_type: str = "application/json",
        params: Mapping[str, str | int | float | bool | list[str]] | None = None,
        response_timeout: float = 10.0,
        should_retry: bool = True,
        entity_tag: str = "",
        transfer: Transfer | None = None,
    ) -> httpx.Response:
        """Return a 2xx response, a 409 (a lost compare-and-swap), or a 304 for `entity_tag`, or raise.

        A response from a replica without a quorum is returned only after the others have been tried.
        Without `should_retry`, the request is repeated only once, at the leader that a follower names.
        With a `transfer`, the retry timeout starts at the first failure since the last progress.
        """
        started_at = time.monotonic()
        deadline = math.inf if transfer else started_at + self._retry_timeout
        transfer = transfer or Transfer()
        request = Request(
            method,
            path,
            response_timeout,
            content,
            content_type,
            params,
            entity_tag=entity_tag,
            transfer=transfer,
        )
        attempt_count = resend_count = 0
        failed_urls: set[str] = set()
        stale_response, last_refusal = None, ""
        # By base URL of an overloaded replica: when it may be asked again.
        retry_times: dict[str, float] = {}
        while True:
            route, leader_url = self._route if attempt_count else self._choose_route(), ""
            if route.url in retry_times:
                time.sleep(max(0.0, retry_times.pop(route.url) - time.monotonic()))
            # A report presents no position, so it is never answered with a demand for another.
            position = "" if path == REPORT_PATH else self.witness.read_position()
            byte_count, attempt = transfer.max_byte_count, transfer.start_attempt(route)
            try:
                response = self._send_attempt(route, replace(request, position=position, attempt=attempt))
            # A malformed host name or port of a proxy shows only when it is resolved.
            except (httpx.TransportError, httpx.DecodingError, UnicodeError, OverflowError) as error:
                if attempt.is_restarted or transfer.max_byte_count > byte_count:
                    deadline = math.inf
                if attempt.is_restarted:
                    continue
                with self._condition:
                    self._failure_times[route.url] = time.monotonic()
                cause = f"{type(error).__name__}: {error}"
                if variables := describe_proxy_variables():
                    cause += f" (with the proxy settings{variables})"
                cause += last_refusal
            else:
                with self._condition:
                    self._failure_times.pop(route.url, None)
                # The receipt comes first, since the cluster does not repeat it to the holder of the position.
                self.witness.record_receipt(response.headers.get(SEARCHES_HEADER, ""))
                self.witness.record_position(response.headers.get(POSITION_HEADER, ""))
                if needs_report := bool(position) and response.status_code == REPORT_REQUIRED_STATUS:
                    self._report_position(position, should_retry)
                elif response.status_code < 400 and STALE_HEADER in response.headers:
                    stale_response = response
                elif response.status_code < 500:
                    return _check_status(response)
                if retry_delay := _get_retry_delay(response):
                    # The refused clients must not all return at the same time.
                    retry_times[route.url] = time.monotonic() + retry_delay * random.uniform(1.0, 1.5)
                    # A download waits for others to end as long as it would wait for its response.
                    if transfer.output and time.monotonic() < started_at + response_timeout:
                        deadline = time.monotonic() + max(self._retry_timeout, 2 * retry_delay)
                elif (needs_report or RETRY_HEADER in response.headers) and resend_count < _MAX_RESEND_COUNT:
                    resend_count += 1
                    continue
                cause, leader_url = _get_detail(response), response.headers.get(LEADER_HEADER, "")
                # A replica that is down must not hide why another one refuses the request.
                last_refusal = f"; before that, {route.url} responded: {cause}"
            attempt_count += 1
            if math.isinf(deadline):
                deadline = time.monotonic() + self._retry_timeout
            round_count, attempt_index = divmod(attempt_count, len(self.credential.urls))
            failure = UnavailableError(f"no replica served {method} {path}; last tried {route.url}: {cause}")
            if stale_response is not None and round_count:
                return stale_response
            if should_retry and round_count and time.monotonic() >= deadline:
                raise failure
            failed_urls.add(route.url)
            if failed_urls.issuperset(self.credential.urls):
                failed_urls = {route.url}
            # TLS admits only the cluster's replicas, so a hint cannot lead to any other server.
            is_followed = leader_url.startswith("https://") and leader_url not in failed_urls
            next_url = leader_url if is_followed else self._get_next_url(route.url, failed_urls)
            self._advance_route(
                route, next_url, 0 if attempt_index else min(_MAX_BACKOFF, 0.05 * round_count)
            )
            if not should_retry and not (is_followed and attempt_count == 1):
                raise failure

    def _choose_route(self) -> Route:
        """Return the route of a request's first attempt."""
        return self._route

    def _report_position(self, position: str, should_retry: bool) -> None:
        content = msgspec.json.encode(self.witness.build_report(position))
        response = self.send_request(
            "POST", REPORT_PATH, content=content, response_timeout=_REPORT_TIMEOUT, should_retry=should_retry
        )
        try:
            outcome = msgspec.json.decode(response.content, type=WitnessReportOutcome)
        except msgspec.DecodeError as error:
            raise InputError(f"malformed response to POST {REPORT_PATH}: {error}") from error
        if outcome.is_position_obsolete:
            self.witness.discard_position(position)

    def switch_replica(self) -> None:
        """Send the next request to the next replica."""
        route = self._route
        self._advance_route(route, self._get_next_url(route.url), 0)

    def _advance_route(self, failed_route: Route, next_url: str, backoff: float) -> None:
        """Keep a route that another thread chose after the failed attempt began, since it is newer."""
        with self._condition:
            if self._route is failed_route:
                route = self._route = Route(next_url)
                self._condition.notify_all()
                self._condition.wait_for(lambda: self._route is not route, backoff)

    def _send_attempt(self, route: Route, request: Request) -> httpx.Response:
        headers = {"Content-Type": request.content_type}
        if self.study_name:
            headers[STUDY_HEADER] = self.study_name
        if request.entity_tag:
            headers["If-None-Match"] = request.entity_tag
        if request.transfer.output:
            headers |= request.transfer.build_range_headers()
        else:
            headers["Accept-Encoding"] = "gzip"
        if request.position:
            headers[POSITION_HEADER] = request.position
        if request.method != "GET" and self.credential.role != "site":
            headers[IDEMPOTENCY_HEADER] = request.idempotency_key
        if self.credential.role == "site" and (urls := self._list_unreachable_urls()):
            headers[UNREACHABLE_HEADER] = " ".join(map(quote, urls))
        with (
            self._channels.hold_channel(route.url, self._keeps_spare_channel(request)) as channel,
            channel.stream_response(
                request.attempt,
                request.method,
                request.path,
                content=request.content,
                params=request.params,
                headers=headers,
                timeout=httpx.Timeout(request.response_timeout, connect=self._get_connect_timeout(request)),
            ) as stream,
        ):
            return self._read_response(route, request, stream)

    def _keeps_spare_channel(self, request: Request) -> bool:
        return False

    def _get_connect_timeout(self, request: Request) -> float:
        return _CONNECT_TIMEOUT

    def _list_unreachable_urls(self) -> list[str]:
        with self._condition:
            cutoff = time.monotonic() - _UNREACHABLE_DURATION
            self._failure_times = {url: at for url, at in self._failure_times.items() if at > cutoff}
            return list(self._failure_times)

    def _read_response(self, route: Route, request: Request, stream: httpx.Response) -> httpx.Response:
        """With a size limit httpx must not decompress, since a small body could expand without bound."""
        chunks, attempt, transfer = [], request.attempt, request.transfer
        if is_download := bool(transfer.output) and stream.is_success:
            transfer.start_body(attempt, stream)
        self._receive_times[route.url] = time.monotonic()
        for chunk in stream.iter_raw() if self._has_size_limit else stream.iter_bytes():
            if stream.num_bytes_downloaded > self._max_response_size:
                raise httpx.ReadError(f"the response is larger than {self._max_response_size} bytes")
            attempt.received_at = self._receive_times[route.url] = time.monotonic()
            if is_download:
                transfer.write_chunk(attempt, chunk)
            else:
                chunks.append(chunk)
        content = b"".join(chunks)
        if stream.headers.pop("Content-Encoding", None) == "gzip" and self._has_size_limit:
            content = _decompress_body(content, int(self._max_response_size))
        return httpx.Response(stream.status_code, headers=stream.headers, content=content)

    def _get_next_url(self, url: str, failed_urls: Collection[str] = ()) -> str:
        urls = self.credential.urls
        start = urls.index(url) + 1 if url in urls else 0
        candidates = (*urls[start:], *urls[:start])
        return next((candidate for candidate in candidates if candidate not in failed_urls), candidates[0])


def open_connection(credential_path: Path) -> Connection:
    """Return a connection whose witness outlasts the process."""
    credential = read_credential(credential_path)
    return Connection(credential, witness=open_witness(credential_path, credential.cluster_id))


def _decompress_body(body: bytes, max_size: int) -> bytes:
    decompressor = zlib.decompressobj(_GZIP_WINDOW_BITS)
    try:
        content = decompressor.decompress(body, max_size + 1)
    except zlib.error as error:
        raise httpx.DecodingError(str(error)) from error
    if len(content) > max_size:
        raise httpx.ReadError(f"the response is larger than {max_size} bytes")
    if not decompressor.eof:
        raise httpx.DecodingError("the compressed response is truncated")
    return content


def _get_detail(response: httpx.Response) -> str:
    try:
        return str(response.json()["detail"])
    except (ValueError, KeyError, TypeError):
        return f"HTTP status {response.status_code}"


def _get_retry_delay(response: httpx.Response) -> int:
    text = response.headers.get(RETRY_HEADER, "")
    return min(int(text), _MAX_RETRY_DELAY) if text.isdecimal() and len(text) < 10 else 0


def _check_status(response: httpx.Response) -> httpx.Response:
    if response.is_success or response.status_code in (_NOT_MODIFIED_STATUS, 409):
        return response
    if response.status_code in (401, 403):
        raise AuthorizationError(_get_detail(response))
    if response.status_code == 404:
        raise NotFoundError(_get_detail(response))
    raise InputError(_get_detail(response))
