"""Rosters: the immutable inputs that every test of a graph is computed from."""

from collections.abc import Collection, Iterator
from datetime import date
from functools import cached_property
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from fedcausal.protocol.dictionary import MAX_VARIABLE_COUNT, Dictionary, Variable
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.epochs import EPOCH_EXPORT_FLOOR_SHARE, Price
from fedcausal.protocol.extraction import Extraction

# Increment when an answer's bytes can change for the same data. Searches then exclude the sites that are not
# upgraded. Increment TEST_CODE_VERSION with it, which retires stored rosters.
ANSWER_CODE_VERSION = 5
# Paid answers of this version or a later one stay in use, so all code must read them as their release did.
# It is part of every cohort id, so raising it makes each site pay again. See journal/answer-versions.md.
MIN_ANSWER_CODE_VERSION = 4
# Increment when a test's record, or the graph, can change for the same answers. That costs no budget.
TEST_CODE_VERSION = 12


class NoisePlan(msgspec.Struct, frozen=True):
    """Fixed for a cohort when it is frozen. The price of every round is a function of this plan."""

    # The zCDP cost of all the cohort's rounds.
    search_rho: float = 0.125
    min_record_count: int = 10
    # Their share of the noise floor. Rosters from before answer version 4 have none, and keep their version.
    floor_share: float | UnsetType = UNSET

    @property
    def price(self) -> Price:
        """The price of the export. Without a `floor_share`, it has that of `fedcausal run`."""
        floor_share = EPOCH_EXPORT_FLOOR_SHARE if self.floor_share is UNSET else self.floor_share
        return Price(self.search_rho, floor_share)


class _CohortOrigin(msgspec.Struct, frozen=True, kw_only=True):
    # Only for an export from an OMOP study file. The cohort id and the site's signature cover it.
    extraction: Extraction | UnsetType = UNSET


class Cohort(_CohortOrigin, frozen=True):
    """A frozen set of patients, disjoint from the site's other cohorts. A stratum in every test."""

    # A keyed hash of the content.
    cohort_id: str
    # The dictionary variables that the steward approved and the cohort has a column for, ascending.
    variable_names: Annotated[tuple[str, ...], Meta(max_length=MAX_VARIABLE_COUNT)]
    noise_plan: NoisePlan


class RosterCohort(Cohort, frozen=True, omit_defaults=True):
    # From the answer to CountQuery.
    noisy_record_count: int
    # Its answered family queries, in the order of the plan's rounds. Every cohort also has the summaries.
    # A cohort answers each round once, so these can be of an earlier plan than the roster's.
    query_ids: tuple[str, ...] = ()


class RosterSite(msgspec.Struct, frozen=True):
    name: str
    # The site's snapshot: its first cohort and those added since.
    cohorts: tuple[RosterCohort, ...]

    @property
    def noisy_record_count(self) -> int:
        return sum(cohort.noisy_record_count for cohort in self.cohorts)

    @property
    def extraction(self) -> Extraction | UnsetType:
        """An export from a study file has no additions, so its site has one cohort."""
        return self.cohorts[0].extraction if self.cohorts else UNSET

    @property
    def variable_names(self) -> frozenset[str]:
        return frozenset(name for cohort in self.cohorts for name in cohort.variable_names)


class PlanRound(msgspec.Struct, frozen=True):
    """One family query of a plan, with the inputs from which it can be derived again."""

    query_id: str
    # Of the encoded `RoundContent`.
    content_digest: str
    dictionary: Dictionary
    sources: tuple[RosterSite, ...]
    # Of the code that derived it, since a plan outlasts an upgrade. Version 8 did not record it.
    test_code_version: int | UnsetType = UNSET

    @property
    def is_derivable(self) -> bool:
        return self.test_code_version == TEST_CODE_VERSION

    @property
    def has_query(self) -> bool:
        """A round without families has its content's digest in place of a query id."""
        return self.query_id != self.content_digest


class Plan(msgspec.Struct, frozen=True):
    # The variables that the plan was derived for, including those of `base`.
    variables: tuple[Variable, ...]
    # If set, the plan has all families of `base`, and adds those of the new variables.
    base: "Plan | None" = None
    # The rounds that are derived so far.
    rounds: tuple[PlanRound, ...] = ()
    # True if a large cohort would answer from a sample, but a site's release predates samples.
    uses_all_records: bool | UnsetType = UNSET

    def iterate_rounds(self) -> Iterator[PlanRound]:
        """Yield the rounds of `base` too."""
        yield from self.base.iterate_rounds() if self.base else ()
        yield from self.rounds


class Roster(msgspec.Struct, frozen=True, dict=True, omit_defaults=True):
    """Names every answer that a search may read. No search adds one, so a graph is a function of this."""

    dictionary: Dictionary
    # Ascending by name.
    sites: tuple[RosterSite, ...]
    # `omit_defaults` keeps the versions of stored rosters. It never omits the value of a `default_factory`.
    test_code_version: int = msgspec.field(default_factory=lambda: TEST_CODE_VERSION)
    # None before test code version 8.
    plan: Plan | None = None
    # The other plans that a cohort of `sites`, or a source of one of these plans, has answered. Oldest first.
    earlier_plans: tuple[Plan, ...] = ()

    def __post_init__(self) -> None:
        names = [site.name for site in self.sites]
        if names != sorted(set(names)):
            raise ValueError("roster sites must have distinct names, in ascending order")

    @cached_property
    def version(self) -> str:
        """A hash of the content: the same sites, snapshots and plans always give the same version.

        A population's record counts follow from its cohort ids. They are left out, because a search over the
        hashes would find one that is concealed.
        """
        roster = self
        if self.dictionary.population and self.test_code_version >= 11:
            roster = self.remove_record_counts(
                {*self.list_plan_contributors(), *(s.name for s in self.sites)}
            )
        return compute_digest(encode_canonical(roster))[:32]

    def remove_record_counts(self, site_names: Collection[str]) -> "Roster":
        """Give each cohort of `site_names` the count 0, also among the plans' sources."""

        def convert_sites(sites: tuple[RosterSite, ...]) -> tuple[RosterSite, ...]:
            return tuple(
                replace(site, cohorts=tuple(replace(item, noisy_record_count=0) for item in site.cohorts))
                if site.name in site_names
                else site
                for site in sites
            )

        def convert_plan(plan: Plan) -> Plan:
            rounds = tuple(replace(item, sources=convert_sites(item.sources)) for item in plan.rounds)
            return replace(plan, base=plan.base and convert_plan(plan.base), rounds=rounds)

        return replace(
            self,
            sites=convert_sites(self.sites),
            plan=self.plan and convert_plan(self.plan),
            earlier_plans=tuple(map(convert_plan, self.earlier_plans)),
        )

    @cached_property
    def plan_rounds(self) -> dict[str, PlanRound]:
        """Every round of `plan` and `earlier_plans`, by query id."""
        plans = (*self.earlier_plans, self.plan) if self.plan else self.earlier_plans
        return {item.query_id: item for plan in plans for item in plan.iterate_rounds()}

    def list_plan_contributors(self) -> list[str]:
        """Return the sites whose answers one of `plan_rounds` was derived from."""
        return sorted({site.name for item in self.plan_rounds.values() for site in item.sources})

    def list_outside_contributors(self) -> list[str]:
        """Return the plan's contributors with a source cohort that is not in `sites`.

        Up to test code version 10, a site of `sites` was not listed, even with another export.
        """
        if self.test_code_version <= 10:
            return sorted(set(self.list_plan_contributors()) - {site.name for site in self.sites})
        cohort_ids = {(site.name, cohort.cohort_id) for site in self.sites for cohort in site.cohorts}
        return sorted(
            {
                site.name
                for item in self.plan_rounds.values()
                for site in item.sources
                if any((site.name, cohort.cohort_id) not in cohort_ids for cohort in site.cohorts)
            }
        )


_Count = Annotated[int, Meta(ge=0, le=1 << 53)]


class WaitingRecords(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a site has frozen and no test uses yet. It is no part of a roster, because it changes no test."""

    # `next_search`: a stored-only search lacks a sealed cohort. The other reasons, and the two counts, are
    # only in graphs from before epochs.
    reason: Literal["", "next_release", "too_few_records", "budget", "next_search"] = ""
    addition_count: _Count = 0
    # None if the count is withheld, because it is too small or was not paid for.
    noisy_record_count: _Count | None = 0
    # A newer full export is frozen, and waits for its period, its dictionary or the other sites.
    has_waiting_refresh: bool = False
    # No record that the site added after this day counts. None for a one-off export, and before epochs.
    sealed_on: date | None = None
    # The study has a newer dictionary, which too few sites have approved or exported for.
    has_waiting_dictionary: bool = False


class ExcludedSite(msgspec.Struct, frozen=True):
    name: str
    # Such as too_few_records, timeout, over_budget, withdrawn, snapshot_changed or not_approved.
    reason: str
    detail: str = ""
    # Variables of the search that this site offers, and that no site of the roster measures.
    lost_variables: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
