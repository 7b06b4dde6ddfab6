"""P5 for rosters: a search pauses only below its quorum, and excludes a site only for a cause."""

import re
from collections.abc import Iterator
from fnmatch import fnmatchcase

import numpy as np

from checker.exports import Exports
from checker.history import Exchange
from checker.observations import Observations
from checker.wire import Json
from fedcausal.protocol.roster import NoisePlan

# An upgrade to another answer version changes the ids of a site's cohorts.
_UPGRADE_REASONS = ("other_release", "snapshot_changed")
_EARLIER_RESTRICTION_DETAIL = "the site no longer offers all the stored variables"
# The quorum is measured on noisy counts.
_RECORD_FRACTION_TOLERANCE = 0.005


def check_quorums(observations: Observations, exports: Exports) -> Iterator[str]:
    for search_id, graph in observations.graphs.items():
        if graph["settings"]["kind"] != "stored_only":
            yield from _check_quorum(observations, exports, search_id, graph)
    yield from _check_pauses(observations, exports)
    yield from _check_exclusions(observations)


def _check_pauses(observations: Observations, exports: Exports) -> Iterator[str]:
    """The analysts cancel a search that is paused for lack of budget, so such a pause must be justified."""
    pauses = {
        (search_id, _list_absent_sites(status), _list_awaited_sites(status), status["pause_reason"]): status
        for search_id, reads in observations.statuses.items()
        for _, status in reads
        if status["state"] == "paused" and status["excluded_sites"]
    }
    for (search_id, absent, _, _), status in pauses.items():
        if _may_have_lost_variables(observations, exports, search_id, status):
            continue
        sites, settings = absent.union(observations.plan.eligible_sites), status["settings"]
        if status["pause_reason"].startswith("a new query plan needs the official quorum"):
            quorum = (_find_official_settings(observations, search_id) or settings)["quorum"]
            # A site that returns with another variable extends the plan, so no lost one justifies this pause.
            settings = {"quorum": quorum | {"required_variables": ()}}
        baselines = sites, sites - {observations.plan.withdrawing_site}
        if all(_is_certain_quorum(observations, exports, settings, item, absent) for item in baselines):
            yield f"search {search_id} paused, but the sites other than {sorted(absent)} are a quorum"


def _find_official_settings(observations: Observations, search_id: str) -> Json | None:
    """Return those of the last official search that was submitted before `search_id` was last paused."""
    paused_at = max(
        item.end for item, status in observations.statuses[search_id] if status["state"] == "paused"
    )
    earlier = [
        status
        for status in observations.last_statuses.values()
        if status["settings"]["kind"] == "official" and status["submitted_at"] < paused_at
    ]
    return max(earlier, key=lambda status: status["submitted_at"])["settings"] if earlier else None


def _may_have_lost_variables(
    observations: Observations, exports: Exports, search_id: str, status: Json
) -> bool:
    """Whether the pause names only columns that no other site measures, and an awaited site may measure.

    The coordinator learns what a snapshot measures from its moments, and from nothing else.
    """
    if not (match := re.match(r"no available site holds (\w+(, \w+)*)\.", status["pause_reason"] or "")):
        return False
    names = set(match[1].split(", "))
    if _select_required_names(status["settings"], names) != names:
        return False
    for site in set(observations.plan.eligible_sites) - _list_absent_sites(status):
        columns = exports.read_columns(observations.directory.get_export_path(site))
        value_counts = [np.count_nonzero(~np.isnan(columns[name])) for name in names & columns.keys()]
        if max(value_counts, default=0) >= NoisePlan().min_record_count:
            return False
    submitted_at, rollback = observations.get_submission_interval(search_id)[0], observations.rollback
    answered_ids = {
        release.cohort_id
        for release in observations.releases
        if release.query["type"] == "moment"
        and release.exchange.is_success
        and release.exchange.end < submitted_at
        and not (rollback and rollback.start < release.exchange.end and release.exchange.start < rollback.end)
    }
    return names <= {
        name
        for site in _list_awaited_sites(status)
        for offer in observations.list_valid_offers(search_id, site)
        if answered_ids.isdisjoint(cohort.cohort_id for cohort in offer.cohorts)
        for cohort in offer.cohorts
        for name in cohort.variable_names
    }


def _list_absent_sites(status: Json) -> frozenset[str]:
    """The tiny site counts against the quorum until it has said that it has too few records."""
    return frozenset(site["name"] for site in status["excluded_sites"] if site["reason"] != "too_few_records")


def _list_awaited_sites(status: Json) -> frozenset[str]:
    """No wait brings the moments of a site that is over its budget."""
    return _list_absent_sites(status) - {
        site["name"] for site in status["excluded_sites"] if site["reason"] == "over_budget"
    }


def _is_certain_quorum(
    observations: Observations,
    exports: Exports,
    settings: Json,
    submitted: frozenset[str],
    absent: frozenset[str],
) -> bool:
    """A site without a count is taken to be of average size, so no absent site counts for less."""
    directory, quorum, kept = observations.directory, settings["quorum"], submitted - absent
    paths = {site: directory.get_export_path(site) for site in submitted}
    sizes = {site: exports.count_records(path) for site, path in paths.items()}
    kept_count = sum(sizes[site] for site in kept)
    for site in submitted.intersection(observations.plan.growing_sites):
        sizes[site] += exports.count_records(directory.get_addition_paths(site)[0])
    total_count = sum(sizes[site] if site in kept else max(sizes.values()) for site in submitted)
    kept_names = {name for site in kept for name in exports.read_columns(paths[site])}
    offered_names = {name for path in paths.values() for name in exports.read_columns(path)}
    return (
        len(kept) >= quorum["site_fraction"] * len(submitted)
        and kept_count >= (quorum["record_fraction"] + _RECORD_FRACTION_TOLERANCE) * total_count
        and not _select_required_names(settings, offered_names - kept_names)
    )


def _check_quorum(observations: Observations, exports: Exports, search_id: str, graph: Json) -> Iterator[str]:
    plan, submitted_at = observations.plan, observations.get_submission_interval(search_id)[1]
    baselines = [set(plan.eligible_sites)]
    if any(fault.kind == "withdrawal" and fault.time < submitted_at for fault in observations.history.faults):
        baselines.append(baselines[0] - {plan.withdrawing_site})
    failures = [_find_quorum_failure(observations, exports, search_id, graph, sites) for sites in baselines]
    if all(failures):
        yield f"search {search_id} published with sites {graph['sites']} instead of pausing: {failures[0]}"


def _find_quorum_failure(
    observations: Observations, exports: Exports, search_id: str, graph: Json, submitted: set[str]
) -> str | None:
    quorum, kept = graph["settings"]["quorum"], submitted & set(graph["sites"])
    if len(kept) < quorum["site_fraction"] * len(submitted) - 1e-9:
        return f"{len(kept)} of {len(submitted)} sites are below {quorum}"
    columns = {site: exports.read_columns(observations.directory.get_export_path(site)) for site in submitted}
    # The coordinator knows a site's size only from its count answer.
    submitted_at = observations.get_submission_interval(search_id)[0]
    counted_sites = {
        release.site
        for release in observations.releases
        if release.query["type"] == "count"
        and release.exchange.is_success
        and release.exchange.end < submitted_at
    }
    if counted_sites | kept >= submitted:
        sizes = {
            site: exports.count_records(observations.directory.get_export_path(site)) for site in submitted
        }
        # An added cohort counts against the quorum only once its count is known.
        for site in kept & _list_faulted_nodes(observations, "added_cohort"):
            sizes[site] += exports.count_records(observations.directory.get_addition_paths(site)[0])
        fraction = sum(sizes[site] for site in kept) / sum(sizes.values())
        if fraction < quorum["record_fraction"] - _RECORD_FRACTION_TOLERANCE:
            return f"{fraction:.1%} of the records are below {quorum}"
    lost_names = {name for site in submitted for name in columns[site]}
    lost_names -= {
        name
        for site in graph["sites"]
        for name in exports.read_columns(observations.directory.get_export_path(site))
    }
    lost_names &= set(graph["settings"]["variables"] or lost_names)
    if required_names := _select_required_names(graph["settings"], lost_names):
        return f"required variables {sorted(required_names)} are lost"
    lost_names -= {name for site in graph["excluded_sites"] for name in site.get("lost_variables", ())}
    return f"variables {sorted(lost_names)} are lost, and the graph does not say so" if lost_names else None


def _select_required_names(settings: Json, names: set[str]) -> set[str]:
    patterns = settings["quorum"].get("required_variables", ())
    return {name for name in names if any(fnmatchcase(name, pattern) for pattern in patterns)}


def _list_faulted_nodes(observations: Observations, kind: str) -> set[str]:
    return {fault.node for fault in observations.history.faults if kind in (fault.kind, fault.detail)}


def _check_exclusions(observations: Observations) -> Iterator[str]:
    """An exclusion needs a cause in the history. No fault here justifies any other reason."""
    causes: set[tuple[str, str]] = {
        (exchange.actor, refusal.reason)
        for exchange, submission in observations.submissions
        for refusal in submission.refusals
        if refusal.reason in ("over_budget", "too_few_records")
    }
    reasons = {"withdrawal": "withdrawn", "new_snapshot": "snapshot_changed"}
    causes |= {
        (fault.node, reasons[fault.kind]) for fault in observations.history.faults if fault.kind in reasons
    }
    if observations.rollback:
        causes |= {(site, "unconfirmed") for site in _list_faulted_nodes(observations, "offline")}
    upgraded_nodes = _list_faulted_nodes(observations, "upgrade") & set(observations.earlier_cohorts.values())
    causes |= {
        (exchange.actor, "site_error")
        for exchange, submission in observations.submissions
        for refusal in submission.refusals
        if exchange.actor in upgraded_nodes and refusal.reason == "site_error" and "version" in refusal.detail
    }
    causes |= {(site, reason) for site in upgraded_nodes for reason in _UPGRADE_REASONS}
    exclusions = {
        (site["name"], site["reason"]): f"{search_id}: {site['detail']}"
        for search_id, reads in observations.statuses.items()
        for _, status in reads
        for site in status["excluded_sites"]
        if site["reason"] != ("not_stored" if status["settings"]["kind"] == "stored_only" else "timeout")
        and not (site["name"] in upgraded_nodes and _is_earlier_leaders_label(observations, reads, site))
    }
    for site, reason in sorted(exclusions.keys() - causes):
        yield f"site {site} was excluded as {reason} without such a cause, in {exclusions[site, reason]}"


def _is_earlier_leaders_label(
    observations: Observations, reads: list[tuple[Exchange, Json]], site: Json
) -> bool:
    """Release 0.6.0 says this of a site that is upgraded during a search, before it compares the versions."""
    if (site["reason"], site["detail"]) != ("not_approved", _EARLIER_RESTRICTION_DETAIL):
        return False
    upgrade_times = {
        fault.node: fault.time for fault in observations.history.faults if fault.kind == "upgrade"
    }
    first_read = next(exchange for exchange, status in reads if site in status["excluded_sites"])
    last_replica_time = max(upgrade_times.get(name, 0.0) for name in observations.plan.replica_urls)
    return upgrade_times[site["name"]] < first_read.end < last_replica_time
