"""Defines a complete copy of a published search, for both `cluster archive` and the replicas."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from fedcausal.api.endpoints import SearchStatus
from fedcausal.evidence.bundle.archive import (
    ANSWER_PREFIX,
    FIT_PREFIX,
    GRAPH_NAME,
    PLAN_PREFIX,
    TEST_PREFIX,
    BundleReader,
)
from fedcausal.protocol.encoding import compute_digest


def compute_evidence_digest(bundle_path: Path) -> str:
    with BundleReader(bundle_path) as bundle:
        return combine_evidence_digests(bundle.manifest.digests)


def combine_evidence_digests(digests: Mapping[str, str]) -> str:
    """Hash the manifest's digests of the graph and its inputs. keys.json can gain signatures later."""
    names = sorted(
        name
        for name in digests
        if name.startswith((ANSWER_PREFIX, FIT_PREFIX, GRAPH_NAME, PLAN_PREFIX, TEST_PREFIX))
    )
    return compute_digest("".join(digests[name] for name in names).encode())


def list_exclusive_rosters(search: SearchStatus, searches: Iterable[SearchStatus]) -> list[str]:
    """Return the roster versions of `search` that no other published search keeps from expiring."""
    kept_versions = {
        version
        for other in searches
        if other.state == "published" and other.search_id != search.search_id
        for version in other.roster_versions
    }
    return [version for version in search.roster_versions if version not in kept_versions]
