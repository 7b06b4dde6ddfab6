"""The cohorts that a site offers under its approval and ledger, each with its quota."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Literal, get_args

from fedcausal.api.site_messages import MAX_COHORT_COUNT, CohortQuota, SearchKind
from fedcausal.ingest.table import ConcatenatedTable
from fedcausal.privacy.accounting import ROUNDING_FACTOR, Accountant, get_charged_rho, get_gate_delta
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.mechanism import compute_gate_margin
from fedcausal.privacy.quotas import SnapshotBudget, divide_budget
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.queries import SUMMARY_RHO_SHARE, CountQuery
from fedcausal.protocol.roster import NoisePlan, WaitingRecords
from fedcausal.queries.count import add_count_noise
from fedcausal.queries.registry import get_query_rho
from fedcausal.site.lifecycle.frozen_cohorts import PlannedCohort, find_absent_ids
from fedcausal.site.lifecycle.state import Approval, Snapshot
from fedcausal.site.publication.answering import create_keyed_factory
from fedcausal.site.publication.release_schedule import (
    DAY,
    POLICY,
    RESERVED_MERGE_SHARE,
    FrozenCohort,
    History,
    Policy,
    Release,
    Schedule,
    build_schedule,
    get_pool_plan,
    list_paid_releases,
)

# A merge has one of these shares of `search_rho`, so that its cohort id can be found in the ledger.
_MERGE_SHARES = tuple(step / 16 for step in range(16, 0, -1))
# In standard deviations. Noise never gets this far, so a count above it needs no gate on the exact count.
_STATED_COUNT_MARGIN = 40


@dataclass(frozen=True)
class ReleasePlan:
    budget: SnapshotBudget
    # The snapshot as the steward froze it, without new additions while charged ones are awaited.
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
    # In Unix seconds: when the same snapshot and ledger can give another plan.
    expires_at: float = math.inf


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
    if recovery_plan := _plan_without_new_additions(
        frozen, snapshot, keys, approval, accountant, now, policy
    ):
        return recovery_plan
    planner = _Planner(frozen, snapshot, keys, approval, accountant, policy)
    if now < (recovery_deadline := planner.find_recovery_deadline(now)):
        return replace(planner.plan_paid_releases("next_release"), expires_at=recovery_deadline)
    if len(frozen) == 1 or not planner.can_pay_counts():
        return planner.plan_paid_releases("budget")
    plan = planner.limit_overlapping_quotas(planner.plan_schedule(now))
    return replace(
        plan if planner.can_pay_summaries(plan) else planner.plan_paid_releases("budget"),
        depends_on_counts=True,
    )


def _plan_without_new_additions(
    frozen: Sequence[PlannedCohort],
    snapshot: Snapshot,
    keys: SiteKeys,
    approval: Approval,
    accountant: Accountant,
    now: float,
    policy: Policy,
) -> ReleasePlan | None:
    """While charged additions are awaited, any charge to a new one would start another snapshot."""
    ids = [item.cohort.cohort_id for item in frozen]
    new_positions = {
        position for position in range(1, len(ids)) if not accountant.get_cohort_rho(ids[position])
    }
    charged = [item for position, item in enumerate(frozen) if position not in new_positions]
    awaited_ids = find_absent_ids(ids[0], ids, accountant)
    # The awaited additions may be present, with the ids that another approval gives them.
    renamed_count = sum(
        frozen[position].has_extra_columns and snapshot.cohorts[position].has_earlier_approval
        for position in new_positions
    )
    if not new_positions or renamed_count >= len(awaited_ids):
        return None
    entries = tuple(entry for position, entry in enumerate(snapshot.cohorts) if position not in new_positions)
    planner = _Planner(charged, Snapshot(snapshot.dictionary, entries), keys, approval, accountant, policy)
    # In a directory from a backup, the first new addition is the first sign of the recovery.
    start_time = min(snapshot.cohorts[position].frozen_at for position in new_positions)
    start_deadline = start_time + policy.interval * DAY if start_time <= now + DAY else -math.inf
    if now >= (recovery_deadline := max(planner.find_recovery_deadline(now), start_deadline)):
        return None
    plan = planner.plan_paid_releases("next_release")
    waiting = WaitingRecords("next_release", plan.waiting.addition_count + len(new_positions), None)
    return replace(plan, waiting=waiting, expires_at=recovery_deadline)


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
        self._history = self._read_history()

    def find_recovery_deadline(self, now: float) -> float:
        """Until then, a new pool would charge patients whose paid pool may be about to return.

        Charged additions that site.json does not list are awaited for one interval after the last freeze.
        """
        if self._positions.keys() >= set(self._accountant.list_frozen_ids(self._index)):
            return -math.inf
        entries = self._snapshot.cohorts[1:] or self._snapshot.cohorts
        times = (entry.frozen_at for entry in entries if entry.frozen_at <= now + DAY)
        return max(times, default=-math.inf) + self._policy.interval * DAY

    def limit_overlapping_quotas(self, plan: ReleasePlan) -> ReleasePlan:
        """Keep each patient within the snapshot's budget, also one who paid for a release that `plan` lacks.

        Only the offered cohorts then stay answerable. They are disjoint, so each can have what is left.
        """
        unused_rhos = defaultdict[str, float](float)
        for item, quota in zip((*plan.offered, *plan.superseded), plan.quotas, strict=True):
            if (unused_rho := quota.rho - self._accountant.get_cohort_rho(quota.cohort_id)) > 0:
                for member_id in item.member_ids or [quota.cohort_id]:
                    unused_rhos[member_id] += unused_rho
        if all(
            self._accountant.find_largest_rho(self._index, [member_id]) + rho
            <= self._budget.rho * ROUNDING_FACTOR
            for member_id, rho in unused_rhos.items()
        ):
            return plan
        quotas = tuple(map(self._limit_quota, plan.quotas, plan.offered))
        return replace(plan, superseded=(), quotas=quotas, replaced_ids=frozenset())

    def can_pay_counts(self) -> bool:
        search_rho = self._approval.noise_plan.search_rho
        return self._budget.covers_summaries(search_rho + 2 * self._count_rho) and all(
            self._can_pay(item, self._count_rho) for item in self._frozen
        )

    def can_pay_summaries(self, plan: ReleasePlan) -> bool:
        """The first cohort is offered in any case."""
        for item, quota in zip(plan.offered, plan.quotas, strict=False):
            rho = SUMMARY_RHO_SHARE * item.cohort.noise_plan.search_rho / ROUNDING_FACTOR
            available_rho = max(quota.rho, self._accountant.get_cohort_rho(quota.cohort_id))
            is_covered = get_charged_rho(rho) <= available_rho and self._can_pay(item, rho)
            if item is not self._frozen[0] and not is_covered:
                return False
        return True

    def _can_pay(self, item: PlannedCohort, total_rho: float) -> bool:
        cohort_id = item.cohort.cohort_id
        unpaid_rho = max(get_charged_rho(total_rho) - self._accountant.get_cohort_rho(cohort_id), 0.0)
        return not self._accountant.find_exceeded_limit(
            self._approval.budget, self._index, item.member_ids or [cohort_id], "official", [unpaid_rho]
        )

    def plan_paid_releases(self, reason: Literal["budget", "next_release"]) -> ReleasePlan:
        """Offer only the first cohort and what the ledger has paid for. It reads no count."""
        pools = [
            tuple(map(self._positions.__getitem__, members))
            for members in self._accountant.list_pools(self._index)
            if len(self._positions.keys() & members) == len(members)
        ]
        releases = list_paid_releases(replace(self._history, pools=pools), self._policy)
        offered = list(map(self._describe_release, releases))
        quotas = tuple(map(self._limit_quota, map(self._create_quota, releases, offered), offered))
        waiting_count = len(self._frozen) - sum(len(item.members) for item in releases)
        waiting = WaitingRecords(reason, waiting_count, None) if waiting_count else WaitingRecords()
        plan = ReleasePlan(self._budget, self._frozen, offered, (), quotas, waiting)
        if (
            reason == "next_release"
            and any(0 in item for item in self._history.pools)
            and not self._was_searched(offered[0])
        ):
            # Only a merge was paid for, and it returns with the absent additions.
            quota = self._create_paid_quota(offered[0])
            return replace(plan, quotas=(quota, *quotas[1:]), replaced_ids=frozenset([quota.cohort_id]))
        return plan

    def plan_schedule(self, now: float) -> ReleasePlan:
        frozen, plan = self._frozen, self._approval.noise_plan
        create_mechanism = create_keyed_factory(self._keys)
        draws = [
            add_count_noise(
                item.table, create_mechanism(item.cohort, CountQuery(), Price(self._count_rho, 1.0))
            )
            for item in frozen
        ]
        counts, deviation = [int(count[0]) for count, _ in draws], draws[0][1]
        # After a loss of the disk, `frozen_at` is the time of the recovery.
        times = (
            min(entry.frozen_at, self._accountant.get_first_charge_time(self._index, item.cohort.cohort_id))
            for item, entry in zip(frozen, self._snapshot.cohorts, strict=False)
        )
        cohorts = list(map(FrozenCohort, counts, times))
        variable_count = len(frozen[0].cohort.variable_names)
        schedule = build_schedule(cohorts, self._history, variable_count, plan, now, self._policy)
        releases = [*schedule.releases, *schedule.superseded]
        answerable, offered_count = list(map(self._describe_release, releases)), len(schedule.releases)
        replaced = self._list_replaced_cohorts(schedule)
        create_quota = partial(self._create_quota, expects_merge=schedule.expects_merge)
        quotas = (*map(create_quota, releases, answerable), *map(self._create_paid_quota, replaced))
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
            self._budget,
            frozen,
            offered,
            superseded,
            quotas,
            waiting,
            schedule,
            replaced_ids,
            record_count,
            expires_at=schedule.expires_at,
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

    def _create_quota(
        self, release: Release, item: PlannedCohort, expects_merge: bool = False
    ) -> CohortQuota:
        cohort_id, budget = item.cohort.cohort_id, self._budget
        if expects_merge:
            budget = budget.reserve_merge(self._approval.noise_plan.search_rho, RESERVED_MERGE_SHARE)
        if release.kind == "single":
            return budget.create_quota(cohort_id)
        if release.kind == "pool":
            return budget.create_quota(cohort_id, self._policy.release_count, self._count_rho)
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
        # A release counts for its remaining members. Release 0.3.0 could list, and so charge, one repeatedly.
        pools = [
            tuple(positions[member_id] for member_id in dict.fromkeys(members) if member_id in positions)
            for members in accountant.list_pools(self._index)
            for _ in range(max(Counter(item for item in members if item in positions).values(), default=0))
        ]
        remaining_rho = self._budget.rho - max(
            accountant.find_largest_rho(self._index, positions), self._count_rho
        )
        search_rho = self._approval.noise_plan.search_rho
        return History(
            pools=pools,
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
