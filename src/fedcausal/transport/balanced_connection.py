"""A user's connection. Users spread over the replicas, and leave a paused one within about a second."""

import math
import random
import time
from collections.abc import Sequence
from concurrent import futures
from contextlib import suppress
from functools import partial
from typing import Any

import httpx
from msgspec.structs import replace

from fedcausal.transport.background import run_in_background
from fedcausal.transport.connection import Connection, Credential, Request, Route
from fedcausal.transport.witness import Witness

# Every user may read it. Without a log position it needs no quorum, and never waits behind analysts' reads.
_PROBE_PATH = "/v1/cluster"
_PROBE_TIMEOUT = 5.0
# Seconds without a byte of the response before the first probe. The interval then doubles.
_FIRST_PROBE_DELAY = 0.4
_MAX_PROBE_INTERVAL = 1.6
# A replica is left if its probe has no response after this many seconds, and after this many more since
# another replica responded to a later probe. A slow link delays both probes, and so ends no request.
_PROBE_HEAD_START = 0.3
_PROBE_GRACE_PERIOD = 0.2
# The grace period grows fourfold with each replica that a request leaves, so that it settles on one when all
# links are full. The maximum is below the timeout of a probe's handshake.
_MAX_PROBE_GRACE_PERIOD = 2.0
# Seconds between the attempts to return to the first replica, so that a restarted one gets its users back.
_RETURN_INTERVAL = 30.0


def shuffle_urls(urls: Sequence[str]) -> tuple[str, ...]:
    """The order is independent of `random.seed`, which all the processes of a program may share."""
    return tuple(random.SystemRandom().sample(urls, len(urls)))


class BalancedConnection(Connection):
    """An attempt is kept while it receives bytes, and closed when it is abandoned."""

    def __init__(
        self, credential: Credential, retry_timeout: float, witness: Witness | None, study_name: str
    ) -> None:
        credential = replace(credential, urls=shuffle_urls(credential.urls))
        super().__init__(credential, retry_timeout, math.inf, witness, study_name)
        self._return_time = math.inf
        # Whether the first replica can serve again.
        self._return_probe: futures.Future[bool] | None = None

    def _choose_route(self) -> Route:
        with self._condition:
            first_url, now = self.credential.urls[0], time.monotonic()
            if self._route.url == first_url:
                self._return_time, self._return_probe = math.inf, None
            elif self._return_probe and self._return_probe.done():
                # An older probe says nothing about the replica's present state.
                if self._return_probe.result() and now < self._return_time:
                    self._route = Route(first_url)
                self._return_probe = None
            elif now >= self._return_time:
                self._return_time = now + _RETURN_INTERVAL
                self._return_probe = run_in_background(partial(self._has_quorum, first_url))
            self._return_time = min(self._return_time, now + _RETURN_INTERVAL)
            return self._route

    def _send_attempt(self, route: Route, request: Request) -> httpx.Response:
        if len(self.credential.urls) == 1:
            return super()._send_attempt(route, request)
        attempt = run_in_background(partial(super()._send_attempt, route, request))
        interval = _FIRST_PROBE_DELAY
        while not futures.wait([attempt], interval).done:
            if (silent_seconds := request.attempt.silent_seconds) < _FIRST_PROBE_DELAY:
                interval = _FIRST_PROBE_DELAY - silent_seconds
                continue
            interval = min(2 * max(interval, _FIRST_PROBE_DELAY), _MAX_PROBE_INTERVAL)
            # A full link has longer gaps, and so can cost a request one repetition.
            if request.transfer.abandoned_count and request.attempt.is_receiving:
                continue
            probed_at, factor = time.monotonic(), 4 ** min(request.transfer.abandoned_count, 4)
            grace_period = min(factor * _PROBE_GRACE_PERIOD, _MAX_PROBE_GRACE_PERIOD)
            # A download delays the probe of its replica, but also shows that the replica is running.
            if (
                self._is_silent(route.url, attempt, grace_period)
                and self._receive_times.get(route.url, -math.inf) < probed_at
            ):
                request.transfer.abandoned_count += 1
                request.attempt.abort()
                raise httpx.ReadTimeout("it does not respond to a probe, while another replica does")
        return attempt.result()

    def _is_silent(self, url: str, attempt: futures.Future[httpx.Response], grace_period: float) -> bool:
        """Return False as soon as the attempt or the probe of `url` ends."""
        signals: set[futures.Future[Any]] = {attempt, run_in_background(partial(self._send_probe, url))}
        if futures.wait(signals, _PROBE_HEAD_START, futures.FIRST_COMPLETED).done:
            return False
        other_urls = set(self.credential.urls) - {url}
        references = {run_in_background(partial(self._send_probe, other_url)) for other_url in other_urls}
        while references:
            done = futures.wait(signals | references, return_when=futures.FIRST_COMPLETED).done
            if done & signals:
                return False
            if any(probe.result() for probe in done):
                return not futures.wait(signals, grace_period, futures.FIRST_COMPLETED).done
            references -= done
        return False

    def _send_probe(self, url: str, path: str = _PROBE_PATH) -> httpx.Response | None:
        # RuntimeError is raised once the connection is closed.
        with suppress(httpx.RequestError, RuntimeError, UnicodeError, OverflowError):
            return super()._send_attempt(Route(url), Request("GET", path, _PROBE_TIMEOUT))
        return None

    def _has_quorum(self, url: str) -> bool:
        with suppress(ValueError, KeyError, TypeError):
            if response := self._send_probe(url, "/health"):
                health = response.json()
                return bool(health["has_quorum"] and health["replica_id"] not in health["slow_replicas"])
        return False
