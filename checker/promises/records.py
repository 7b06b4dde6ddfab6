"""P10: a graph states the records that it rests on, and added records reach it in time."""

from collections.abc import Iterator
from pathlib import Path

from checker.exports import Exports
from checker.observations import Observations
from checker.plan import NEXT_YEAR_DATE
from checker.wire import Json, decode_arrays, unpack_gram
from checker.workload import FINAL_SEARCH_ID
from fedcausal.api.site_messages import Offer
from fedcausal.protocol.epochs import get_epoch

# Of the records in service. Waiting additions below it count only with the next epoch.
_MAX_WAITING_SHARE = 1 / 16
# In standard deviations of a cohort's noisy count.
_COUNT_TOLERANCE = 7
# A test's count comes from noisy sums, with some records scaled down to the norm bound.
_WEIGHT_TOLERANCE = 0.03
# In deviations of its noise. A smaller sum of squares gives a correlation an error of over 0.1.
_MIN_USABLE_SQUARE_SUM = 10
# Every record has both, and no other variable depends on either.
_COMPLETE_PAIR_KEY = ("planted_gain", "planted_offset", (), (), "moment", None)


def check_records(observations: Observations, exports: Exports) -> Iterator[str]:
    tests = {
        version: test
        for _, (version, key), test in observations.test_reads
        if test and key == _COMPLETE_PAIR_KEY
    }
    deviations = {
        release.cohort_id: float(decode_arrays(release.body)["noise_deviation"][0])
        for release in observations.distinct_releases
        if release.query["type"] == "count"
    }
    noisy_ids = _find_noisy_cohorts(observations, exports)
    for search_id, graph in observations.current_graphs.items():
        sites = observations.rosters.get(graph["roster_version"], {}).get("sites", ())
        statements = {item["name"]: item for item in graph.get("site_records", ())}
        total_count = optional_count = 0
        for site in sites:
            cohort_ids = [cohort["cohort_id"] for cohort in site["cohorts"]]
            paths = {path for cohort_id in cohort_ids for path in exports.paths[cohort_id]}
            total_count += (count := exports.count_records(*paths))
            optional_count += sum(
                exports.count_records(*exports.paths[key]) for key in noisy_ids.intersection(cohort_ids)
            )
            tolerance = _COUNT_TOLERANCE * sum(deviations[key] ** 2 for key in cohort_ids) ** 0.5
            name, stated_count = site["name"], statements.get(site["name"], {}).get("noisy_record_count")
            if stated_count is None or abs(stated_count - count) > tolerance:
                yield f"graph {search_id} states {stated_count} records of {name}, but rests on {count}"
                continue
            if not _is_date_stated(
                _list_stating_offers(observations, search_id, name),
                cohort_ids,
                waiting := statements[name]["waiting"],
            ):
                yield f"graph {search_id} misstates the date of the records of {name}: {waiting}"
            max_waiting_count = _MAX_WAITING_SHARE * count + tolerance
            yield from _check_due_records(observations, exports, search_id, name, paths, max_waiting_count)
        if test := tests.get(graph["roster_version"]):
            test_count, margin = test["summary"]["record_count"], _WEIGHT_TOLERANCE * total_count
            if not total_count - optional_count - margin <= test_count <= total_count + margin:
                yield f"graph {search_id} rests on {total_count} records, but its tests weigh {test_count}"


def check_next_exports(observations: Observations, exports: Exports) -> Iterator[str]:
    """With all nodes back, each site whose budget includes the new year's export takes part with it."""
    plan, graph = observations.plan, observations.graphs.get(FINAL_SEARCH_ID, {})
    sites = observations.rosters.get(graph.get("roster_version", ""), {}).get("sites", ())
    # The refreshing site's steward goes on to correct its export.
    due_names = {
        report.node
        for report in observations.history.reports
        if report.kind == "next_export"
        and report.node != plan.refreshing_site
        and plan.lifetime_rhos[report.node] == max(plan.lifetime_rhos.values())
    }
    if any(site["name"] == plan.refreshing_site for site in sites) and _is_refresh_cancelled(observations):
        # The others then wait for that site during the year's first 14 days, and the graph must state it.
        statements = graph.get("site_records", ())
        waiting_names = {item["name"] for item in statements if item["waiting"].get("has_waiting_refresh")}
        due_names -= {
            site["name"]
            for site in sites
            if site["name"] in waiting_names and _has_previous_export(observations, site)
        }
    for site in (site for site in sites if site["name"] in due_names):
        name, paths = site["name"], exports.paths[site["cohorts"][0]["cohort_id"]]
        if observations.directory.get_next_export_path(name) not in paths:
            yield f"graph {FINAL_SEARCH_ID} rests on last year's export of {name}"


def _has_previous_export(observations: Observations, site: Json) -> bool:
    """Return whether the site has started its next export, and offers the roster's only as the previous."""
    return any(
        offer.previous_export.cohorts[0].cohort_id == site["cohorts"][0]["cohort_id"]
        for offer in observations.list_valid_offers(FINAL_SEARCH_ID, site["name"])
        if offer.previous_export
    )


def _is_refresh_cancelled(observations: Observations) -> bool:
    """Return whether the refreshing site's steward froze last year's export before the next one served."""
    site, faults = observations.plan.refreshing_site, observations.history.faults
    snapshots = [fault.detail for fault in faults if (fault.kind, fault.node) == ("new_snapshot", site)]
    epochs = [offer.refresh_epoch for offer in observations.list_valid_offers(FINAL_SEARCH_ID, site)]
    is_due = all(epoch is not None and epoch <= get_epoch(NEXT_YEAR_DATE) for epoch in epochs)
    return is_due and "next_year" in snapshots and snapshots[-1] != "next_year"


def _find_noisy_cohorts(observations: Observations, exports: Exports) -> set[str]:
    """Return the cohorts in whose moments the noise covers a variable of the complete pair.

    A test may leave such a cohort out: it has the information of under 100 records without noise.
    """
    used_ids = {
        cohort["cohort_id"]
        for graph in observations.current_graphs.values()
        for site in observations.rosters.get(graph["roster_version"], {}).get("sites", ())
        for cohort in site["cohorts"]
    }
    noisy_ids = set()
    for release in observations.distinct_releases:
        if release.query["type"] == "moment" and release.cohort_id in used_ids:
            gram, features = unpack_gram(arrays := decode_arrays(release.body))
            names = list(exports.read_columns(*exports.paths[release.cohort_id]))
            rows = [features[names.index(name)] for name in _COMPLETE_PAIR_KEY[:2]]
            min_square_sum = _MIN_USABLE_SQUARE_SUM * arrays["noise_deviation"][0]
            if any(
                gram[row, row] - gram[row, 0] ** 2 / gram[0, 0] < min_square_sum
                for variable_rows in rows
                for row in range(variable_rows.start, variable_rows.stop)[:1]
            ):
                noisy_ids.add(release.cohort_id)
    return noisy_ids


def _list_stating_offers(observations: Observations, search_id: str, site: str) -> list[Offer]:
    """Only a stored-only search may state the date of an offer that was replaced before its submission."""
    if observations.graphs[search_id]["settings"]["kind"] == "stored_only":
        return [offer for exchange, offer in observations.offers if exchange.actor == site]
    return observations.list_valid_offers(search_id, site)


def _is_date_stated(offers: list[Offer], cohort_ids: list[str], waiting: Json) -> bool:
    """Return whether one of `offers` has exactly `cohort_ids` under the date in `waiting`."""
    return any(
        waiting.get("sealed_on") == (None if offer.is_one_off else str(export.sealed_on))
        for offer in offers
        for export in offer.exports
        if [cohort.cohort_id for cohort in export.cohorts] == cohort_ids
    )


def _check_due_records(
    observations: Observations,
    exports: Exports,
    search_id: str,
    site: str,
    paths: set[Path],
    max_waiting_count: float,
) -> Iterator[str]:
    """A lost disk excuses no addition, because the site's manifest survives it."""
    submission_time = observations.get_submission_interval(search_id)[0]
    for condition in observations.history.conditions:
        if (condition.kind, condition.node) == ("records_due", site) and (
            condition.start < submission_time < condition.end
        ):
            night_paths = observations.directory.get_night_paths(site, observations.plan.night_count)
            if exports.count_records(*(absent_paths := set(night_paths) - paths)) > max_waiting_count:
                yield f"graph {search_id} lacks {len(absent_paths)} nights of records during {condition}"
