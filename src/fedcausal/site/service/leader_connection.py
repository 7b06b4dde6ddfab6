"""A connection that leaves a paused or unreachable leader as soon as another replica knows its successor."""

import threading
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import replace
from functools import partial

import httpx

from fedcausal.api import site_messages as messages
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.study_names import DEFAULT_STUDY
from fedcausal.transport.background import run_in_background
from fedcausal.transport.connection import Connection, Credential, Request, Route
from fedcausal.transport.witness import Witness

_WATCH_TIMEOUT = messages.LEADER_WATCH_DURATION + 5.0
_WATCH_RETRY_DELAY = 1.0
# Bounds the request rate to a replica whose reported leader changes continuously.
_MIN_WATCH_INTERVAL = 0.01
# Abandoned attempts included. Each has a thread, a socket and a part of a response.
_MAX_ATTEMPT_COUNT = 16
_HEARTBEAT_TIMEOUT = 10.0
_MAX_CONNECT_TIMEOUT = 8.0
# RuntimeError is raised once the connection is closed.
_ATTEMPT_ERRORS = (
    httpx.RequestError,
    httpx.InvalidURL,
    RuntimeError,
    InputError,
    UnicodeError,
    OverflowError,
)


def _extend_timeout(request: Request) -> Request:
    """Double the timeout after each one that expired.

    A retry costs a slow leader a TLS handshake. At a constant rate, the retries of 500 sites keep it slow.
    A site then returns later from an outage, and its grace period is longer. Only large networks do this.
    """
    factor, timeout = 2 ** min(request.transfer.abandoned_count, 8), request.response_timeout
    extended_timeout = min(factor * timeout, messages.MAX_EXTENDED_TIMEOUT)
    return replace(request, response_timeout=max(extended_timeout, timeout))


class LeaderConnection(Connection):
    """Keeps a long poll on each replica that is not in use. It returns when that replica's leader changes.

    A timeout cannot tell a paused leader from a slow one, but an election can. The long poll also keeps
    a TLS connection open to each possible successor.
    """

    def __init__(
        self,
        credential: Credential,
        retry_timeout: float,
        max_response_size: float,
        witness: Witness | None = None,
        study_name: str = DEFAULT_STUDY,
    ) -> None:
        super().__init__(credential, retry_timeout, max_response_size, witness, study_name)
        # Whether the leader has so many sites that it asks for longer polls.
        self.is_network_large = False
        self._announced_route: Route | None = None
        self._is_watching = True
        self._direct_heartbeat: Future[None] | None = None
        # By base URL, since the last response to a heartbeat.
        self._heartbeat_timeout_counts: dict[str, int] = {}
        self._attempt_slots = threading.Semaphore(_MAX_ATTEMPT_COUNT)
        for url in credential.urls:
            threading.Thread(target=self._watch_replica, args=(url,), daemon=True).start()

    def stop_watching(self) -> None:
        with self._condition:
            self._is_watching = False
            self._condition.notify_all()

    def close(self) -> None:
        self.stop_watching()
        super().close()

    def send_heartbeat(self, content: bytes) -> None:
        """A failure changes no route, because a download may fill the link. Polls find a new leader.

        After a timeout the route can lead through a follower, whose delay the leader would count as silence.
        So the leader gets a heartbeat too, and its response ends the forwarding.
        """
        route, leader_route = self._route, self._announced_route
        is_waiting = self._direct_heartbeat is not None and not self._direct_heartbeat.done()
        if leader_route and leader_route.url != route.url and not is_waiting:
            self._direct_heartbeat = run_in_background(partial(self._send_heartbeat, leader_route, content))
        self._send_heartbeat(route, content)

    def _send_heartbeat(self, route: Route, content: bytes) -> None:
        request = Request("POST", messages.WORK_PATH, _HEARTBEAT_TIMEOUT, content, messages.CONTENT_TYPE)
        request.transfer.abandoned_count = self._heartbeat_timeout_counts.pop(route.url, 0)
        try:
            if self._send_attempt(route, request).is_success:
                with self._condition:
                    self._failure_times.pop(route.url, None)
        except _ATTEMPT_ERRORS:
            self._heartbeat_timeout_counts[route.url] = request.transfer.abandoned_count

    def _keeps_spare_channel(self, request: Request) -> bool:
        """All sites send a charge beside their poll at the start of a round, which must need no handshake."""
        return request.path == messages.WORK_PATH

    def _get_connect_timeout(self, request: Request) -> float:
        """A handshake waits for a busy leader as a request does, and its retry would only add load."""
        timeout = request.response_timeout
        is_extended = self.is_network_large and request.transfer.abandoned_count
        return timeout if is_extended else min(timeout, _MAX_CONNECT_TIMEOUT)

    def _send_attempt(self, route: Route, request: Request) -> httpx.Response:
        """An abandoned attempt is closed. One that is still connecting ends in its own thread."""
        if not self._attempt_slots.acquire(blocking=False):
            raise httpx.PoolTimeout(f"{_MAX_ATTEMPT_COUNT} earlier requests have not ended")
        outcome: Future[httpx.Response] = Future()
        send_attempt = super()._send_attempt

        def run_attempt() -> None:
            try:
                attempt_request = _extend_timeout(request) if self.is_network_large else request
                outcome.set_result(send_attempt(route, attempt_request))
            except BaseException as error:
                request.transfer.abandoned_count += isinstance(error, httpx.TimeoutException)
                outcome.set_exception(error)
            self._attempt_slots.release()
            with self._condition:
                self._condition.notify_all()

        def is_superseded() -> bool:
            announced = self._announced_route
            return announced is not None and announced is not earlier_route and announced.url != route.url

        with self._condition:
            earlier_route = self._announced_route if self._route is route else None
            threading.Thread(target=run_attempt, daemon=True).start()
            self._condition.wait_for(lambda: outcome.done() or is_superseded())
        if not outcome.done():
            request.attempt.abort()
            raise httpx.ReadError("another replica was elected leader")
        return outcome.result()

    def _watch_replica(self, url: str) -> None:
        known_url = ""
        while self._wait_until_unused(url):
            reported_url = self._poll_leader_url(url, known_url)
            with self._condition:
                if reported_url is not None and reported_url != known_url:
                    known_url = reported_url
                    # TLS admits only the cluster's replicas, so a report cannot lead to any other server.
                    if known_url.startswith("https://"):
                        self._route = self._announced_route = Route(known_url)
                        self._condition.notify_all()
                delay = _WATCH_RETRY_DELAY if reported_url is None else _MIN_WATCH_INTERVAL
                self._condition.wait_for(lambda: not self._is_watching, delay)

    def _wait_until_unused(self, url: str) -> bool:
        """Return False once watching has stopped."""
        with self._condition:
            self._condition.wait_for(lambda: not self._is_watching or self._route.url != url)
            return self._is_watching

    def _poll_leader_url(self, url: str, known_url: str) -> str | None:
        """Return None after a failure."""
        request = Request("GET", messages.LEADER_PATH, _WATCH_TIMEOUT, params={"known_url": known_url})
        with suppress(*_ATTEMPT_ERRORS):
            response = super()._send_attempt(Route(url), request)
            if response.status_code == 200:
                return messages.decode_message(response.content, messages.LeaderReport).url
        return None
