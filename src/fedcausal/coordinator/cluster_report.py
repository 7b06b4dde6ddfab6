"""What `cluster status` shows: the replicas' own reports, and the throughput of each one's link.

Replicas notice a slow link only when their traffic fills it, so the link is also timed from this machine.
All replicas are asked at once, so that a slow one holds up no other.
"""

import statistics
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future, as_completed, wait
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

import httpx
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.protocol.errors import AuthorizationError, NotFoundError, UnavailableError
from fedcausal.transport.connection import Connection, Credential
from fedcausal.transport.witness import Witness

# Takes `SLOW_PROBE_SECONDS` at 2 Mbit/s.
PROBE_BYTES = 250_000
SLOW_PROBE_SECONDS = 1.0
# Relative to the other replicas, so that a slow link of this machine names none.
_SLOW_PROBE_RATIO = 4
INSPECTION_TIMEOUT = 5.0

_Result = TypeVar("_Result")


@dataclass(frozen=True)
class ClusterReport:
    # The leader's view, which is the most complete, or else that of any replica.
    status: api.ClusterStatus
    worker_faults: list[str]
    # Lists the fastest replica first.
    credential: Credential

    def list_sites(self) -> list[api.SiteStatus]:
        """Return an empty list unless a leader answered whose state is current."""
        if self.status.role != "leader" or self.status.lost_writes:
            return []
        with closing(Connection(self.credential)) as connection:
            return api.LIST_SITES.call(connection)


@dataclass
class _Inspection:
    """Filled in step by step, so that a timeout keeps the earlier results."""

    url: str
    status: api.ClusterStatus | None = None
    # None if the replica's release has no probe, or the replica did not answer.
    probe_seconds: float | None = INSPECTION_TIMEOUT

    def run_requests(self, credential: Credential) -> None:
        with closing(connect_to_replica(credential, self.url)) as connection:
            try:
                self.status = api.GET_CLUSTER.call(connection, timeout=INSPECTION_TIMEOUT)
                # The first download opens TCP's window, and uses up the burst that a rate limit allows.
                _time_probe(connection)
                seconds = _time_probe(connection)
                if seconds <= SLOW_PROBE_SECONDS:
                    self.probe_seconds = seconds
                # A pause of either process would make this replica look slow, or hide another that is.
                if seconds > SLOW_PROBE_SECONDS / _SLOW_PROBE_RATIO:
                    self.probe_seconds = min(seconds, _time_probe(connection))
            except (NotFoundError, AuthorizationError):
                self.probe_seconds = None
            except UnavailableError:
                # A download that fails after the status has arrived counts as slow.
                self.probe_seconds = INSPECTION_TIMEOUT if self.status else None


def inspect_cluster(credential: Credential, witness: Witness | None = None) -> ClusterReport:
    first_status = fetch_cluster_status(credential, witness)
    inspections = {
        member.replica_id: _Inspection(member.url)
        for member in first_status.members
        if member.is_reachable and member.url
    }
    tasks = [_start_thread(partial(item.run_requests, credential)) for item in inspections.values()]
    for task in wait(tasks, INSPECTION_TIMEOUT).done:
        task.result()
    statuses = {first_status.replica_id: first_status}
    statuses |= {name: item.status for name, item in inspections.items() if item.status}
    status = next((item for item in statuses.values() if item.role == "leader"), first_status)
    seconds = {name: item.probe_seconds for name, item in inspections.items() if item.probe_seconds}
    fastest_urls = [inspections[name].url for name in sorted(seconds, key=seconds.__getitem__)]
    return ClusterReport(
        _add_link_faults(status, list_slow_replicas(seconds), sorted(inspections.keys() - statuses.keys())),
        [f"{name}: {fault}" for name, item in sorted(statuses.items()) for fault in item.worker_faults],
        replace(credential, urls=tuple(dict.fromkeys([*fastest_urls, *credential.urls]))),
    )


def fetch_health_reports(credential: Credential, urls: Iterable[str]) -> dict[str, api.Health]:
    """Return the report of each URL at which a replica of the credential's cluster answers."""

    def get_health(url: str) -> api.Health | None:
        with (
            closing(connect_to_replica(credential, url)) as connection,
            suppress(UnavailableError, httpx.InvalidURL),
        ):
            return api.GET_HEALTH.call(connection, timeout=INSPECTION_TIMEOUT)
        return None

    tasks = {url: _start_thread(partial(get_health, url)) for url in urls}
    return {url: health for url, task in tasks.items() if (health := task.result())}


def list_slow_replicas(probe_seconds: Mapping[str, float]) -> list[str]:
    def is_slow(name: str) -> bool:
        others = [seconds for other, seconds in probe_seconds.items() if other != name]
        return bool(others) and probe_seconds[name] > max(
            SLOW_PROBE_SECONDS, _SLOW_PROBE_RATIO * statistics.median(others)
        )

    return sorted(filter(is_slow, probe_seconds))


def _add_link_faults(
    status: api.ClusterStatus, slow_ids: Sequence[str], silent_ids: Sequence[str]
) -> api.ClusterStatus:
    """`silent_ids` are the members that their peers reach, but this machine does not."""
    limit = f"{PROBE_BYTES / 1000:g} kB take over {SLOW_PROBE_SECONDS:g} s"
    details = [f"the link from {name} to this machine is slow ({limit})" for name in slow_ids]
    details += [f"{name} is unreachable from this machine" for name in silent_ids]
    return replace(
        status,
        is_degraded=status.is_degraded or bool(details),
        detail="; ".join(filter(None, [status.detail, *details])),
        slow_replicas=tuple(sorted({*status.slow_replicas, *slow_ids})),
    )


def fetch_cluster_status(credential: Credential, witness: Witness | None) -> api.ClusterStatus:
    """Prefer a replica that knows a leader, since one that is cut off takes all others to be unreachable."""

    def get_status(url: str) -> api.ClusterStatus:
        with closing(connect_to_replica(credential, url, witness)) as connection:
            return api.GET_CLUSTER.call(connection, timeout=INSPECTION_TIMEOUT)

    tasks, statuses = [_start_thread(partial(get_status, url)) for url in credential.urls], []
    for task in as_completed(tasks):
        with suppress(UnavailableError):
            statuses.append(task.result())
            if statuses[-1].leader_id:
                return statuses[-1]
    return statuses[0] if statuses else tasks[0].result()


def connect_to_replica(credential: Credential, url: str, witness: Witness | None = None) -> Connection:
    return Connection(replace(credential, urls=(url,)), retry_timeout=0, witness=witness)


def _time_probe(connection: Connection) -> float:
    start_time = time.monotonic()
    api.GET_LINK_PROBE.call(connection, timeout=INSPECTION_TIMEOUT)
    return time.monotonic() - start_time


def _start_thread(function: Callable[[], _Result]) -> Future[_Result]:
    """Unlike an executor's thread, this one does not keep the process from exiting."""
    result: Future[_Result] = Future()

    def run_function() -> None:
        try:
            result.set_result(function())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return result
