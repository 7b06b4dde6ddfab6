"""What the tests say about ancestry. These statements hold whichever other variables are observed."""

from enum import Enum
from typing import NamedTuple

from fedcausal.search.runner import IndexKey


class FactKind(Enum):
    # Of the variables (x, middle, y), middle is an ancestor of neither x nor y.
    COLLIDER = "collider"
    # Of the variables (x, middle, y), middle is an ancestor of x or of y.
    NONCOLLIDER = "non-collider"
    # Of the variables (x, y), one is an ancestor of the other. PC assumes it of adjacent pairs.
    UNCONFOUNDED = "unconfounded pair"


class Fact(NamedTuple):
    kind: FactKind
    variables: tuple[int, ...]
    # The gap between the effects of the dependent and the independent test. In a conflict the
    # fact with the smallest gap is discarded.
    credibility: float = float("inf")
    # Whether the fact rests on tests of middle with each end, instead of tests of x with y.
    is_indirect: bool = False
    # The tests behind the fact besides those of the triple itself.
    further_tests: tuple[IndexKey, ...] = ()
