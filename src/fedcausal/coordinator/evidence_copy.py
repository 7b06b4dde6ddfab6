"""Defines a complete copy of a published search, for both `cluster archive` and the replicas."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from fedcausal.api.endpoints import SearchStatus
from fedcausal.evidence.bundle.archive import (
    ANSWER_PREFIX,
    EXPLANATIONS_NAME,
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


def list_evidence_digests(digests: Mapping[str, str]) -> list[str]:
    """Select the manifest's digests of the graph, its inputs and results. keys.json can gain signatures."""
    prefixes = ANSWER_PREFIX, EXPLANATIONS_NAME, FIT_PREFIX, GRAPH_NAME, PLAN_PREFIX, TEST_PREFIX
    return [digests[name] for name in sorted(digests) if name.startswith(prefixes)]


def combine_evidence_digests(digests: Mapping[str, str]) -> str:
    return compute_digest("".join(list_evidence_digests(digests)).encode())


def list_exclusive_rosters(search: SearchStatus, searches: Iterable[SearchStatus]) -> list[str]:
    """Return the roster versions of `search` that no other published search keeps from expiring."""
    kept_versions = {
        version
        for other in searches
        if other.state == "published" and other.search_id != search.search_id
        for version in other.roster_versions
    }
    return [version for version in search.roster_versions if version not in kept_versions]
