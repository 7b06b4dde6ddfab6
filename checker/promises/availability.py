"""P5: a search finishes after the faults, and the last graph stays readable."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from checker.history import Exchange, Fault
from checker.observations import CLOCK_TOLERANCE, Observations
from checker.probes import is_reported_healthy
from checker.promises.cluster import list_final_members
from checker.wire import Json
from checker.workload import AUDITOR_NAME, FINAL_SEARCH_ID

# A process without a heartbeat for this many seconds was paused.
_MAX_HEARTBEAT_GAP = 1.0
_DISK_FAULTS = ("empty_disk", "old_disk", "corrupt_disk", "started_without_disk")
# A site waits 1.5 s for its threads before it exits.
_EXIT_DURATION = 5.0


@dataclass
class _Uptime:
    """An interval in which one process of a replica ran without a pause."""

    process_start: float
    start: float
    end: float


def check_availability(observations: Observations) -> Iterator[str]:
    for search_id, status in observations.last_statuses.items():
        is_finished = status["state"] in ("published", "cancelled") or search_id in observations.archive_times
        if not is_finished and not _was_in_backup(observations, status):
            causes = f"{status['error']} {status['pause_reason']} {status['progress']}"
            yield f"search {search_id} is {status['state']} after every fault has ended: {causes}"
    yield from _check_final_search(observations)
    yield from _check_schedules(observations)
    yield from _check_restarts(observations)
    audited_urls = {
        exchange.replica_url
        for exchange, _, _ in observations.find_responses(r"/v1/(identity)")
        if exchange.actor == AUDITOR_NAME
    }
    for url in sorted(set(list_final_members(observations).values()) - audited_urls):
        yield f"replica {url} did not serve every graph, test and ledger after every fault had ended"
    for fault in observations.history.faults:
        if fault.kind == "unplanned_exit" and not _is_site_on_full_disk(observations, fault):
            yield f"{fault.node} exited by itself at {fault.time:.3f} with {fault.detail}"
    attempts = [exchange for exchange, _ in observations.find_exchanges(r"/v1/cluster/members/(.+)")]
    if attempts and not any(exchange.is_success for exchange in attempts):
        yield f"no replica confirmed the replacement: {attempts[-1]} {attempts[-1].response[:200]!r}"
    for exchange, outcome in classify_latest_reads(observations):
        if outcome == "failed":
            yield f"a running replica did not serve the latest graph: {exchange} {exchange.response[:200]!r}"


def check_final_status(observations: Observations) -> Iterator[str]:
    """Once all nodes are back, a write succeeds and `cluster status` says that the cluster is healthy."""
    reports = [report for report in observations.history.reports if report.kind == "final_status"]
    if not reports:
        yield "the history has no `cluster status` after the faults"
        return
    report, writes = reports[-1], observations.find_exchanges(r"/v1/identities/([^/]+)")
    is_writable = any(write.is_success and write.start >= report.end for write, _ in writes)
    if not (is_writable and is_reported_healthy(report.content)):
        outcome = "succeeded" if is_writable else "failed"
        yield f"with all nodes back, a write {outcome} after the status: {report.content[:300]}"


def _check_final_search(observations: Observations) -> Iterator[str]:
    """Every site runs, so none may be left out for a fault that has ended."""
    for site in observations.last_statuses.get(FINAL_SEARCH_ID, {}).get("excluded_sites", ()):
        if site["reason"] not in ("over_budget", "too_few_records"):
            yield f"with all nodes back, a new search excluded {site}"


def _was_in_backup(observations: Observations, status: Json) -> bool:
    """A restore or a rollback fails the searches that were unfinished in the backup."""
    rollback = observations.rollback
    is_failed = status["state"] == "failed" and "restore" in status["error"]
    return is_failed and rollback is not None and status["submitted_at"] < rollback.end


def _check_restarts(observations: Observations) -> Iterator[str]:
    writes = [item for item, _ in observations.find_exchanges(r"/v1/identities/([^/]+)") if item.is_success]
    for condition in observations.history.conditions:
        if condition.kind == "full_restart" and not any(
            condition.start < write.start and write.end < condition.end for write in writes
        ):
            yield f"writes did not resume during {condition}"


def _check_schedules(observations: Observations) -> Iterator[str]:
    listings = list(observations.find_responses(r"/v1/searches()"))
    for condition in observations.history.conditions:
        if condition.kind == "schedule_due":
            earlier_ids, later_ids = (
                {
                    status["search_id"]
                    for item, _, listing in listings
                    if item.end < time
                    for status in listing
                }
                for time in (condition.start, condition.end)
            )
            if not any(search_id.startswith(condition.node) for search_id in later_ids - earlier_ids):
                yield f"the schedule submitted no search during {condition}"


def _is_site_on_full_disk(observations: Observations, fault: Fault) -> bool:
    """A site that cannot store a charge must stop. A replica must keep serving."""
    return fault.node in observations.plan.lifetime_rhos and any(
        (condition.kind, condition.node) == ("full_disk", fault.node)
        and condition.start < fault.time < condition.end + _EXIT_DURATION
        for condition in observations.history.conditions
    )


def classify_latest_reads(observations: Observations) -> Iterator[tuple[Exchange, str]]:
    """Yield each read of the latest graph with "served", "hung_disk", "not_running", "no_copy" or "failed".

    A replica has a copy once it has served a graph or one is sealed, until its disk is lost or damaged.
    """
    uptimes = _list_uptimes(observations)
    seal_times = [
        next((exchange.end for exchange, status in reads if status["is_sealed"]), math.inf)
        for search_id, reads in observations.statuses.items()
        if observations.last_statuses[search_id]["settings"]["kind"] == "official"
    ]
    for name, url in observations.plan.all_replica_urls.items():
        reads = [
            item for item, _ in observations.find_exchanges(r"/v1/graphs/(latest)") if item.replica_url == url
        ]
        responses = [
            item for item in observations.history.exchanges if item.replica_url == url and item.status
        ]
        faults = observations.history.faults
        disk_times = [fault.time for fault in faults if fault.node == name and fault.kind in _DISK_FAULTS]
        conditions = observations.history.conditions
        hangs = [item for item in conditions if (item.kind, item.node) == ("hung_disk", name)]
        for read in reads:
            if read.is_success:
                yield read, "served"
            elif any(item.start < read.end and read.start < item.end for item in hangs):
                yield read, "hung_disk"
            elif not _is_running(read, uptimes[name], responses):
                yield read, "not_running"
            else:
                damage_time = max((time for time in disk_times if time < read.end), default=-math.inf)
                has_copy = any(
                    item.is_success and damage_time < item.start and item.end < read.start for item in reads
                )
                is_sealed = damage_time == -math.inf and min(seal_times, default=math.inf) < read.start
                yield read, "failed" if has_copy or is_sealed else "no_copy"


def _list_uptimes(observations: Observations) -> dict[str, list[_Uptime]]:
    uptimes: dict[str, list[_Uptime]] = defaultdict(list)
    current: dict[str, _Uptime] = {}
    for heartbeat in observations.history.heartbeats:
        uptime, time = current.get(heartbeat.process_id), heartbeat.time
        if uptime and time - uptime.end <= _MAX_HEARTBEAT_GAP:
            uptime.end = time
        else:
            current[heartbeat.process_id] = _Uptime(uptime.process_start if uptime else time, time, time)
            uptimes[heartbeat.node].append(current[heartbeat.process_id])
    return uptimes


def _is_running(read: Exchange, uptimes: list[_Uptime], responses: list[Exchange]) -> bool:
    """The process had responded to some request before the read, and ran throughout the read."""
    return any(
        any(uptime.process_start < item.start and item.end < read.start for item in responses)
        for uptime in uptimes
        if uptime.start + CLOCK_TOLERANCE < read.start and read.end + CLOCK_TOLERANCE < uptime.end
    )
