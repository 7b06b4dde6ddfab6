"""P10: a graph states the records that it rests on, and added records reach it in time."""

import ast
import math
from collections.abc import Iterator
from pathlib import Path

from checker.exports import Exports
from checker.history import Exchange, History, Report
from checker.impairments import DAY
from checker.observations import Observations
from checker.wire import Json
from fedcausal.api.site_messages import LEDGER_PATH, Offer

# Additions are released every 14 nights.
MAX_WAITING_ADDITION_COUNT = 14
# A site reads the stored offer's tag with this query, and then builds its next offer.
OFFER_TAG_QUERY = f"after={1 << 53}"
# Seconds until a node has read a new clock offset.
_CLOCK_DELAY = 1.0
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
                _is_held_back(observations, offer, paths, waiting)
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


def _is_held_back(observations: Observations, offer: Offer, used_paths: set[Path], waiting: Json) -> bool:
    """A site that has lost charged additions states only the number of new ones, for 14 nights of its clock.

    A run adds many nights' records within that time, so their number is no measure of it.
    """
    exchange = next(exchange for exchange, other in observations.offers if other is offer)
    site, history = exchange.actor, observations.history
    frozen_ids = [item.cohort_id for item in offer.frozen_cohorts or offer.cohorts]
    listed_times = [
        request.start
        for request, other in observations.offers
        if request.actor == site
        and [item.cohort_id for item in other.frozen_cohorts[:1]] == frozen_ids[:1]
        and any(item.cohort_id not in frozen_ids for item in other.frozen_cohorts)
    ]
    start, end = _find_build_interval(history, exchange)
    wipe_time = _find_wipe_time(history, site, end)
    if wipe_time <= min(listed_times, default=math.inf):
        return False
    additions = _list_additions(history, site, wipe_time, end)
    used_names = {path.name for path in used_paths}
    min_count = len({item.content for item in additions if item.end < start} - used_names)
    max_count = len({item.content for item in additions} - used_names)
    count = offer.waiting.addition_count
    return (
        waiting == {"reason": "next_release", "addition_count": count, "noisy_record_count": None}
        and max(1, min_count) <= count <= max_count
        and not _is_past_deadline(history, exchange.node, additions, start, end)
    )


def _find_build_interval(history: History, exchange: Exchange) -> tuple[float, float]:
    """The offer in `exchange` shows the site's directory at some time in the returned interval."""
    for report in reversed(history.reports):
        if (report.kind, report.node) == ("directory_copy", exchange.node) and report.end < exchange.start:
            return report.start, report.end
    tag_times = (
        item.start
        for item in history.exchanges
        if (item.node, item.path, item.query) == (exchange.node, LEDGER_PATH, OFFER_TAG_QUERY)
        and item.start < exchange.start
    )
    return max(tag_times, default=exchange.start), exchange.start


def _find_wipe_time(history: History, site: str, end: float) -> float:
    """Return the time of the last wipe before `end`."""
    times = (item.time for item in history.faults if item.node == site and "wipe" in (item.kind, item.detail))
    return max((time for time in times if time < end), default=-math.inf)


def _list_additions(history: History, site: str, start: float, end: float) -> list[Report]:
    reports = (item for item in history.reports if (item.kind, item.node) == ("addition", site))
    return [item for item in reports if start < item.start < end]


def _is_past_deadline(history: History, node: str, additions: list[Report], start: float, end: float) -> bool:
    """Return whether the node's clock was 14 days past all `additions` from `start` to `end`."""
    jump_times = {
        item.time
        for item in history.faults
        if (item.kind, item.node) == ("clock_jump", node)
        and ast.literal_eval(item.detail)["clock_offset"] >= MAX_WAITING_ADDITION_COUNT * DAY
    }
    intervals = [
        item
        for item in history.conditions
        if item.node == node and (item.kind == "records_due" or item.start in jump_times)
    ]
    return any(item.start + _CLOCK_DELAY < start and end < item.end for item in intervals) and not any(
        item.start < addition.end and addition.start < item.end + _CLOCK_DELAY
        for item in intervals
        for addition in additions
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
            lost_names = _find_lost_names(observations.history, site, condition.start)
            if absent_paths := {path for path in night_paths if path.name not in lost_names} - paths:
                yield f"graph {search_id} lacks {len(absent_paths)} nights of records during {condition}"


def _find_lost_names(history: History, site: str, end: float) -> set[str]:
    """Return the exports that were added before the last wipe, and not again before `end`."""
    wipe_time = _find_wipe_time(history, site, end)
    earlier_names = {item.content for item in _list_additions(history, site, -math.inf, wipe_time)}
    return earlier_names - {item.content for item in _list_additions(history, site, wipe_time, end)}
