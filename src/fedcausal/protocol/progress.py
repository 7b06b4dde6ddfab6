"""A search's progress. Apart from `api`, whose imports the pooled reference does not need."""

import msgspec


class SearchProgress(msgspec.Struct, frozen=True):
    phase: str = ""
    depth: int | None = None
    test_count: int = 0
    edge_count: int | None = None
    # Sites that owe answers to this search.
    pending_sites: tuple[str, ...] = ()
    # In order of first occurrence; summed over roster versions and leaders.
    phase_seconds: dict[str, float] = {}
    # During planning: the roster version of the round's sources.
    sources_version: str | msgspec.UnsetType = msgspec.UNSET
