"""The content of a query plan's rounds, and the inputs of their derivation. `roster` has the records."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Protocol

import msgspec
from msgspec.structs import replace

from fedcausal.protocol.answers import AnswerSource
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import Query, compute_query_id
from fedcausal.protocol.roster import (
    TEST_CODE_VERSION,
    Cohort,
    Plan,
    PlanRound,
    Roster,
    RosterCohort,
    RosterSite,
)

# The families, and their follow-up.
PLAN_ROUND_COUNT = 2
# A cohort's families use at least this many records, and in a study of few variables this many values.
_MIN_SAMPLED_RECORD_COUNT, _MIN_SAMPLED_VALUE_COUNT = 12_000_000, 3_600_000_000


class RoundContent(msgspec.Struct, frozen=True):
    """The result of deriving one round."""

    # None if the round has no family. No site is then asked, and no cohort lists the round's query id.
    query: Query | None
    # What the method needs beside `query` to read the answers. No site receives it.
    details: bytes = b""


class PlanSource(Protocol):
    def get_round_content(self, plan_round: PlanRound) -> RoundContent:
        """Return the content of one of a roster's `plan_rounds`."""


class StoredInputs(AnswerSource, PlanSource, Protocol):
    """All that a search reads beside its roster."""


def encode_round_content(content: RoundContent) -> bytes:
    return msgspec.msgpack.encode(content)


def decode_round_content(encoded: bytes | memoryview) -> RoundContent:
    try:
        return msgspec.msgpack.decode(encoded, type=RoundContent)
    except msgspec.DecodeError as error:
        raise InputError(f"malformed plan round: {error}") from error


def is_complete(plan: Plan) -> bool:
    return len(plan.rounds) == PLAN_ROUND_COUNT


def start_plan(
    dictionary: Dictionary, holders: Iterable[Cohort | RosterSite], base: Plan | None = None
) -> Plan:
    """Return a plan without rounds, for the variables of `holders` and of `base`."""
    names = {name for holder in holders for name in holder.variable_names}
    names.update(variable.name for variable in (base.variables if base else ()))
    return Plan(tuple(variable for variable in dictionary.variables if variable.name in names), base)


def iterate_plans(plans: Iterable[Plan]) -> Iterator[Plan]:
    """Yield `plans` and their bases once each, with every base before its extension."""
    visited_ids: set[tuple[str, ...]] = set()
    for newest in plans:
        chain = [newest]
        while chain[0].base:
            chain.insert(0, chain[0].base)
        for plan in chain:
            if (query_ids := tuple(item.query_id for item in plan.rounds)) not in visited_ids:
                visited_ids.add(query_ids)
                yield plan


def choose_max_record_count(dictionary: Dictionary, record_counts: Iterable[int]) -> int:
    """Return the `FamilyQuery.max_record_count` for cohorts of these sizes. See journal/site-passes.md."""
    limit = max(_MIN_SAMPLED_RECORD_COUNT, _MIN_SAMPLED_VALUE_COUNT // max(len(dictionary.variables), 1))
    return limit if any(count > limit for count in record_counts) else 0


def extend_plan(sources: Roster, content: RoundContent) -> Plan:
    """Return `sources.plan` with the round that was derived from `sources`."""
    assert sources.plan is not None
    digest = compute_digest(encode_round_content(content))
    query_id = digest if content.query is None else compute_query_id(content.query)
    plan_round = PlanRound(query_id, digest, sources.dictionary, sources.sites, TEST_CODE_VERSION)
    return replace(sources.plan, rounds=(*sources.plan.rounds, plan_round))


def build_roster(
    dictionary: Dictionary, sites: Sequence[RosterSite], plan: Plan, known_plans: Sequence[Plan] = ()
) -> Roster:
    """`known_plans` are oldest first. The roster keeps those that it depends on."""
    earlier_plans = select_answered_plans(_collect_query_ids(sites), plan, known_plans)
    return Roster(dictionary, tuple(sites), plan=plan, earlier_plans=earlier_plans)


def select_answered_plans(query_ids: set[str], plan: Plan, known_plans: Sequence[Plan]) -> tuple[Plan, ...]:
    """Return the `known_plans` with those of `query_ids` that `plan` lacks, or that its sources answered."""
    missing_ids, covered_ids = set(query_ids), set[str]()
    selected: list[Plan] = []
    for index, candidate in enumerate((plan, *reversed(known_plans))):
        if index and missing_ids.isdisjoint(item.query_id for item in candidate.iterate_rounds()):
            continue
        selected.insert(0, candidate)
        for item in candidate.iterate_rounds():
            covered_ids.add(item.query_id)
            missing_ids |= _collect_query_ids(item.sources)
        missing_ids -= covered_ids
    return tuple(selected[:-1])


def iterate_derivations(roster: Roster) -> Iterator[tuple[Roster, PlanRound]]:
    """Yield each of `roster.plan_rounds` with the roster that it was derived from."""
    plans = (*roster.earlier_plans, roster.plan) if roster.plan else ()
    visited_ids: set[str] = set()
    for plan_index, newest in enumerate(plans):
        for plan in iterate_plans([newest]):
            for index, item in enumerate(plan.rounds):
                if item.query_id not in visited_ids:
                    visited_ids.add(item.query_id)
                    partial_plan = replace(plan, rounds=plan.rounds[:index])
                    yield build_roster(item.dictionary, item.sources, partial_plan, plans[:plan_index]), item


def collect_cohorts(roster: Roster) -> dict[tuple[str, str], tuple[RosterCohort, Dictionary]]:
    """Return the cohorts of the roster and of its plans' sources, by site and cohort id.

    Each has a dictionary that defines its variables, and every query id that one of these lists for it.
    """
    cohorts: dict[tuple[str, str], tuple[RosterCohort, Dictionary]] = {}
    groups = [(item.dictionary, item.sources) for item in roster.plan_rounds.values()]
    for dictionary, sites in [(roster.dictionary, roster.sites), *groups]:
        for site in sites:
            for cohort in site.cohorts:
                first, first_dictionary = cohorts.setdefault(
                    (site.name, cohort.cohort_id), (cohort, dictionary)
                )
                query_ids = tuple(dict.fromkeys((*first.query_ids, *cohort.query_ids)))
                cohorts[site.name, cohort.cohort_id] = replace(first, query_ids=query_ids), first_dictionary
    return cohorts


def _collect_query_ids(sites: Sequence[RosterSite]) -> set[str]:
    return {query_id for site in sites for cohort in site.cohorts for query_id in cohort.query_ids}
