"""P10: a graph states the records that it rests on, and added records reach it in time."""

import math
from collections.abc import Iterator
from pathlib import Path

from checker.exports import Exports
from checker.observations import Observations
from checker.wire import Json
from fedcausal.protocol.site_messages import Offer

# Additions are released every 14 nights.
MAX_WAITING_ADDITION_COUNT = 14
_MAX_ADDITIONS_PER_FAULT = 2
# With more records than this, a pool is large enough to release, for the checker's variables.
_MAX_WITHHELD_RECORD_COUNT = 4000
# For each cohort: 7 standard deviations of a pool's count.
_COUNT_TOLERANCE = 400
# A test's count comes from noisy sums, with some records scaled down to the norm bound.
_WEIGHT_TOLERANCE = 0.03
# Every record has both, and no other variable depends on either.
_COMPLETE_PAIR_KEY = ("planted_gain", "planted_offset", (), (), "moment")


def check_records(observations: Observations, exports: Exports) -> Iterator[str]:
    tests = {
        version: test
        for _, (version, key), test in observations.test_reads
        if test and key == _COMPLETE_PAIR_KEY
    }
    for search_id, graph in observations.current_graphs.items():
        sites = observations.rosters.get(graph["roster_version"], {}).get("sites", ())
        statements = {item["name"]: item for item in graph.get("site_records", ())}
        total_count = 0
        for site in sites:
            paths = {path for cohort in site["cohorts"] for path in exports.paths[cohort["cohort_id"]]}
            total_count += (count := sum(map(exports.count_records, paths)))
            name, stated_count = site["name"], statements.get(site["name"], {}).get("noisy_record_count")
            if stated_count is None or abs(stated_count - count) > _COUNT_TOLERANCE * len(site["cohorts"]):
                yield f"graph {search_id} states {stated_count} records of {name}, but rests on {count}"
                continue
            waiting, offers = statements[name]["waiting"], observations.list_valid_offers(search_id, name)
            is_outdated = (
                graph["settings"]["kind"] == "stored_only" and waiting.get("reason") == "next_search"
            )
            is_held_back = any(
                _is_held_back(observations, name, offer, waiting)
                and paths == {path for item in offer.cohorts for path in exports.paths[item.cohort_id]}
                for offer in offers
            )
            if not (is_outdated or is_held_back) and not any(
                _is_waiting_stated(exports, offer, paths, waiting) for offer in offers
            ):
                yield f"graph {search_id} misstates the records that wait at {name}: {waiting}"
            if _is_overdue(waiting) and not is_held_back:
                yield f"graph {search_id} leaves out additions of {name} for too long: {waiting}"
            yield from _check_due_records(observations, search_id, name, paths)
        if (test := tests.get(graph["roster_version"])) and (
            abs((test_count := test["summary"]["record_count"]) - total_count)
            > _WEIGHT_TOLERANCE * total_count
        ):
            yield f"graph {search_id} rests on {total_count} records, but its tests weigh {test_count}"


def _get_frozen_paths(exports: Exports, offer: Offer) -> set[Path]:
    return {path for item in offer.frozen_cohorts or offer.cohorts for path in exports.paths[item.cohort_id]}


def _is_waiting_stated(exports: Exports, offer: Offer, used_paths: set[Path], waiting: Json) -> bool:
    frozen_paths = _get_frozen_paths(exports, offer)
    absent_paths = frozen_paths - used_paths
    stated_count, count = waiting.get("noisy_record_count", 0), sum(map(exports.count_records, absent_paths))
    return (
        used_paths <= frozen_paths
        and len(absent_paths) == waiting.get("addition_count", 0)
        and (stated_count is None or abs(stated_count - count) <= _COUNT_TOLERANCE * len(absent_paths) ** 0.5)
    )


def _is_held_back(observations: Observations, site: str, offer: Offer, waiting: Json) -> bool:
    """A site that has lost charged additions states only the number of new ones, for 14 nights of its clock.

    A run adds many nights' records within that time. `_check_due_records` applies once it has passed.
    """
    frozen_ids = [item.cohort_id for item in offer.frozen_cohorts or offer.cohorts]
    listed_times = [
        exchange.start
        for exchange, other in observations.offers
        if exchange.actor == site
        and [item.cohort_id for item in other.frozen_cohorts[:1]] == frozen_ids[:1]
        and any(item.cohort_id not in frozen_ids for item in other.frozen_cohorts)
    ]
    # A later fault cannot justify `offer`.
    offer_time = next(exchange.start for exchange, other in observations.offers if other is offer)
    faults = [item for item in observations.history.faults if item.node == site and item.time < offer_time]
    losses = [
        item.time
        for item in faults
        if "wipe" in (item.kind, item.detail) and item.time > min(listed_times, default=math.inf)
    ]
    added_count = sum(
        item.kind == "added_cohort" and item.time > min(losses, default=math.inf) for item in faults
    )
    count = offer.waiting.addition_count
    return (
        waiting == {"reason": "next_release", "addition_count": count, "noisy_record_count": None}
        and 0 < count <= _MAX_ADDITIONS_PER_FAULT * added_count
    )


def _is_overdue(waiting: Json) -> bool:
    if waiting.get("reason") == "too_few_records":
        return (waiting.get("noisy_record_count") or 0) > _MAX_WITHHELD_RECORD_COUNT
    return waiting.get("reason") != "budget" and waiting.get("addition_count", 0) > MAX_WAITING_ADDITION_COUNT


def _check_due_records(
    observations: Observations, search_id: str, site: str, paths: set[Path]
) -> Iterator[str]:
    submission_time = observations.get_submission_interval(search_id)[0]
    for condition in observations.history.conditions:
        if (condition.kind, condition.node) == ("records_due", site) and (
            condition.start < submission_time < condition.end
        ):
            night_paths = observations.directory.get_night_paths(site, observations.plan.night_count)
            if absent_paths := set(night_paths) - paths:
                yield f"graph {search_id} lacks {len(absent_paths)} nights of records during {condition}"
