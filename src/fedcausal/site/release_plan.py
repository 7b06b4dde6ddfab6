"""The cohorts that a site offers under its approval and ledger, each with its quota."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal, get_args

from fedcausal.privacy.accounting import ROUNDING_FACTOR, Accountant, get_charged_rho, get_gate_delta
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.mechanism import compute_gate_margin
from fedcausal.privacy.quotas import SnapshotBudget, divide_budget
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.queries import SUMMARY_RHO_SHARE, CountQuery
from fedcausal.protocol.roster import NoisePlan, WaitingRecords
from fedcausal.protocol.site_messages import MAX_COHORT_COUNT, CohortQuota, SearchKind
from fedcausal.site.answering import create_keyed_factory
from fedcausal.site.directory import Approval, Snapshot
from fedcausal.site.frozen_cohorts import PlannedCohort
from fedcausal.site.queries.executor import add_count_noise, get_query_rho
from fedcausal.site.release_schedule import (
    POLICY,
    FrozenCohort,
    History,
    Policy,
    Release,
    Schedule,
    build_schedule,
    get_pool_plan,
    list_paid_releases,
)
from fedcausal.site.table import ConcatenatedTable

# A merge has one of these shares of `search_rho`, so that its cohort id can be found in the ledger.
_MERGE_SHARES = tuple(step / 16 for step in range(16, 0, -1))
# In standard deviations. Noise never gets this far, so a count above it needs no gate on the exact count.
_STATED_COUNT_MARGIN = 40


@dataclass(frozen=True)
class ReleasePlan:
    budget: SnapshotBudget
    # The snapshot as the steward froze it, without lost additions.
    frozen: Sequence[PlannedCohort]
    offered: Sequence[PlannedCohort]
    superseded: Sequence[PlannedCohort]
    quotas: tuple[CohortQuota, ...]
    waiting: WaitingRecords
    # None if only paid releases are offered.
    schedule: Schedule | None = None
    # The superseded cohorts that a merge has replaced. They repeat their paid answers, and give no others.
    replaced_ids: frozenset[str] = frozenset()
    # Of `offered`, or 0 if it is not stated.
    noisy_record_count: int = 0
    # If set, the plan depends on the noisy count of each frozen cohort, so those are charged first.
    depends_on_counts: bool = False


def plan_releases(
    frozen: Sequence[PlannedCohort],
    snapshot: Snapshot,
    keys: SiteKeys,
    approval: Approval,
    accountant: Accountant,
    now: float,
    policy: Policy = POLICY,
) -> ReleasePlan:
    """`frozen` has the cohorts of the first entries of `snapshot`, as from `open_frozen_cohorts`."""
    if policy.offset is None:
        policy = replace(policy, offset=keys.schedule_number % policy.interval)
    planner = _Planner(frozen, snapshot, keys, approval, accountant, policy)
    if planner.is_incomplete():
        return planner.plan_paid_releases("next_release")
    if len(frozen) == 1 or not planner.can_pay_counts():
        return planner.plan_paid_releases("budget")
    plan = planner.plan_schedule(now)
    return replace(
        plan if planner.can_pay_summaries(plan) else planner.plan_paid_releases("budget"),
        depends_on_counts=True,
    )


class _Planner:
    def __init__(
        self,
        frozen: Sequence[PlannedCohort],
        snapshot: Snapshot,
        keys: SiteKeys,
        approval: Approval,
        accountant: Accountant,
        policy: Policy,
    ) -> None:
        self._frozen, self._snapshot, self._keys = frozen, snapshot, keys
        self._approval, self._accountant, self._policy = approval, accountant, policy
        self._positions = {item.cohort.cohort_id: position for position, item in enumerate(frozen)}
        self._index = accountant.choose_snapshot_index(self._positions)
        earlier = accountant.sum_other_snapshots(self._index)
        self._budget = divide_budget(approval.budget, approval.noise_plan.search_rho, earlier)
        self._count_rho = get_query_rho(frozen[0].cohort, snapshot.dictionary, CountQuery())
        self._lost_count = sum(entry.is_lost for entry in snapshot.cohorts)
        self._history = self._read_history()

    def is_incomplete(self) -> bool:
        """During a recovery, a new pool would charge patients whose paid pool is about to return."""
        charged_ids = self._accountant.list_frozen_ids(self._index)
        return self._lost_count > 0 or not self._positions.keys() >= set(charged_ids)

    def can_pay_counts(self) -> bool:
        search_rho = self._approval.noise_plan.search_rho
        return self._budget.covers_summaries(search_rho + 2 * self._count_rho) and all(
            self._can_pay(item, self._count_rho) for item in self._frozen
        )

    def can_pay_summaries(self, plan: ReleasePlan) -> bool:
        """The first cohort is offered in any case."""
        return all(
            self._can_pay(item, SUMMARY_RHO_SHARE * item.cohort.noise_plan.search_rho / ROUNDING_FACTOR)
            for item in plan.offered
            if item is not self._frozen[0]
        )

    def _can_pay(self, item: PlannedCohort, total_rho: float) -> bool:
        cohort_id = item.cohort.cohort_id
        unpaid_rho = max(get_charged_rho(total_rho) - self._accountant.get_cohort_rho(cohort_id), 0.0)
        return not self._accountant.find_exceeded_limit(
            self._approval.budget, self._index, item.member_ids or [cohort_id], "official", [unpaid_rho]
        )

    def plan_paid_releases(self, reason: Literal["budget", "next_release"]) -> ReleasePlan:
        """Offer only the first cohort and what the ledger has paid for. It reads no count."""
        releases = list_paid_releases(self._history, self._policy)
        offered = list(map(self._describe_release, releases))
        quotas = tuple(map(self._limit_quota, map(self._create_quota, releases, offered), offered))
        waiting_count = len(self._frozen) + self._lost_count - sum(len(item.members) for item in releases)
        waiting = WaitingRecords(reason, waiting_count, None) if waiting_count else WaitingRecords()
        return ReleasePlan(self._budget, self._frozen, offered, (), quotas, waiting)

    def plan_schedule(self, now: float) -> ReleasePlan:
        frozen, plan = self._frozen, self._approval.noise_plan
        create_mechanism = create_keyed_factory(self._keys)
        draws = [
            add_count_noise(item.table, create_mechanism(item.cohort, CountQuery(), self._count_rho))
            for item in frozen
        ]
        counts, deviation = [int(count[0]) for count, _ in draws], draws[0][1]
        cohorts = list(map(FrozenCohort, counts, (entry.frozen_at for entry in self._snapshot.cohorts)))
        variable_count = len(frozen[0].cohort.variable_names)
        schedule = build_schedule(cohorts, self._history, variable_count, plan, now, self._policy)
        releases = [*schedule.releases, *schedule.superseded]
        answerable, offered_count = list(map(self._describe_release, releases)), len(schedule.releases)
        replaced = self._list_replaced_cohorts(schedule)
        quotas = (*map(self._create_quota, releases, answerable), *map(self._create_paid_quota, replaced))
        waiting = WaitingRecords()
        if indices := schedule.waiting:
            # The count gate, on a sum of noisy counts. Their own gates leave half of their delta.
            delta = get_gate_delta(self._count_rho) / (2 * MAX_COHORT_COUNT)
            margin = compute_gate_margin(deviation * math.sqrt(len(indices)), delta)
            total = sum(counts[index] for index in indices)
            exact_total = sum(frozen[index].table.row_count for index in indices)
            is_stated = min(total - margin, exact_total) >= plan.min_record_count
            waiting = WaitingRecords(
                "too_few_records" if schedule.missing_record_count else "next_release",
                len(indices),
                total if is_stated else None,
            )
        offered, superseded = answerable[:offered_count], answerable[offered_count:] + replaced
        replaced_ids = frozenset(item.cohort.cohort_id for item in replaced)
        record_count = sum(counts) - sum(counts[index] for index in schedule.waiting)
        if record_count < plan.min_record_count + _STATED_COUNT_MARGIN * deviation * math.sqrt(len(counts)):
            record_count = 0
        return ReleasePlan(
            self._budget, frozen, offered, superseded, quotas, waiting, schedule, replaced_ids, record_count
        )

    def _list_replaced_cohorts(self, schedule: Schedule) -> list[PlannedCohort]:
        """Return the paid releases that the merge replaced, until the pool after it is released again."""
        merge = schedule.releases[0]
        if merge.kind != "merge" or schedule.superseded:
            return []
        pools = [members for members in self._history.pools if set(members) < set(merge.members)]
        singles = [index for index in self._history.singles if index in merge.members]
        history = History(pools, self._find_paid_merge(pools), singles=singles)
        replaced = map(self._describe_release, list_paid_releases(history, self._policy))
        return [item for item in replaced if self._was_searched(item)]

    def _was_searched(self, item: PlannedCohort) -> bool:
        return self._accountant.get_cohort_rho(item.cohort.cohort_id) > self._count_rho

    def _describe_release(self, release: Release) -> PlannedCohort:
        members, plan = [self._frozen[position] for position in release.members], self._approval.noise_plan
        if release.kind == "single":
            return members[0]
        merge_plan = NoisePlan(plan.search_rho * release.rho_share, plan.min_record_count)
        release_plan = merge_plan if release.kind == "merge" else get_pool_plan(plan, self._policy)
        return combine_cohorts(members, self._snapshot.dictionary, self._keys, release_plan)

    def _create_quota(self, release: Release, item: PlannedCohort) -> CohortQuota:
        cohort_id = item.cohort.cohort_id
        if release.kind == "single":
            return self._budget.create_quota(cohort_id)
        if release.kind == "pool":
            return self._budget.create_quota(cohort_id, self._policy.release_count, self._count_rho)
        # The counts are charged after the plan is made.
        paid_rhos = (
            max(self._find_other_rho(item, "official"), self._count_rho),
            self._find_other_rho(item, "exploratory"),
        )
        return self._budget.create_merge_quota(cohort_id, item.cohort.noise_plan.search_rho, *paid_rhos)

    def _create_paid_quota(self, item: PlannedCohort) -> CohortQuota:
        cohort_id = item.cohort.cohort_id
        paid_rhos = (self._accountant.get_cohort_rho(cohort_id, kind) for kind in get_args(SearchKind))
        return CohortQuota(cohort_id, *paid_rhos)

    def _limit_quota(self, quota: CohortQuota, item: PlannedCohort) -> CohortQuota:
        """The patients may also have paid for a merge that cannot be offered."""
        rho = min(quota.rho, max(self._budget.rho - self._find_other_rho(item, "official"), 0.0))
        exploratory_rho = max(self._budget.exploratory_rho - self._find_other_rho(item, "exploratory"), 0.0)
        return CohortQuota(quota.cohort_id, rho, min(quota.exploratory_rho, exploratory_rho, rho))

    def _find_other_rho(self, item: PlannedCohort, kind: SearchKind) -> float:
        """Return the most that a patient of `item` has paid for the snapshot's other releases."""
        cohort_id = item.cohort.cohort_id
        largest_rho = self._accountant.find_largest_rho(self._index, item.member_ids or [cohort_id], kind)
        return max(largest_rho - self._accountant.get_cohort_rho(cohort_id, kind), 0.0)

    def _read_history(self) -> History:
        accountant, positions = self._accountant, self._positions
        # Release 0.3.0 could list a member twice.
        pools = [
            tuple(map(positions.__getitem__, dict.fromkeys(members)))
            for members in accountant.list_pools(self._index)
            if positions.keys() >= set(members)
        ]
        remaining_rho = self._budget.rho - max(
            accountant.find_largest_rho(self._index, positions), self._count_rho
        )
        search_rho = self._approval.noise_plan.search_rho
        return History(
            pools=list(dict.fromkeys(pools)),
            first=self._find_paid_merge(pools),
            merge_share=next((share for share in _MERGE_SHARES if share * search_rho <= remaining_rho), 0.0),
            singles={index for index, item in enumerate(self._frozen) if index and self._was_searched(item)},
        )

    def _find_paid_merge(self, pools: Sequence[tuple[int, ...]]) -> Release:
        """Return the largest merge among `pools`, or else the first cohort."""
        merges = (
            Release(members, "merge", share)
            for members in sorted(pools, key=len, reverse=True)
            for share in _MERGE_SHARES
            if members == tuple(range(len(members)))
        )
        paid_merges = (
            merge
            for merge in merges
            if self._accountant.get_cohort_rho(self._describe_release(merge).cohort.cohort_id)
        )
        return next(paid_merges, Release((0,)))


def combine_cohorts(
    members: Sequence[PlannedCohort], dictionary: Dictionary, keys: SiteKeys, plan: NoisePlan
) -> PlannedCohort:
    member_ids = tuple(item.cohort.cohort_id for item in members)
    names = {name for item in members for name in item.cohort.variable_names}
    digest = compute_digest(encode_canonical(["pool", member_ids]))
    table = ConcatenatedTable([item.table for item in members], dictionary)
    return PlannedCohort(keys.describe_cohort(digest, dictionary, sorted(names), plan), table, member_ids)
