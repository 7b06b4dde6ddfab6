"""The content of a query plan's rounds, and the inputs of their derivation. `roster` has the records."""

from collections.abc import Iterator, Sequence
from typing import Protocol

import msgspec
from msgspec.structs import replace

from fedcausal.protocol.answers import AnswerSource
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import Query, compute_query_id
from fedcausal.protocol.roster import Plan, PlanRound, Roster, RosterSite

# The families, and their follow-up.
PLAN_ROUND_COUNT = 2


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


def start_plan(dictionary: Dictionary, sites: Sequence[RosterSite]) -> Plan:
    """Return a plan without rounds for the variables that `sites` hold."""
    names = {name for site in sites for name in site.variable_names}
    return Plan(tuple(variable for variable in dictionary.variables if variable.name in names))


def extend_plan(sources: Roster, content: RoundContent) -> Plan:
    """Return `sources.plan` with the round that was derived from `sources`."""
    assert sources.plan is not None
    digest = compute_digest(encode_round_content(content))
    query_id = digest if content.query is None else compute_query_id(content.query)
    plan_round = PlanRound(query_id, digest, sources.dictionary, sources.sites)
    return replace(sources.plan, rounds=(*sources.plan.rounds, plan_round))


def build_roster(
    dictionary: Dictionary, sites: Sequence[RosterSite], plan: Plan, known_plans: Sequence[Plan] = ()
) -> Roster:
    """`known_plans` are oldest first. The roster keeps those that it depends on."""
    missing_ids = _collect_query_ids(sites)
    covered_ids: set[str] = set()
    earlier_plans: list[Plan] = []
    for index, candidate in enumerate((plan, *reversed(known_plans))):
        if index and missing_ids.isdisjoint(item.query_id for item in candidate.rounds):
            continue
        earlier_plans.insert(0, candidate)
        for item in candidate.iterate_rounds():
            covered_ids.add(item.query_id)
            missing_ids |= _collect_query_ids(item.sources)
        missing_ids -= covered_ids
    return Roster(dictionary, tuple(sites), plan=plan, earlier_plans=tuple(earlier_plans[:-1]))


def iterate_derivations(roster: Roster) -> Iterator[tuple[Roster, PlanRound]]:
    """Yield each of `roster.plan_rounds` with the roster that it was derived from."""
    plans = (*roster.earlier_plans, roster.plan) if roster.plan else ()
    visited_ids: set[str] = set()
    for plan_index, newest in enumerate(plans):
        chain = [newest]
        while chain[0].base:
            chain.insert(0, chain[0].base)
        for plan in chain:
            for index, item in enumerate(plan.rounds):
                if item.query_id not in visited_ids:
                    visited_ids.add(item.query_id)
                    partial_plan = replace(plan, rounds=plan.rounds[:index])
                    yield build_roster(item.dictionary, item.sources, partial_plan, plans[:plan_index]), item


def _collect_query_ids(sites: Sequence[RosterSite]) -> set[str]:
    return {query_id for site in sites for cohort in site.cohorts for query_id in cohort.query_ids}
