"""Finds the peers that take part in replication but serve no client, so that such a leader is replaced.

A peer is named only while another peer responds. So neither a firewall that closes every API port to
the replicas, nor a fault of this replica, names any. Nor is a peer named while it serves many clients, if
the probes complete their TLS handshakes or wait in its backlog: its successor would get the same load, and a
new connection from every site.
"""

import asyncio
import math
import ssl
import time
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial

import httpx

from fedcausal.api import endpoints as api
from fedcausal.coordinator.node import Node
from fedcausal.replication.keepalive import (
    MAX_STALL_SECONDS,
    SUCCESSOR_PERIOD_SECONDS,
    SUCCESSOR_STALL_SECONDS,
)

_PROBE_INTERVAL = 0.5
_LOCAL_PROBE_INTERVAL = 1.0
_CHECK_INTERVAL = 0.1
# Slow probes start a second apart, so the first of these has timed out.
_BLOCKED_PROBE_COUNT = 4
# Without a token, the response is a 401 that needs no quorum.
_PROBE_REQUEST = f"GET {api.GET_LINK_PROBE.path} HTTP/1.1\r\nHost: replica\r\n\r\n".encode()
_SERVER_ERROR_PREFIX = b"HTTP/1.1 5"
_PROBE_ERRORS = (OSError, ValueError, asyncio.IncompleteReadError, httpx.InvalidURL)


class ProbeHistory:
    """Times are by the monotonic clock."""

    def __init__(self) -> None:
        # By peer, the start of the first probe since its last timely response.
        self._unanswered_times: dict[str, float] = {}
        # By peer, the start of the last probe that got a timely response.
        self._answered_times: dict[str, float] = {}
        # By peer, the number of probes that began since one completed a TLS handshake.
        self._unconnected_counts: Counter[str] = Counter()
        self._unresponsive_ids: set[str] = set()
        self._slow_leader: tuple[str | None, float] = (None, -math.inf)

    def record_request(self, peer_id: str, now: float) -> None:
        self._unanswered_times.setdefault(peer_id, now)
        self._unconnected_counts[peer_id] += 1

    def record_connection(self, peer_id: str) -> None:
        del self._unconnected_counts[peer_id]

    def is_port_blocked(self, peer_id: str) -> bool:
        """Unless the peer is backlogged, the probes do not reach it. On a full link some handshakes end."""
        return self._unconnected_counts[peer_id] >= _BLOCKED_PROBE_COUNT

    def record_response(self, peer_id: str, start_time: float, now: float) -> None:
        if now - start_time < MAX_STALL_SECONDS:
            self.forget_peer(peer_id)
            self._answered_times[peer_id] = start_time

    def is_waiting(self, now: float) -> bool:
        return any(now - start_time > _PROBE_INTERVAL for start_time in self._unanswered_times.values())

    def forget_peer(self, peer_id: str) -> None:
        self._unanswered_times.pop(peer_id, None)
        self._unresponsive_ids.discard(peer_id)
        del self._unconnected_counts[peer_id]

    def list_unresponsive_peers(self, leader_id: str | None, now: float) -> Collection[str]:
        for peer_id, start_time in self._unanswered_times.items():
            slow_id, slow_time = self._slow_leader
            # The successor of a slow leader may have to do the same work.
            is_successor = peer_id != slow_id and now - slow_time < SUCCESSOR_PERIOD_SECONDS
            timeout = SUCCESSOR_STALL_SECONDS if is_successor else MAX_STALL_SECONDS
            # A probe that began well after this one has ended, so this replica's own loop has run.
            has_reference = max(self._answered_times.values(), default=-math.inf) > start_time + timeout / 2
            if has_reference and now - start_time >= timeout:
                self._unresponsive_ids.add(peer_id)
                if peer_id == leader_id:
                    self._slow_leader = (peer_id, now)
        return self._unresponsive_ids


async def monitor_peer_apis(node: Node) -> None:
    log, history = node.store.log, ProbeHistory()
    context = _create_probe_context(node)
    probes: dict[str, asyncio.Task[None]] = {}

    async def send_probe(peer_id: str, url: str) -> None:
        history.record_request(peer_id, start_time := time.monotonic())
        with suppress(*_PROBE_ERRORS):
            await _send_probe(httpx.URL(url), context, partial(history.record_connection, peer_id))
            history.record_response(peer_id, start_time, time.monotonic())

    async def probe_peer(peer_id: str, url: str) -> None:
        """Slow probes overlap, because a peer counts as busy only while it accepts new connections."""
        async with asyncio.TaskGroup() as group:
            has_ended = False
            while not has_ended:
                probe = group.create_task(send_probe(peer_id, url))
                await asyncio.sleep(_PROBE_INTERVAL)
                has_ended = bool((await asyncio.wait([probe], timeout=_PROBE_INTERVAL))[0])

    try:
        while True:
            await asyncio.sleep(_CHECK_INTERVAL)
            status, urls = log.get_status(), node.store.state.replica_urls
            peer_ids = (status.members.keys() & urls.keys()) - {
                status.replica_id,
                *status.unreachable_members,
            }
            for peer_id in probes.keys() - peer_ids:
                probes.pop(peer_id).cancel()
                history.forget_peer(peer_id)
            busy_ids = {
                key
                for key in peer_ids
                if log.is_api_busy(key) and (log.is_api_backlogged(key) or not history.is_port_blocked(key))
            }
            now = time.monotonic()
            for peer_id in peer_ids:
                # A probe costs both event loops a handshake. A busy follower matters only as a reference.
                is_needed = peer_id not in busy_ids or peer_id == status.leader_id or history.is_waiting(now)
                if is_needed and (peer_id not in probes or probes[peer_id].done()):
                    probes[peer_id] = asyncio.create_task(probe_peer(peer_id, urls[peer_id]))
            log.report_api_load(node.api_load.is_busy(now), node.api_load.is_backlogged(now))
            unresponsive_ids = history.list_unresponsive_peers(status.leader_id, now)
            log.report_unresponsive_peers(set(unresponsive_ids) - busy_ids)
    finally:
        for probe in probes.values():
            probe.cancel()


async def monitor_own_listener(node: Node, host: str, port: int) -> None:
    """Measure how long an active replica makes a new connection wait. `host` is its bind address."""
    context, load = _create_probe_context(node), node.api_load
    url = httpx.URL(scheme="https", host=host, port=port)
    while True:
        await asyncio.sleep(_LOCAL_PROBE_INTERVAL)
        if load.is_active(now := time.monotonic()):
            load.record_local_probe_start(now)
            try:
                with suppress(*_PROBE_ERRORS):
                    await _send_probe(url, context, lambda: None)
            finally:
                load.record_local_probe_end(time.monotonic())


def _create_probe_context(node: Node) -> ssl.SSLContext:
    context = node.certificates.create_peer_context(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    return context


async def _send_probe(url: httpx.URL, context: ssl.SSLContext, record_connection: Callable[[], None]) -> None:
    """Use a new connection, as a new client would."""
    async with asyncio.timeout(MAX_STALL_SECONDS):
        reader, writer = await asyncio.open_connection(url.host, url.port or 443)
        try:
            await writer.start_tls(context, server_hostname=url.host)
            record_connection()
            writer.write(_PROBE_REQUEST)
            if await reader.readexactly(len(_SERVER_ERROR_PREFIX)) == _SERVER_ERROR_PREFIX:
                raise ConnectionError("the peer responded with a server error")
        finally:
            writer.transport.abort()
