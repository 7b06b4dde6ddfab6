"""The rounds that a roster's cohorts have answered, whichever plan asked for them."""

from collections.abc import Iterator, Sequence
from itertools import count
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family.design import PinnedOrders, RoundDesign, decode_design
from fedcausal.independence.strata import select_strata
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.plans import StoredInputs, iterate_plans
from fedcausal.protocol.roster import Plan, PlanRound, Roster, RosterSite

# A plan's orders describe a roster that has the sites of the first share of its sources' records, and has
# the second share of its own records at those sites.
_MIN_REMAINING_SHARE, _MIN_SOURCE_SHARE = 0.8, 0.5


class AnsweredRound(NamedTuple):
    design: RoundDesign
    # 0 for the roster's own plan, and higher for earlier ones.
    plan_index: int
    # 0 for the families, and 1 for their follow-up.
    round_index: int
    # By stratum: its cohort has answered the round.
    is_answered: NDArray[np.bool_]
    # Sites that have left had a large share of the records from which the round was derived.
    has_lost_sources: bool
    # The roster lacks a cohort from which the round was derived.
    has_replaced_sources: bool
    # The search sets these, by its own indices: their families had other slopes in the sources.
    changed_variables: frozenset[int] = frozenset()


class PlanOrders(NamedTuple):
    pinned: PinnedOrders
    # Of the cohorts that have answered the plan's families.
    record_count: int
    # The plan was derived from about the sites of the roster.
    is_representative: bool


def load_design(dictionary: Dictionary, plan_round: PlanRound, source: StoredInputs) -> RoundDesign:
    """Convert to the indices of `dictionary`. A variable that it lacks or redefines gets a higher one."""
    shared_names, new_indices = (
        dictionary.list_shared_names(plan_round.dictionary),
        count(len(dictionary.names)),
    )
    converted = [
        dictionary.get_index(name) if name in shared_names else next(new_indices)
        for name in plan_round.dictionary.names
    ]
    design = decode_design(source.get_round_content(plan_round), converted)
    if design.orders is None:
        return design
    consensus = [converted[variable] for variable in design.orders.consensus]
    return design._replace(orders=PinnedOrders(consensus, design.orders.positions))


def iterate_answered_rounds(roster: Roster) -> Iterator[tuple[PlanRound, int, int, NDArray[np.bool_]]]:
    """Yield each round of the roster's plan, and each answered one of the others, with the other fields of
    its `AnsweredRound`.
    """
    strata, visited_ids = select_strata(roster), set[str]()
    plans = iterate_plans((*roster.earlier_plans, roster.plan)) if roster.plan else ()
    earlier_plans = [plan for plan in plans if plan is not roster.plan]
    for plan_index, plan in enumerate([roster.plan, *reversed(earlier_plans)] if roster.plan else ()):
        for round_index, item in enumerate(plan.rounds):
            # Two plans can have the same query.
            is_answered = np.array([item.query_id in own.cohort.query_ids for own in strata], np.bool_)
            if not plan_index or (is_answered.any() and item.query_id not in visited_ids):
                visited_ids.add(item.query_id)
                yield item, plan_index, round_index, is_answered


def has_lost_sources(roster: Roster, plan_round: PlanRound) -> bool:
    return not _has_share(plan_round.sources, roster.sites, _MIN_REMAINING_SHARE)


def has_replaced_sources(roster: Roster, plan_round: PlanRound) -> bool:
    source_ids, current_ids = (
        {(site.name, cohort.cohort_id) for site in sites for cohort in site.cohorts}
        for sites in (plan_round.sources, roster.sites)
    )
    return not source_ids <= current_ids


def describe_orders(
    roster: Roster, plan_round: PlanRound, pinned: PinnedOrders, is_answered: NDArray[np.bool_]
) -> PlanOrders:
    """`plan_round` is the first of its plan, and has the orders `pinned`."""
    counts = np.array([stratum.cohort.noisy_record_count for stratum in select_strata(roster)], np.int64)
    is_representative = not has_lost_sources(roster, plan_round) and _has_share(
        roster.sites, plan_round.sources, _MIN_SOURCE_SHARE
    )
    return PlanOrders(pinned, int(counts[is_answered].sum()), is_representative)


def load_base_orders(roster: Roster, base: Plan, source: StoredInputs) -> list[PlanOrders]:
    """Return the orders of the plan that `roster.plan` extends, if it has any."""
    pinned = load_design(roster.dictionary, base.rounds[0], source).orders
    is_answered = np.ones(len(select_strata(roster)), np.bool_)
    return [describe_orders(roster, base.rounds[0], pinned, is_answered)] if pinned else []


def _has_share(sites: Sequence[RosterSite], others: Sequence[RosterSite], share: float) -> bool:
    """Return whether `share` of the records of `sites` are at sites that `others` has too."""
    names = {site.name for site in others}
    shared_count = sum(site.noisy_record_count for site in sites if site.name in names)
    return shared_count >= share * sum(site.noisy_record_count for site in sites)
