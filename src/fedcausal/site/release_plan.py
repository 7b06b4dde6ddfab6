"""The cohorts that a site offers under its approval and ledger, each with its quota."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import get_args

from fedcausal.privacy.accounting import Accountant, get_gate_delta
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.mechanism import compute_gate_margin
from fedcausal.privacy.quotas import SnapshotBudget, divide_budget
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery
from fedcausal.protocol.roster import Cohort, NoisePlan, WaitingRecords
from fedcausal.protocol.site_messages import MAX_COHORT_COUNT, CohortQuota, SearchKind
from fedcausal.site.answering import create_keyed_factory
from fedcausal.site.data.cohort import compute_projection_digest, open_cohort
from fedcausal.site.directory import Approval, SiteDirectory, Snapshot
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
)
from fedcausal.site.table import CohortTable, ConcatenatedTable

# A merge has a multiple of `search_rho` over this number, so that its cohort id can be found in the ledger.
_MERGE_STEP_COUNT = 16


@dataclass(frozen=True)
class PlannedCohort:
    cohort: Cohort
    # It has all frozen columns, approved or not.
    table: CohortTable
    # Of a pool or a merge: the ids of the frozen cohorts whose patients it charges.
    member_ids: tuple[str, ...] = ()


@dataclass(frozen=True)
class ReleasePlan:
    budget: SnapshotBudget
    # The snapshot as the steward froze it.
    frozen: Sequence[PlannedCohort]
    offered: Sequence[PlannedCohort]
    superseded: Sequence[PlannedCohort]
    quotas: tuple[CohortQuota, ...]
    waiting: WaitingRecords
    # If set, the plan depends on the noisy count of each frozen cohort, so those are charged first.
    schedule: Schedule | None = None


def open_frozen_cohorts(
    directory: SiteDirectory, keys: SiteKeys, approval: Approval, snapshot: Snapshot
) -> list[PlannedCohort]:
    opened = []
    for entry in snapshot.cohorts:
        path = directory.get_cohort_path(entry)
        table = open_cohort(path)
        if table.content_digest != entry.content_digest:
            raise InputError(f"{path} is not the cohort that {directory.config_path} lists")
        names = sorted(set(table.variable_names) & set(approval.variable_names))
        digest = compute_projection_digest(path, table, names)
        cohort = keys.describe_cohort(digest, snapshot.dictionary, names, approval.noise_plan)
        opened.append(PlannedCohort(cohort, table))
    return opened


def plan_releases(
    frozen: Sequence[PlannedCohort],
    snapshot: Snapshot,
    keys: SiteKeys,
    approval: Approval,
    accountant: Accountant,
    now: float,
    policy: Policy = POLICY,
) -> ReleasePlan:
    plan, dictionary = approval.noise_plan, snapshot.dictionary
    index = accountant.choose_snapshot_index([item.cohort.cohort_id for item in frozen])
    budget = divide_budget(approval.budget, plan.search_rho, accountant.sum_other_snapshots(index))
    count_rho = get_query_rho(frozen[0].cohort, dictionary, CountQuery())
    if len(frozen) == 1 or not budget.covers_summaries(plan.search_rho + 2 * count_rho):
        waiting = WaitingRecords("budget", len(frozen) - 1, None) if frozen[1:] else WaitingRecords()
        quota = budget.create_quota(frozen[0].cohort.cohort_id)
        return ReleasePlan(budget, frozen, frozen[:1], (), (quota,), waiting)

    create_mechanism = create_keyed_factory(keys)
    draws = [
        add_count_noise(item.table, create_mechanism(item.cohort, CountQuery(), count_rho)) for item in frozen
    ]
    counts, deviation = [int(count[0]) for count, _ in draws], draws[0][1]
    cohorts = list(map(FrozenCohort, counts, (entry.frozen_at for entry in snapshot.cohorts)))
    if policy.offset is None:
        policy = replace(policy, offset=keys.schedule_number % policy.interval)

    def describe_release(release: Release) -> PlannedCohort:
        members = [frozen[position] for position in release.members]
        if release.kind == "single":
            return members[0]
        merge_plan = NoisePlan(plan.search_rho * release.rho_share, plan.min_record_count)
        release_plan = merge_plan if release.kind == "merge" else get_pool_plan(plan, policy)
        return combine_cohorts(members, dictionary, keys, release_plan)

    def create_quota(release: Release, item: PlannedCohort) -> CohortQuota:
        cohort_id = item.cohort.cohort_id
        if release.kind == "single":
            return budget.create_quota(cohort_id)
        if release.kind == "pool":
            return budget.create_quota(cohort_id, policy.release_count, count_rho)
        paid_rhos = (
            accountant.find_largest_rho(index, item.member_ids, kind)
            - accountant.get_cohort_rho(cohort_id, kind)
            for kind in get_args(SearchKind)
        )
        return budget.create_merge_quota(cohort_id, item.cohort.noise_plan.search_rho, *paid_rhos)

    history = _read_history(frozen, accountant, index, budget, describe_release)
    schedule = build_schedule(cohorts, history, len(frozen[0].cohort.variable_names), plan, now, policy)
    releases = [*schedule.releases, *filter(None, [schedule.superseded])]
    answerable, offered_count = list(map(describe_release, releases)), len(schedule.releases)
    offered, superseded = answerable[:offered_count], answerable[offered_count:]
    quotas = tuple(map(create_quota, releases, answerable))
    waiting = WaitingRecords()
    if indices := schedule.waiting:
        # The count gate, on a sum of noisy counts. Their own gates leave half of their delta.
        delta = get_gate_delta(count_rho) / (2 * MAX_COHORT_COUNT)
        margin = compute_gate_margin(deviation * math.sqrt(len(indices)), delta)
        total = sum(counts[index] for index in indices)
        exact_total = sum(frozen[index].table.row_count for index in indices)
        is_stated = min(total - margin, exact_total) >= plan.min_record_count
        waiting = WaitingRecords(
            "too_few_records" if schedule.missing_record_count else "next_release",
            len(indices),
            total if is_stated else None,
        )
    return ReleasePlan(budget, frozen, offered, superseded, quotas, waiting, schedule)


def _read_history(
    frozen: Sequence[PlannedCohort],
    accountant: Accountant,
    snapshot_index: int,
    budget: SnapshotBudget,
    describe_release: Callable[[Release], PlannedCohort],
) -> History:
    positions = {item.cohort.cohort_id: position for position, item in enumerate(frozen)}
    charged = [
        tuple(map(positions.__getitem__, members)) for members in accountant.list_pools(snapshot_index)
    ]
    shares = [step / _MERGE_STEP_COUNT for step in range(_MERGE_STEP_COUNT, 0, -1)]
    merges = (
        Release(members, "merge", share)
        for members in sorted(charged, key=len, reverse=True)
        for share in shares
        if members == tuple(range(len(members)))
    )
    paid_merges = (
        merge for merge in merges if accountant.get_cohort_rho(describe_release(merge).cohort.cohort_id)
    )
    remaining_rho = budget.rho - accountant.find_largest_rho(snapshot_index, positions)
    search_rho = frozen[0].cohort.noise_plan.search_rho
    return History(
        pools=charged,
        first=next(paid_merges, Release((0,))),
        merge_share=next((share for share in shares if share * search_rho <= remaining_rho), 0.0),
    )


def combine_cohorts(
    members: Sequence[PlannedCohort], dictionary: Dictionary, keys: SiteKeys, plan: NoisePlan
) -> PlannedCohort:
    member_ids = tuple(item.cohort.cohort_id for item in members)
    names = {name for item in members for name in item.cohort.variable_names}
    digest = compute_digest(encode_canonical(["pool", member_ids]))
    table = ConcatenatedTable([item.table for item in members], dictionary)
    return PlannedCohort(keys.describe_cohort(digest, dictionary, sorted(names), plan), table, member_ids)
