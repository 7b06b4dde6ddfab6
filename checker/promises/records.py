"""P10: a graph states the records that it rests on, and added records reach it in time."""

from collections.abc import Iterator
from pathlib import Path

from checker.exports import Exports
from checker.observations import Observations
from checker.wire import Json, decode_arrays

# Of the records in service. Waiting additions below it count only with the next epoch.
_MAX_WAITING_SHARE = 1 / 16
# In standard deviations of a cohort's noisy count.
_COUNT_TOLERANCE = 7
# A test's count comes from noisy sums, with some records scaled down to the norm bound.
_WEIGHT_TOLERANCE = 0.03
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
    for search_id, graph in observations.current_graphs.items():
        sites = observations.rosters.get(graph["roster_version"], {}).get("sites", ())
        statements = {item["name"]: item for item in graph.get("site_records", ())}
        total_count = 0
        for site in sites:
            cohort_ids = [cohort["cohort_id"] for cohort in site["cohorts"]]
            paths = {path for cohort_id in cohort_ids for path in exports.paths[cohort_id]}
            total_count += (count := exports.count_records(*paths))
            tolerance = _COUNT_TOLERANCE * sum(deviations[key] ** 2 for key in cohort_ids) ** 0.5
            name, stated_count = site["name"], statements.get(site["name"], {}).get("noisy_record_count")
            if stated_count is None or abs(stated_count - count) > tolerance:
                yield f"graph {search_id} states {stated_count} records of {name}, but rests on {count}"
                continue
            if not _is_date_stated(observations, name, cohort_ids, waiting := statements[name]["waiting"]):
                yield f"graph {search_id} misstates the date of the records of {name}: {waiting}"
            max_waiting_count = _MAX_WAITING_SHARE * count + tolerance
            yield from _check_due_records(observations, exports, search_id, name, paths, max_waiting_count)
        if (test := tests.get(graph["roster_version"])) and (
            abs((test_count := test["summary"]["record_count"]) - total_count)
            > _WEIGHT_TOLERANCE * total_count
        ):
            yield f"graph {search_id} rests on {total_count} records, but its tests weigh {test_count}"


def _is_date_stated(observations: Observations, site: str, cohort_ids: list[str], waiting: Json) -> bool:
    """Return whether the site offered exactly `cohort_ids` under the date in `waiting`."""
    return any(
        waiting.get("sealed_on") == (None if offer.is_one_off else str(export.sealed_on))
        for exchange, offer in observations.offers
        for export in offer.exports
        if exchange.actor == site and [cohort.cohort_id for cohort in export.cohorts] == cohort_ids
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
