"""With a healthy majority, no single slow part stops writes, and `cluster status` names it."""

from collections.abc import Iterator
from itertools import pairwise

from checker.history import Condition
from checker.observations import Observations
from checker.probes import MAX_WRITE_GAP

# The words that `cluster status` must print in one clause with the replica's id.
_CAUSE_WORDS = {
    "slow_disk": ("disk",),
    "hung_disk": ("disk", "unreachable"),
    "delayed_link": ("slow", "unreachable"),
    "capped_link": ("slow", "unreachable"),
    "stopped_workers": ("worker",),
}


def check_slow_parts(observations: Observations) -> Iterator[str]:
    for condition, gap in measure_write_gaps(observations):
        if gap > MAX_WRITE_GAP:
            yield f"writes stopped for {gap:.1f} s during {condition}"
        if condition.node in observations.plan.all_replica_urls:
            yield from _check_status_reports(observations, condition)
        elif condition.kind == "capped_link":
            yield from _check_exclusions(observations, condition)


def measure_write_gaps(observations: Observations) -> Iterator[tuple[Condition, float]]:
    """Yield each isolated condition with its longest interval without a confirmed write, in seconds."""
    for condition in observations.history.conditions:
        if condition.is_isolated:
            yield condition, measure_write_gap(observations, condition)


def measure_write_gap(observations: Observations, condition: Condition) -> float:
    writes = observations.find_exchanges(r"/v1/identities/([^/]+)")
    times = sorted(
        item.end for item, _ in writes if item.is_success and condition.start < item.end < condition.end
    )
    return max(end - start for start, end in pairwise([condition.start, *times, condition.end]))


def _check_status_reports(observations: Observations, condition: Condition) -> Iterator[str]:
    outputs = [
        report.content
        for report in observations.history.reports
        if report.kind == "cluster_status" and condition.start < report.start < condition.end
    ]
    clauses = [clause for output in outputs for line in output.splitlines() for clause in line.split(";")]
    words = _CAUSE_WORDS[condition.kind]
    if not any(condition.node in clause and any(word in clause for word in words) for clause in clauses):
        yield f"none of {len(outputs)} status reports names {condition}: {''.join(outputs[-1:])[:300]}"


def _check_exclusions(observations: Observations, condition: Condition) -> Iterator[str]:
    """A site that is slow to upload is making progress."""
    for search_id, reads in observations.statuses.items():
        times = [
            exchange.end
            for exchange, status in reads
            for site in status["excluded_sites"]
            if (site["name"], site["reason"]) == (condition.node, "timeout")
        ]
        is_new = observations.get_submission_interval(search_id)[0] > condition.start
        if is_new and times and min(times) < condition.end:
            yield f"search {search_id} excluded a healthy site during {condition}"
