"""The result of a check: a pair that stays unresolved, the reason, and the tests that show it."""

from enum import IntEnum
from typing import Generic, NamedTuple, TypeVar

Key = TypeVar("Key")


class UnresolvedReason(IntEnum):
    """Why a check withdraws a pair's claim."""

    NONE = 0
    ONE_SITE = 1
    SUBSTITUTE = 2
    LOST_SITES = 3
    PARENTS = 4
    IRREGULAR = 5
    BOUND = 6
    RIVAL = 7
    SPARSE = 8
    SUBGROUP = 9
    SUBGROUP_VARIANCE = 10
    INCOMPLETE = 11
    INTERACTION = 12
    POLYNOMIALS = 13
    CURVATURE = 14
    DERIVED_PATH = 15
    DETERMINED = 16
    COLLIDER = 17
    # The pair's deciding test has no verdict. Only the family skeleton records this as a finding.
    INCONCLUSIVE = 18


class Finding(NamedTuple, Generic[Key]):
    # Two variable indices.
    pair: tuple[int, int]
    code: UnresolvedReason
    tests: tuple[Key, ...]
    # The third variable that the reason names, such as a common cause with missing values.
    variable: int | None = None
