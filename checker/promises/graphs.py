"""P2: a graph has one roster version, is final, and the latest graph never goes back."""

import hashlib
import tempfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

import msgspec

from checker.exports import Exports
from checker.history import Exchange
from checker.observations import Observations
from checker.promises.disclosure import MIN_RECORD_COUNT
from checker.wire import FINAL_STATES, Json, canonicalize_key, list_graph_tests
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.settings import Thresholds

# The other fields of a summary depend on the thresholds, and a read of tests has the default ones.
_COUNTS = ("record_count", "site_count")
_STATISTICS = ("effect", "heterogeneity", *_COUNTS)


def check_graphs(observations: Observations, exports: Exports) -> Iterator[str]:
    yield from _check_statuses(observations)
    yield from _check_graph_reads(observations)
    yield from _check_latest_graph(observations)
    yield from _check_bundles(observations)
    tests = {key: test for _, key, test in observations.test_reads if test}
    for search_id, graph in observations.graphs.items():
        yield from _check_roster(observations, search_id, graph)
        if graph.get("baseline"):
            yield f"the baseline of graph {search_id} makes it depend on an earlier search"
        if graph["settings"]["kind"] != "stored_only":
            yield from _check_snapshots(observations, exports, search_id, graph)
        has_default_effect = graph["settings"]["thresholds"]["min_effect"] == Thresholds().min_effect
        names = (*_STATISTICS, "log_p") if has_default_effect else _STATISTICS
        for key, summary in list_graph_tests(graph):
            test = tests.get((graph["roster_version"], canonicalize_key(key)))
            if test is None:
                yield f"graph {search_id} cites {key}, which is not decided under its roster"
            elif summary and any(summary[name] != test["summary"][name] for name in names):
                yield f"graph {search_id} cites {summary}, but its roster decided {test['summary']}"


def _check_statuses(observations: Observations) -> Iterator[str]:
    for search_id, reads in observations.statuses.items():
        final_read, final = next((read for read in reads if read[1]["state"] in FINAL_STATES), (None, {}))
        last_versions = observations.last_statuses[search_id]["roster_versions"]
        for exchange, status in reads:
            is_after_end = final_read and (final_read.end < exchange.start or status["state"] in FINAL_STATES)
            if is_after_end and any(status[name] != final[name] for name in ("state", "roster_version")):
                yield f"{search_id} was {final['state']} in {final_read} but {status['state']} in {exchange}"
            if not set(status["roster_versions"]) <= set(last_versions):
                yield f"{search_id} lost one of the roster versions that {exchange} showed"
    lasting_statuses = {
        search_id: reads
        for search_id, reads in observations.statuses.items()
        if not observations.plan.has_short_retention
        or observations.last_statuses[search_id]["state"] != "cancelled"
    }
    for exchange, search_id in observations.find_exchanges(r"/v1/searches/([^/]+).*"):
        reads = lasting_statuses.get(search_id, [])
        is_missing = exchange.status == 404 and not observations.is_archived(search_id, exchange)
        if is_missing and reads and reads[0][0].end < exchange.start:
            yield f"search {search_id} was confirmed in {reads[0][0]} but not found in {exchange}"
    for exchange, _, listing in observations.find_responses(r"/v1/searches()"):
        confirmed = {key for key, reads in lasting_statuses.items() if reads[0][0].end < exchange.start}
        confirmed = {key for key in confirmed if not observations.is_archived(key, exchange)}
        if lost_ids := confirmed - {status["search_id"] for status in listing}:
            yield f"confirmed searches {sorted(lost_ids)} are not in {exchange}"


def _check_graph_reads(observations: Observations) -> Iterator[str]:
    first_reads: dict[str, Exchange] = {}
    for exchange, requested_id, published in sorted(observations.graph_reads, key=lambda read: read[0].end):
        search_id = published["search_id"]
        first_reads.setdefault(search_id, exchange)
        if requested_id not in ("latest", search_id) or published["graph"] != observations.graphs[search_id]:
            yield f"{exchange} returned another graph than other reads of search {search_id}"
    for search_id, first_read in first_reads.items():
        graph = observations.graphs[search_id]
        expected = ("published", graph["roster_version"], graph["settings"])
        for exchange, status in observations.statuses.get(search_id, []):
            actual = (status["state"], status["roster_version"], status["settings"])
            if (exchange.start > first_read.end or status["state"] in FINAL_STATES) and actual != expected:
                yield f"{first_read} served {search_id} as {expected[:2]}, but {exchange} has {actual[:2]}"
                break
    for exchange, search_id in observations.find_exchanges(r"/v1/graphs/([^/]+)"):
        if (
            exchange.status == 404
            and not observations.is_archived(search_id, exchange)
            and search_id in first_reads
            and first_reads[search_id].end < exchange.start
        ):
            yield f"graph {search_id} was read in {first_reads[search_id]} but not found in {exchange}"


def _check_latest_graph(observations: Observations) -> Iterator[str]:
    """The latest graph is that of the last submitted among the published official searches."""
    submission_times = {
        search_id: observations.get_submission_interval(search_id)[0]
        for search_id, status in observations.last_statuses.items()
        if status["settings"]["kind"] == "official"
    }
    sightings = [(exchange, published["search_id"]) for exchange, _, published in observations.graph_reads]
    for search_id, reads in observations.statuses.items():
        sightings += [(exchange, search_id) for exchange, status in reads if status["state"] == "published"]
    known_since = {key: exchange for exchange, key in sorted(sightings, key=lambda item: -item[0].end)}
    for exchange, _ in observations.find_exchanges(r"/v1/graphs/(latest)"):
        known_ids = [key for key in submission_times if key in known_since]
        known_ids = [key for key in known_ids if known_since[key].end < exchange.start]
        newest_id = max(known_ids, key=submission_times.__getitem__, default=None)
        if exchange.status == 404 and newest_id:
            yield f"{exchange} found no graph after {known_since[newest_id]} showed {newest_id}"
        if not exchange.is_success:
            continue
        published = observations.decode_json(exchange.response)
        if (search_id := published["search_id"]) not in submission_times:
            yield f"{exchange} returned {search_id}, which is not an official search"
        elif (
            newest_id
            and not published["possibly_not_latest"]
            and submission_times[search_id] < submission_times[newest_id]
        ):
            yield f"{exchange} returned {search_id} unlabelled after {known_since[newest_id]} had {newest_id}"


def _check_bundles(observations: Observations) -> Iterator[str]:
    """The signed answers and the tests behind a graph survive the faults."""
    for exchange, search_id in observations.find_exchanges(r"/v1/graphs/([^/]+)/evidence\.zip"):
        if exchange.is_success:
            with tempfile.NamedTemporaryFile() as file:
                (path := Path(file.name)).write_bytes(exchange.response)
                with zipfile.ZipFile(path) as bundle:
                    if msgspec.json.decode(bundle.read("graph.json")) != observations.graphs[search_id]:
                        yield f"the evidence bundle in {exchange} holds another graph"
                report = verify_bundle(path)
            if report.outcome == "failed":
                checks = [check for check in report.checks if check.outcome == "failed"]
                yield f"the evidence bundle in {exchange} fails verification: {checks}"


def _check_snapshots(
    observations: Observations, exports: Exports, search_id: str, graph: Json
) -> Iterator[str]:
    """A site's cohorts are all the releasable ones of an offer that was still valid at the submission."""
    small_ids = {
        key for key, paths in exports.paths.items() if exports.count_records(*paths) < MIN_RECORD_COUNT
    }
    # Only a graph that says so may use a site's previous export, and only in the first 14 days of a quarter.
    # A run starts later in its quarter.
    has_other_dates = any(fault.kind in ("clock_jump", "new_year") for fault in observations.history.faults)
    refreshed_names = {
        item["name"]
        for item in graph.get("site_records", ())
        if has_other_dates and item["waiting"].get("has_waiting_refresh")
    }
    for site in observations.rosters.get(graph["roster_version"], {}).get("sites", ()):
        snapshots = [
            [cohort.cohort_id for cohort in export.cohorts if cohort.cohort_id not in small_ids]
            for offer in observations.list_valid_offers(search_id, site["name"])
            for export in (offer, offer.previous_export if site["name"] in refreshed_names else None)
            if export
        ]
        if (cohort_ids := [cohort["cohort_id"] for cohort in site["cohorts"]]) not in snapshots:
            yield f"graph {search_id} has cohorts {cohort_ids} of {site['name']}, not its current snapshot"


def _check_roster(observations: Observations, search_id: str, graph: Json) -> Iterator[str]:
    version = graph["roster_version"]
    if (roster := observations.rosters.get(version)) is None:
        yield f"no replica served roster {version} of graph {search_id}"
        return
    if not hashlib.sha256(msgspec.json.encode(roster, order="sorted")).hexdigest().startswith(version):
        yield f"the content of roster {version} does not have that hash"
    if graph["sites"] != [site["name"] for site in roster["sites"]]:
        yield f"graph {search_id} names sites {graph['sites']}, which are not those of roster {version}"
    named_sites = graph["sites"] + [site["name"] for site in graph["excluded_sites"]]
    if sorted(named_sites) != sorted(observations.plan.lifetime_rhos):
        yield f"graph {search_id} does not name each site once, as included or excluded: {named_sites}"
