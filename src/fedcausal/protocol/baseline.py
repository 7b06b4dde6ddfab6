"""What a search takes over from an earlier official graph. Variables are indices of the dictionary."""

import msgspec

Variables = tuple[int, ...]


class SearchState(msgspec.Struct, frozen=True):
    """The choices of a search that its edges and separations do not show."""

    order: Variables
    # One element for each variable of the dictionary.
    parents: tuple[Variables, ...]


class Baseline(msgspec.Struct, frozen=True):
    """An input of a search. It proposes tests and shifts thresholds, and is no evidence."""

    # Of the graph that it was taken from.
    roster_version: str
    # The records of the search that chose the order.
    order_record_count: int
    state: SearchState
    # Each separating set of a moment test, with its pairs as x, y, x, y, ...
    separators: tuple[tuple[Variables, Variables], ...]
    # Pairs a, b, a, b, ...: the listed pairs, and the ends at b with each mark.
    edges: Variables
    arrows: Variables
    tails: Variables
