"""Rosters: the immutable inputs that every test of a graph is computed from."""

from functools import cached_property
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedcausal.protocol.dictionary import MAX_VARIABLE_COUNT, Dictionary
from fedcausal.protocol.encoding import compute_digest, encode_canonical

# Increment when an answer's bytes can change for the same data. It is part of every cohort id, so the
# next search is charged like a refresh. Increment TEST_CODE_VERSION with it, which retires stored rosters.
ANSWER_CODE_VERSION = 3
# Increment when a test's record, or the graph, can change for the same answers. That costs no budget.
TEST_CODE_VERSION = 7


class NoisePlan(msgspec.Struct, frozen=True):
    """Fixed for a cohort when it is frozen. The rho of every query is a function of this plan."""

    # The zCDP budget that the cohort's first search plans to use.
    search_rho: float = 0.125
    min_record_count: int = 10


class Cohort(msgspec.Struct, frozen=True):
    """A frozen set of patients, disjoint from the site's other cohorts. A stratum in every test."""

    # A keyed hash of the content.
    cohort_id: str
    # The dictionary variables that the steward approved and the cohort has a column for, ascending.
    variable_names: Annotated[tuple[str, ...], Meta(max_length=MAX_VARIABLE_COUNT)]
    noise_plan: NoisePlan


class RosterCohort(Cohort, frozen=True):
    # From the answer to CountQuery.
    noisy_record_count: int


class RosterSite(msgspec.Struct, frozen=True):
    name: str
    # The site's snapshot: its first cohort and those added since.
    cohorts: tuple[RosterCohort, ...]

    @property
    def noisy_record_count(self) -> int:
        return sum(cohort.noisy_record_count for cohort in self.cohorts)

    @property
    def variable_names(self) -> frozenset[str]:
        return frozenset(name for cohort in self.cohorts for name in cohort.variable_names)


class Roster(msgspec.Struct, frozen=True, dict=True):
    dictionary: Dictionary
    # Ascending by name.
    sites: tuple[RosterSite, ...]
    test_code_version: int = TEST_CODE_VERSION

    def __post_init__(self) -> None:
        names = [site.name for site in self.sites]
        if names != sorted(set(names)):
            raise ValueError("roster sites must have distinct names, in ascending order")

    @cached_property
    def version(self) -> str:
        """A hash of the content: the same sites, snapshots and plans always give the same version."""
        return compute_digest(encode_canonical(self))[:32]


_Count = Annotated[int, Meta(ge=0, le=1 << 53)]


class WaitingRecords(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a site has frozen and no test uses yet. It is no part of a roster, because it changes no test."""

    # What the additions wait for. `next_search` is a release that no search has asked for yet.
    reason: Literal["", "next_release", "too_few_records", "budget", "next_search"] = ""
    addition_count: _Count = 0
    # None if the count is withheld, because it is too small or was not paid for.
    noisy_record_count: _Count | None = 0
    # A newer snapshot is frozen, and the budget does not cover it.
    has_waiting_refresh: bool = False


class ExcludedSite(msgspec.Struct, frozen=True):
    name: str
    # Such as too_few_records, timeout, over_budget, withdrawn, snapshot_changed or not_approved.
    reason: str
    detail: str = ""
