"""P1: a decided test is read identically ever after."""

from collections import defaultdict
from collections.abc import Iterator
from urllib.parse import parse_qs

from checker.history import Exchange
from checker.observations import Observations
from checker.wire import CanonicalKey, Json, canonicalize_key, list_graph_tests
from checker.workload import AUDITOR_NAME

# Roster version and test key.
_Key = tuple[str, CanonicalKey]


def check_decided_tests(observations: Observations) -> Iterator[str]:
    reads = observations.test_reads
    decided_by: dict[_Key, Exchange] = {}
    first_tests: dict[_Key, Json] = {}
    for exchange, key, test in sorted(reads, key=lambda read: read[0].end):
        if test is not None:
            decided_by.setdefault(key, exchange)
            first_test = first_tests.setdefault(key, test)
            if first_test != test:
                yield f"test {key} was {first_test} in {decided_by[key]} and {test} in {exchange}"
    for exchange, _, published in {
        read[2]["search_id"]: read for read in observations.graph_reads[::-1]
    }.values():
        for cited_key, _ in list_graph_tests(published["graph"]):
            key = published["graph"]["roster_version"], canonicalize_key(cited_key)
            decided_by[key] = min(decided_by.get(key, exchange), exchange, key=lambda item: item.end)
    for exchange, key, test in reads:
        if test is None and key in decided_by and decided_by[key].end < exchange.start:
            yield f"test {key} was decided in {decided_by[key]} but undecided in {exchange}"
    yield from _check_pages(observations)
    yield from _check_final_listings(reads, decided_by)


def _check_pages(observations: Observations) -> Iterator[str]:
    """The order of decision is fixed, and the count never falls."""
    keys: dict[tuple[str, int], Json] = {}
    counts: dict[str, list[tuple[Exchange, int]]] = defaultdict(list)
    for exchange, version, page in observations.find_responses(r"/v1/rosters/(\w+)/tests"):
        for index, test in enumerate(page["tests"], int(parse_qs(exchange.query)["offset"][0])):
            if keys.setdefault((version, index), test["summary"]["key"]) != test["summary"]["key"]:
                yield f"test {index} of roster {version} changed its key in {exchange}"
                break
        for earlier, count in counts[version]:
            if earlier.end < exchange.start and count > page["total_count"]:
                yield f"{earlier} counted {count} tests, but {exchange} only {page['total_count']}"
                break
        counts[version].append((exchange, page["total_count"]))
    for exchange, version in observations.find_exchanges(r"/v1/rosters/(\w+).*"):
        # Analysts ask only for versions that a replica has named to them.
        if exchange.status == 404 and not (
            exchange.path.endswith("/decide") and observations.is_roster_archived(version, exchange)
        ):
            yield f"roster {version} was not found in {exchange}"


def _check_final_listings(
    reads: list[tuple[Exchange, _Key, Json | None]], decided_by: dict[_Key, Exchange]
) -> Iterator[str]:
    listed: dict[str, set[_Key]] = defaultdict(set)
    for exchange, key, _ in reads:
        if exchange.actor == AUDITOR_NAME:
            listed[exchange.replica_url].add(key)
    for url, keys in listed.items():
        # A concurrent audit of another replica may see a decision that arrived late.
        expected = {key for key, exchange in decided_by.items() if exchange.actor != AUDITOR_NAME}
        start = min(exchange.start for exchange, _, _ in reads if exchange.actor == AUDITOR_NAME)
        if lost := [key for key in expected - keys if decided_by[key].end < start]:
            yield f"{len(lost)} decided tests are not in the final listing of {url}, such as {min(lost)}"
