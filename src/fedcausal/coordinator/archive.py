"""`fedcausal cluster archive`. A search is deleted only once a complete, durable and checked copy exists."""

import gzip
import tempfile
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from fedcausal.api import endpoints as api
from fedcausal.coordinator.evidence_copy import (
    compute_evidence_digest,
    list_evidence_digests,
    list_exclusive_rosters,
)
from fedcausal.evidence.bundle.archive import GRAPH_NAME, KEYS_NAME, TEST_PREFIX, BundleReader, CohortKey
from fedcausal.evidence.bundle.verifier_files import save_verifier
from fedcausal.evidence.concealment import CONCEALED_FLAG, Concealment
from fedcausal.evidence.local_graph import read_graph_file
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.graph.phrases import join_names
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.protocol.files import create_directory, write_atomically
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.transport.connection import Connection
from fedcausal.transport.transfer import Transfer

_PAGE_SIZE = 1000
_EXPORT_TIMEOUT = 600.0
_MAX_FILE_NAME_BYTES = 255
_BUNDLE_NAME = "evidence.zip"


def archive_searches(connection: Connection, finished_before: float, output_directory: Path) -> list[str]:
    """Move published searches out of the cluster, with their bundles and verifiers. Return their ids.

    The latest official graph stays. So does a search that cannot be copied whole: InputError names each
    such search, after all the others are moved.
    """
    moved_ids, problems = [], []
    searches = _list_published_searches(connection)
    for search_id, search in list(searches.items()):
        if search.is_official or (search.finished_at or 0) >= finished_before:
            continue
        try:
            directory = output_directory / build_directory_name(search_id)
            _copy_search(connection, search_id, directory)
            test_counts = {
                version: _copy_other_tests(connection, version, directory)
                for version in list_exclusive_rosters(search, searches.values())
            }
            request = api.DeletionRequest(compute_evidence_digest(directory / _BUNDLE_NAME), test_counts)
            api.DELETE_SEARCH.call(connection, request, _EXPORT_TIMEOUT, search_id=search_id)
            del searches[search_id]
            moved_ids.append(search_id)
        except InputError as error:
            problems.append(f"\n  {search_id!r}: {error}")
    if problems:
        raise InputError(
            f"moved {len(moved_ids)} searches to {output_directory}; these stay in the cluster:"
            + "".join(problems)
        )
    return moved_ids


def build_directory_name(search_id: str) -> str:
    """Return the id, or its start and its digest if it is too long for a file name."""
    encoded = api.check_name(search_id).encode()
    if len(encoded) <= _MAX_FILE_NAME_BYTES:
        return search_id
    return f"{encoded[:200].decode(errors='ignore')}-{compute_digest(encoded)[:32]}"


def _list_published_searches(connection: Connection) -> dict[str, api.SearchStatus]:
    """Oldest first, so that a roster's last search to be moved is the one whose bundle has the most tests."""
    searches: list[api.SearchStatus] = []
    while page := api.LIST_SEARCHES.call(connection, api.SearchListRequest(len(searches), _PAGE_SIZE)):
        searches += page
    return {search.search_id: search for search in reversed(searches) if search.state == "published"}


def _copy_other_tests(connection: Connection, roster_version: str, directory: Path) -> int:
    """Write the roster's decided tests that the bundle lacks. Return the number of all its tests."""
    offset = _count_bundled_tests(directory / _BUNDLE_NAME, roster_version)
    # Releases before 0.4.0 let a replaced roster expire.
    with suppress(NotFoundError):
        while True:
            request = api.TestPageRequest(offset, api.MAX_TEST_KEY_COUNT)
            tests = api.LIST_TESTS.call(
                connection, request, _EXPORT_TIMEOUT, roster_version=roster_version
            ).tests
            if not tests:
                break
            if any(CONCEALED_FLAG in test.summary.flags for test in tests):
                raise InputError(f"a site withholds the evidence of tests of its roster {roster_version}")
            content = msgspec.json.encode(tests)
            # With the digest in the name, a copy never overwrites different tests.
            name = f"tests-{roster_version}-{offset:09d}-{compute_digest(content)[:16]}.json.gz"
            write_atomically(directory / name, gzip.compress(content))
            offset += len(tests)
    return offset


def _count_bundled_tests(bundle_path: Path, roster_version: str) -> int:
    """A bundle holds a prefix of the tests of its graph's roster."""
    with BundleReader(bundle_path) as bundle:
        if bundle.manifest.roster_version != roster_version:
            return 0
        return len(DecidedTests(map(bundle.read_member, bundle.list_members(TEST_PREFIX))))


def _copy_search(connection: Connection, search_id: str, directory: Path) -> None:
    """Raise InputError, and change nothing in `directory`, unless it can hold all the search's evidence."""
    create_directory(directory.parent)
    with tempfile.TemporaryDirectory(dir=directory.parent, prefix=".download-") as download_directory:
        download_path, bundle_path = Path(download_directory, _BUNDLE_NAME), directory / _BUNDLE_NAME
        with download_path.open("wb") as file:
            api.GET_EVIDENCE_BUNDLE.send_request(
                connection, None, _EXPORT_TIMEOUT, transfer=Transfer(file), search_id=search_id
            )
        with BundleReader(download_path) as bundle:
            graph = bundle.read_graph()
            # The copies may differ in which sites they conceal.
            concealment = Concealment(bundle.read_roster(), graph.sites)
        # An archived search's id can be used again, and the archive is the earlier search's only copy.
        if any(
            concealment.conceal_graph(archived) != concealment.conceal_graph(graph)
            for archived in _read_archived_graphs(directory)
        ):
            raise InputError(f"{directory} holds another graph; archive the search to another directory")
        sites = {site.name: site for site in api.LIST_SITES.call(connection)}
        if _should_keep_bundle(bundle_path, download_path):
            source_path = bundle_path
        else:
            _check_bundle(source_path := download_path, sites)
        create_directory(directory)
        with source_path.open("rb") as source:
            write_atomically(bundle_path, source)
    with BundleReader(bundle_path) as bundle:
        write_atomically(directory / GRAPH_NAME, bundle.read_member(GRAPH_NAME))
    save_verifier(
        bundle_path,
        lambda name: api.GET_VERIFIER_FILE.call(
            connection, None, _EXPORT_TIMEOUT, search_id=search_id, file_name=name
        ),
    )


def _should_keep_bundle(archived_path: Path, download_path: Path) -> bool:
    """Keep an intact copy, unless the download has all of its evidence and more."""
    try:
        _check_bundle(archived_path, None)
    except InputError:
        return False
    with BundleReader(archived_path) as archived, BundleReader(download_path) as download:
        digests = [set(list_evidence_digests(item.manifest.digests)) for item in (archived, download)]
    return not digests[0] < digests[1]


def _read_archived_graphs(directory: Path) -> list[GraphDocument]:
    """A damaged bundle is left out only if graph.json identifies the graph.

    A graph.json with its bundle's roster and settings is a copy, possibly re-encoded by an earlier release.
    """
    graph_path, bundle_path = directory / GRAPH_NAME, directory / _BUNDLE_NAME
    graphs = [read_graph_file(graph_path)] if graph_path.exists() else []
    try:
        with BundleReader(bundle_path) as bundle:
            bundled = bundle.read_graph()
    except InputError:
        if bundle_path.exists() and not graphs:
            raise
        return graphs
    inputs = bundled.roster_version, bundled.settings
    return [bundled, *(graph for graph in graphs if (graph.roster_version, graph.settings) != inputs)]


def _may_be_signed_later(key: CohortKey, site: api.SiteStatus) -> bool:
    """A site that signs other cohorts is upgraded already, and no longer has this one."""
    if site.state == "revoked":
        return False
    return not site.signed_cohort_ids or key.cohort_id in site.signed_cohort_ids


def _check_bundle(path: Path, sites: Mapping[str, api.SiteStatus] | None) -> None:
    """With `sites`, a cohort may lack a signature that its site will never send."""
    with BundleReader(path) as bundle:
        if withheld_sites := bundle.manifest.withheld_sites:
            raise InputError(
                f"its bundle lacks the answers of {join_names(withheld_sites)}, whose consent to evidence "
                "bundles is withdrawn, or not confirmed since a restore or a recovery of the site. For a "
                "site that has left, see `fedcausal cluster confirm-consent`"
            )
        # A site adds these signatures when it is upgraded. An unsigned bundle never gets them.
        keys = bundle.read_json(KEYS_NAME, list[CohortKey]) if bundle.manifest.origin else []
        unsigned = [key for key in keys if not key.signature]
        awaited = [key for key in unsigned if sites is None or _may_be_signed_later(key, sites[key.site])]
        if unsigned_sites := sorted({key.site for key in awaited}):
            raise InputError(
                f"its bundle lacks the cohort signatures of {join_names(unsigned_sites)}, which a site sends "
                "once it serves with release 0.4.0 or later. If it has left for good, revoke it"
            )
    for check in verify_bundle(path).checks:
        if check.outcome == "failed" and check.name not in ("copy", "verifier"):
            raise InputError(f"its bundle fails the check {check.name!r}: {check.problems[0]}")
