"""P2 for archives: a search leaves the cluster only with a complete copy that verifies.

`graphs.py` reports a search that is missing before the archive has its bundle.
"""

import gzip
from collections import defaultdict
from collections.abc import Iterator
from urllib.parse import parse_qs

import msgspec

from checker.observations import Observations
from checker.wire import Json
from fedcausal.evidence.bundle.archive import GRAPH_NAME, TEST_PREFIX, BundleReader
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.protocol.errors import InputError


def check_archives(observations: Observations) -> Iterator[str]:
    # By roster version. A bundle has the roster's first tests, in the order of decision.
    bundled_counts: dict[str, int] = defaultdict(int)
    for search_id in list_moved_searches(observations):
        try:
            yield from _check_bundle(observations, search_id, bundled_counts)
        except InputError as error:
            yield f"search {search_id} left the cluster without a readable bundle: {error}"
    yield from _check_other_tests(observations, bundled_counts)


def list_moved_searches(observations: Observations) -> list[str]:
    kept_ids = {status["search_id"] for status in _get_last_listing(observations)}
    return sorted(observations.archive_times.keys() - kept_ids)


def _get_last_listing(observations: Observations) -> list[Json]:
    listings = [listing for _, _, listing in observations.find_responses(r"/v1/searches()")]
    return list(listings[-1]) if listings else []


def _check_bundle(
    observations: Observations, search_id: str, bundled_counts: dict[str, int]
) -> Iterator[str]:
    path = observations.directory.get_archived_bundle_path(search_id)
    with BundleReader(path) as bundle:
        graph, version = msgspec.json.decode(bundle.read_member(GRAPH_NAME)), bundle.manifest.roster_version
        if graph != observations.graphs.get(search_id, graph):
            yield f"the archived bundle of search {search_id} holds another graph"
        if sites := bundle.manifest.withheld_sites:
            yield f"the archived bundle of search {search_id} lacks the answers of {sites}"
        test_count = len(DecidedTests(map(bundle.read_member, bundle.list_members(TEST_PREFIX))))
        bundled_counts[version] = max(bundled_counts[version], test_count)
    if checks := [check for check in verify_bundle(path).checks if check.outcome == "failed"]:
        yield f"the archived bundle of search {search_id} fails verification: {checks}"


def _check_other_tests(observations: Observations, bundled_counts: dict[str, int]) -> Iterator[str]:
    """A roster without a search will expire, so the archive needs every test that was listed for it."""
    versions = {
        version
        for search_id in list_moved_searches(observations)
        for version in observations.last_statuses[search_id]["roster_versions"]
    }
    versions -= {
        version for status in _get_last_listing(observations) for version in status["roster_versions"]
    }
    for version in sorted(versions):
        expected_records = {
            test["record"]
            for exchange, _, page in observations.find_responses(f"/v1/rosters/({version})/tests")
            for index, test in enumerate(page["tests"], int(parse_qs(exchange.query)["offset"][0]))
            if index >= bundled_counts[version]
        }
        archived_records = {
            test["record"]
            for path in observations.directory.archive_directory.glob(f"*/tests-{version}-*.json.gz")
            for test in msgspec.json.decode(gzip.decompress(path.read_bytes()))
        }
        if lost_records := expected_records - archived_records:
            yield f"the archive lacks {len(lost_records)} decided tests of roster {version}"
