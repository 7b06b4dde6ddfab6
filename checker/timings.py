"""How long analysts wait for a graph, and for a search to continue after its leader is lost."""

from collections.abc import Iterator

import msgspec

from checker.history import Exchange, Fault
from checker.observations import Observations
from checker.wire import Json
from checker.workload import FIRST_SEARCH_ID, WATCHER_NAME


class Failover(msgspec.Struct, frozen=True):
    """Times are in seconds from the leader's fault."""

    fault_kind: str
    # The search needed a site's first pass over new records.
    has_new_records: bool
    # Until an analyst sees the search advance under the next leader.
    continuation_seconds: float
    # Until the timestamp of the publication.
    publication_seconds: float


def measure_publication(observations: Observations) -> float | None:
    """Return the seconds from the first attempt to submit the first search until it is seen published."""
    for exchange, status in observations.statuses.get(FIRST_SEARCH_ID, []):
        if status["state"] == "published":
            submission, _ = next(observations.find_exchanges(f"/v1/searches/({FIRST_SEARCH_ID})"))
            return exchange.end - submission.start
    return None


def measure_failovers(observations: Observations) -> Iterator[Failover]:
    """Time each watched search that a leader's fault interrupted, and that was published."""
    faults = [fault for fault in observations.history.faults if fault.was_leader]
    for search_id, status in observations.last_statuses.items():
        reads = observations.statuses[search_id]
        if status["state"] != "published" or all(exchange.actor != WATCHER_NAME for exchange, _ in reads):
            continue
        for fault in faults:
            if status["submitted_at"] < fault.time < status["finished_at"]:
                continuation_seconds = _find_continuation(fault, reads).end - fault.time
                publication_seconds = status["finished_at"] - fault.time
                has_new_records = search_id.startswith("new_records-")
                yield Failover(fault.kind, has_new_records, continuation_seconds, publication_seconds)


def _find_continuation(fault: Fault, reads: list[tuple[Exchange, Json]]) -> Exchange:
    """Return the first read that shows the graph, or a roster or more tests than the baseline does.

    The baseline is the first quorum read that starts after the fault, so it holds whatever the lost
    leader had still proposed. A change of phase alone does not count, and nor do replayed tests.
    """
    baseline_end, baseline = next((item.end, status) for item, status in reads if item.start > fault.time)
    test_count = max(status["progress"]["test_count"] for item, status in reads if item.end <= baseline_end)
    return next(
        exchange
        for exchange, status in reads
        if exchange.end >= baseline_end
        and (
            status["state"] == "published"
            or len(status["roster_versions"]) > len(baseline["roster_versions"])
            or status["progress"]["test_count"] > test_count
        )
    )
