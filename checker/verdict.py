"""Checks a history against every promise, and measures what the run exercised."""

from collections import Counter
from collections.abc import Callable, Iterator
from itertools import chain

import msgspec

from checker.exports import Exports
from checker.history import Fault, History
from checker.observations import Observations
from checker.plan import RunDirectory
from checker.probes import REVOKED_NAME
from checker.promises import (
    accuracy,
    archives,
    availability,
    budget,
    cluster,
    consent,
    decided_tests,
    decisions,
    disclosure,
    fits,
    grace_periods,
    graphs,
    quorum,
    records,
    restores,
    rollbacks,
    rounds,
    shared_allowance,
    slow_parts,
    stored_bundles,
    stored_only,
    support,
)
from checker.timings import Failover, measure_failovers, measure_publication

_MAX_LISTED_VIOLATION_COUNT = 10


class Verdict(msgspec.Struct, kw_only=True):
    seed: int
    # By promise; "harness" if the history is too incomplete to show anything.
    violations: dict[str, list[str]]
    # How often each fault, state and kind of read occurred.
    counts: dict[str, int] = {}
    publish_seconds: float | None = None
    failovers: list[Failover] = []
    # Each slow part, with its longest interval without a confirmed write, in seconds.
    write_gaps: list[tuple[str, float]] = []


def list_checks(observations: Observations, job_count: int = 1) -> dict[str, Iterator[str]]:
    """Return each promise's violations. A check runs only when its iterator is read."""
    exports = Exports(observations.directory, observations.earlier_cohorts, observations.manifests)

    def check_timelines(check: Callable[..., Iterator[str]], *arguments: object) -> Iterator[str]:
        for timeline in observations.timelines:
            yield from check(timeline, *arguments)

    return {
        "P1": chain(
            check_timelines(decided_tests.check_decided_tests),
            check_timelines(cluster.check_cluster),
            restores.check_restored_tests(observations),
            fits.check_fit_statuses(observations),
        ),
        "P2": chain(
            check_timelines(graphs.check_graphs, exports),
            check_timelines(stored_only.check_stored_rosters),
            restores.check_restored_graphs(observations),
            archives.check_archives(observations),
            consent.check_withdrawals(observations),
        ),
        "P3": disclosure.check_disclosure(observations, exports),
        "P4": budget.check_budgets(observations, exports),
        "P5": chain(
            check_timelines(availability.check_availability),
            check_timelines(grace_periods.check_grace_periods),
            check_timelines(quorum.check_quorums, exports),
            availability.check_final_status(observations),
            stored_only.check_stored_progress(observations),
            fits.check_fit_completion(observations),
        ),
        "P6": chain(
            check_timelines(rounds.check_skipped_tests),
            check_timelines(accuracy.check_reference, exports, job_count),
        ),
        "P7": chain(
            check_timelines(accuracy.check_site_differences), fits.check_fitted_effects(observations)
        ),
        "P8": disclosure.check_repeated_answers(observations, exports),
        "P9": check_timelines(support.check_support, exports),
        "P10": chain(
            check_timelines(records.check_records, exports), records.check_next_exports(observations, exports)
        ),
        "P11": chain(rollbacks.check_alarms(observations), rollbacks.check_lost_search_ids(observations)),
        "P12": decisions.check_decisions(observations, exports),
        "slow_parts": slow_parts.check_slow_parts(observations),
    }


def check_history(directory: RunDirectory, history: History, job_count: int = 1) -> Verdict:
    if any(report.kind == "bundle_audit" for report in history.reports):
        return _check_store_history(directory, history)
    observations = Observations(directory, history)
    if shared_allowance.split_studies(observations):
        return _check_shared_allowance(observations)
    violations = {promise: list(found) for promise, found in list_checks(observations, job_count).items()}
    violations["harness"] = _list_recording_gaps(observations)
    return Verdict(
        seed=observations.plan.seed,
        violations={key: found[:_MAX_LISTED_VIOLATION_COUNT] for key, found in violations.items() if found},
        counts=_count_events(observations),
        publish_seconds=measure_publication(observations),
        failovers=list(measure_failovers(observations)),
        write_gaps=[
            (_describe_fault(observations, fault), gap)
            for condition, gap in slow_parts.measure_write_gaps(observations)
            for fault in history.faults
            if (fault.time, fault.node) == (condition.start, condition.node)
        ],
    )


def _check_store_history(directory: RunDirectory, history: History) -> Verdict:
    """The profile `object_store` has no analysts' load, which the other promises need."""
    counts = stored_bundles.count_store_events(directory, history)
    violations = {
        "P2": list(stored_bundles.check_stored_bundles(directory, history)),
        "P5": list(stored_bundles.check_recovery(history)),
        "harness": stored_bundles.list_recording_gaps(counts),
    }
    return Verdict(
        seed=directory.read_plan().seed,
        violations={key: found[:_MAX_LISTED_VIOLATION_COUNT] for key, found in violations.items() if found},
        counts=dict(sorted(counts.items())),
    )


def _check_shared_allowance(observations: Observations) -> Verdict:
    violations = {
        promise: list(found) for promise, found in shared_allowance.list_checks(observations).items()
    }
    violations["harness"] = shared_allowance.list_recording_gaps(observations)
    return Verdict(
        seed=observations.plan.seed,
        violations={key: found[:_MAX_LISTED_VIOLATION_COUNT] for key, found in violations.items() if found},
        counts=_count_events(observations) | shared_allowance.count_fits(observations),
    )


def _list_recording_gaps(observations: Observations) -> list[str]:
    recorded_sites = {release.site for release in observations.releases}
    used_sites = {site for graph in observations.graphs.values() for site in graph["sites"]}
    recorded_replicas = {heartbeat.node for heartbeat in observations.history.heartbeats}
    replicas = observations.plan.replica_urls | cluster.list_final_members(observations)
    silent_nodes = (used_sites - recorded_sites) | (replicas.keys() - recorded_replicas)
    gaps = [f"the history has no answer or heartbeat of {name}" for name in sorted(silent_nodes)]
    return gaps if observations.graphs else [*gaps, "the history has no graph"]


def _describe_fault(observations: Observations, fault: Fault) -> str:
    role = "replica" if fault.node in observations.plan.all_replica_urls else "site"
    return f"{'leader' if fault.was_leader else role}/{fault.kind}"


def _count_events(observations: Observations) -> dict[str, int]:
    counts = Counter(f"fault/{_describe_fault(observations, fault)}" for fault in observations.history.faults)
    counts.update(
        f"condition/{item.kind}" for item in observations.history.conditions if "withdraw" in item.kind
    )
    counts["upload_chunks"] = sum(exchange.is_partial for exchange in observations.site_exchanges)
    counts.update(f"latest_read/{outcome}" for _, outcome in availability.classify_latest_reads(observations))
    for search_id, status in observations.last_statuses.items():
        counts[f"search/{status['state']}"] += 1
        counts["search/changed_roster"] += len(status["roster_versions"]) > 1
        counts["search/was_paused"] += any(
            read["state"] == "paused" for _, read in observations.statuses[search_id]
        )
        counts.update(f"exclusion/{site['reason']}" for site in status["excluded_sites"])
    counts["latest_read/labelled"] = sum(read[2]["possibly_not_latest"] for read in observations.graph_reads)
    counts["search/archived"] = len(archives.list_moved_searches(observations))
    counts["exclusion/default_timeout"] = len(list(grace_periods.list_default_timeouts(observations)))
    counts["exchanges"] = len(observations.history.exchanges)
    counts["test_reads"] = len(observations.test_reads)
    counts.update(f"answers/{release.query['type']}" for release in observations.distinct_releases)
    counts["answers/repeated"] = len(observations.releases) - len(observations.distinct_releases)
    counts["answers/from_clone"] = sum(item.exchange.node != item.site for item in observations.releases)
    counts["demands_for_witness_report"] = sum(item.status == 428 for item in observations.history.exchanges)
    counts["ledger_conflicts"] = sum(exchange.status == 409 for exchange in observations.site_exchanges)
    counts["graphs_with_added_cohort"] = sum(
        any(len(site["cohorts"]) > 1 for site in roster["sites"])
        for graph in observations.graphs.values()
        if (roster := observations.rosters.get(graph["roster_version"]))
    )
    counts.update(f"graphs/{graph['settings']['kind']}" for graph in observations.graphs.values())
    counts["revoked_requests"] = sum(item.actor == REVOKED_NAME for item in observations.history.exchanges)
    rosters = [item for item in observations.rosters.values() if item.get("plan")]
    counts["plans"] = len({item["plan"]["rounds"][0]["query_id"] for item in rosters})
    counts["graphs_with_outside_contributors"] = sum(
        bool(item.get("outside_contributors")) for item in observations.graphs.values()
    )
    counts.update(f"fits/{reads[-1][1]['state']}" for reads in fits.list_fit_reads(observations).values())
    counts["fits/effect_reads"] = len(list(fits.list_fitted_effects(observations)))
    counts["edges/all"] = sum(len(graph["edges"]) for graph in observations.graphs.values())
    counts["edges/false"] = len(list(accuracy.list_false_edges(observations)))
    return dict(sorted(counts.items()))
