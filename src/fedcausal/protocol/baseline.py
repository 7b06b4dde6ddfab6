"""What graphs of test code versions 3 and 4 took over from earlier ones. Variables are dictionary indices."""

import msgspec

Variables = tuple[int, ...]


class SearchState(msgspec.Struct, frozen=True, omit_defaults=True):
    """The choices of a search that its edges and separations do not show."""

    order: Variables
    # One element for each variable of the dictionary.
    parents: tuple[Variables, ...]
    # The row-level queries of this search and of those that it continues. A regression starts with x and y.
    tables: tuple[Variables, ...]
    regressions: tuple[Variables, ...]
    # The other orders that the search compared its claims with.
    rival_orders: tuple[Variables, ...] = ()


class Baseline(msgspec.Struct, frozen=True):
    """An input of a search. It proposes tests and raises thresholds, and is no evidence."""

    # Of the graph that it was taken from.
    roster_version: str
    # The records of the search that chose the order.
    order_record_count: int
    state: SearchState
    # Each separating set of a moment test, with its pairs as x, y, x, y, ...
    separators: tuple[tuple[Variables, Variables], ...]
    # Pairs a, b, a, b, ...: those that row-level tests separate, the listed ones, and each mark's ends at b.
    row_level_separations: Variables
    edges: Variables
    arrows: Variables
    tails: Variables
