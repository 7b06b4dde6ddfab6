"""`fedcausal cluster archive`. A search is deleted only once a complete, durable and checked copy exists."""

import tempfile
from pathlib import Path

from fedcausal.evidence.bundle import GRAPH_NAME, BundleReader
from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.local_graph import read_graph_file
from fedcausal.evidence.verification import verify_bundle
from fedcausal.evidence.wording import join_names
from fedcausal.protocol import api
from fedcausal.protocol.connection import Connection
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import create_directory, write_atomically
from fedcausal.protocol.graph_document import GraphDocument

_PAGE_SIZE = 1000
_EXPORT_TIMEOUT = 600.0
_MAX_FILE_NAME_BYTES = 255
_BUNDLE_NAME = "evidence.zip"


def archive_searches(connection: Connection, finished_before: float, output_directory: Path) -> list[str]:
    """Move published searches out of the cluster, as graph.json and evidence.zip. Return their ids.

    The latest official graph stays. So does a search that cannot be copied whole: InputError names each
    such search, after all the others are moved.
    """
    moved_ids, problems = [], []
    for search_id in _list_old_search_ids(connection, finished_before):
        try:
            _copy_search(connection, search_id, output_directory / build_directory_name(search_id))
            api.DELETE_SEARCH.call(connection, search_id=search_id)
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


def _list_old_search_ids(connection: Connection, finished_before: float) -> list[str]:
    searches: list[api.SearchStatus] = []
    while page := api.LIST_SEARCHES.call(connection, api.SearchListRequest(len(searches), _PAGE_SIZE)):
        searches += page
    return list(
        dict.fromkeys(
            search.search_id
            for search in searches
            if search.state == "published"
            and not search.is_official
            and (search.finished_at or 0) < finished_before
        )
    )


def _copy_search(connection: Connection, search_id: str, directory: Path) -> None:
    """Raise InputError, and change nothing in `directory`, unless it can hold all the search's evidence."""
    create_directory(directory.parent)
    content = api.GET_EVIDENCE_BUNDLE.call(connection, timeout=_EXPORT_TIMEOUT, search_id=search_id)
    with tempfile.TemporaryDirectory(dir=directory.parent, prefix=".download-") as download_directory:
        download_path, bundle_path = Path(download_directory, _BUNDLE_NAME), directory / _BUNDLE_NAME
        download_path.write_bytes(content)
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
        try:
            _check_bundle(bundle_path)
            content = bundle_path.read_bytes()
        except InputError:
            _check_bundle(download_path)
    create_directory(directory)
    write_atomically(bundle_path, content)
    with BundleReader(bundle_path) as bundle:
        write_atomically(directory / GRAPH_NAME, bundle.read_member(GRAPH_NAME))


def _read_archived_graphs(directory: Path) -> list[GraphDocument]:
    """A damaged bundle is left out only if graph.json identifies the graph."""
    graph_path, bundle_path = directory / GRAPH_NAME, directory / _BUNDLE_NAME
    graphs = [read_graph_file(graph_path)] if graph_path.exists() else []
    try:
        with BundleReader(bundle_path) as bundle:
            graphs.append(bundle.read_graph())
    except InputError:
        if bundle_path.exists() and not graphs:
            raise
    return graphs


def _check_bundle(path: Path) -> None:
    with BundleReader(path) as bundle:
        if sites := bundle.manifest.withheld_sites:
            raise InputError(
                f"its bundle lacks the answers of {join_names(sites)}, whose consent to evidence bundles is "
                "withdrawn, or not confirmed since a restore or a recovery of the site"
            )
    for check in verify_bundle(path).checks:
        if check.outcome == "failed" and check.name != "copy":
            raise InputError(f"its bundle fails the check {check.name!r}: {check.problems[0]}")
