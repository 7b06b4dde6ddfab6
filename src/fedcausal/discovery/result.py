"""What a search returns, and what it reports while it runs."""

from collections.abc import Callable
from dataclasses import dataclass

from fedcausal.protocol.graph_document import Conflict, Edge, Separation, TestKey


@dataclass(frozen=True)
class Progress:
    """Reported at the start of each phase, and after every few hundred tests."""

    # "order", "parents", "separators", "colliders" or "support".
    phase: str
    # The largest conditioning set so far.
    depth: int
    # The number of tests so far.
    test_count: int
    # The number of pairs that are observed together and not separated yet.
    edge_count: int


ProgressCallback = Callable[[Progress], None]


@dataclass(frozen=True)
class SearchResult:
    """The fields of a `GraphDocument` that the search determines, with the same names."""

    variables: tuple[str, ...]
    latent_variables: tuple[str, ...]
    # `Edge.weakest_test` is None, because only the caller holds test records: see `weakest_tests`.
    edges: tuple[Edge, ...]
    # One element for each edge. None if no test of the pair could be run.
    weakest_tests: tuple[TestKey | None, ...]
    separated: tuple[Separation, ...]
    never_observed: tuple[tuple[str, str], ...]
    bounded_pairs: tuple[tuple[str, str], ...]
    conflicts: tuple[Conflict, ...]
    notes: tuple[str, ...]
    test_count: int
    consistent_graphs: tuple[tuple[Edge, ...], ...] = ()
