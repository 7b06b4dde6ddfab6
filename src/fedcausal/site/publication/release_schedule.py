"""Which added cohorts a site releases together, and when. No I/O.

Privacy noise has a fixed size for each release, and every release is a stratum that a search pays for. So
small additions wait, and join one growing pool that is released again as a whole. A patient is in at most
`release_count` releases of a pool, each with that fraction of `search_rho`. A site that has grown much in a
quarter releases all its records as one merged cohort, with the budget that the snapshot has left.
journal/continual-release.md compares the alternatives.

The schedule reads only noisy counts, which are charged, and the times of the additions, which are public.
It continues from the releases in the ledger, so no clock error undoes a release or adds one to a patient's.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Literal

from fedcausal.privacy.mechanism import compute_noise_scale
from fedcausal.protocol.queries import RHO_SHARES, CountQuery
from fedcausal.protocol.roster import NoisePlan

DAY = 86400
# A release with more noise than this on a correlation adds no evidence.
_MAX_USEFUL_NOISE = 0.15
# Above the count gate's margin, in standard deviations.
_GATE_MARGIN = 8
# A merge must divide the variance of the noise on a correlation by at least this factor. Once the site has
# grown by _MERGE_GROWTH, the added records' full weight is gain enough, and the variance only must not rise.
_MIN_MERGE_GAIN = 1.5
_MERGE_GROWTH = 1 / 3
# The share of `search_rho` that a merge needs at that growth.
RESERVED_MERGE_SHARE = 9 / 16


@dataclass(frozen=True)
class Policy:
    # In days. A site releases on the days since the epoch that leave the remainder `offset`.
    interval: int = 14
    # By default each site has its own, so that the graph gets a few sites' new records every night.
    offset: int | None = None
    # A pool is released this many times, which covers a quarter. Then the next pool begins.
    release_count: int = 7
    # An addition with this share of the earlier records is released at once, alone.
    large_share: float = 0.125
    # A release can be a merge once there are this many additions, or days since the first one.
    merge_age: float = 84


POLICY = Policy()


@dataclass(frozen=True)
class FrozenCohort:
    noisy_record_count: int
    # Unix time in seconds.
    frozen_at: float


@dataclass(frozen=True)
class Release:
    # Indices of frozen cohorts.
    members: tuple[int, ...]
    kind: Literal["single", "pool", "merge"] = "single"
    # Its share of `search_rho`.
    rho_share: float = 1.0


@dataclass(frozen=True)
class Schedule:
    # Mutually disjoint.
    releases: tuple[Release, ...]
    # The earlier releases of the two newest pools, for searches that are still running on them.
    superseded: tuple[Release, ...]
    waiting: tuple[int, ...]
    # Unless records are missing, the waiting cohorts are released after these additions or at `due_at`.
    missing_record_count: int
    missing_addition_count: int
    due_at: float
    # The pools grow fast enough for a first merge within one interval of `merge_age`.
    expects_merge: bool
    # When the same cohorts and history can give another schedule.
    expires_at: float


def get_pool_plan(plan: NoisePlan, policy: Policy = POLICY) -> NoisePlan:
    return NoisePlan(plan.search_rho / policy.release_count, plan.min_record_count)


@dataclass(frozen=True)
class History:
    """What the ledger holds for one snapshot."""

    # The members of each charged release of a pool.
    pools: Sequence[tuple[int, ...]] = ()
    # The first cohort, or the last merge that was charged.
    first: Release = Release((0,))
    # The share of `search_rho` that a new merge can have.
    merge_share: float = 0.0
    # The additions that have been charged for more than their count, on their own.
    singles: Collection[int] = ()


def build_schedule(
    cohorts: Sequence[FrozenCohort],
    history: History,
    variable_count: int,
    plan: NoisePlan,
    now: float,
    policy: Policy = POLICY,
) -> Schedule:
    """`cohorts` are those of one snapshot, oldest first."""
    counts = [cohort.noisy_record_count for cohort in cohorts]
    times, first = _list_addition_times(cohorts, now), history.first
    # Each pool's releases so far.
    pools = _group_paid_releases(history)
    pooled = {index for releases in pools for index in releases[-1]}
    singles, waiting, due_at = list[int](), list[int](), math.inf
    min_pool_count = get_min_record_count(variable_count, get_pool_plan(plan, policy), counts[0])
    # One more than nightly additions give between two release days. A backlog is released sooner.
    backlog_count, recent_count = policy.interval + 1, 0

    def is_pool_open() -> bool:
        return bool(pools) and len(pools[-1]) < policy.release_count

    def count_missing_records() -> int:
        return 0 if is_pool_open() else max(min_pool_count - sum(counts[index] for index in waiting), 0)

    def list_releases() -> list[Release]:
        pool_releases = (Release(releases[-1], "pool", 1 / policy.release_count) for releases in pools)
        return [first, *(Release((index,)) for index in singles), *pool_releases]

    def is_merge_due(stop: int, time: float) -> bool:
        """Whether to merge the cohorts before `stop`. Precision is the rho times the squared record count."""
        start = len(first.members)
        age = max(stop - start, (time - times[start]) / DAY)
        precision = sum(
            release.rho_share * sum(counts[index] for index in release.members) ** 2
            for release in list_releases()
            if max(release.members) < stop
        )
        has_grown = sum(counts[start:stop]) >= _MERGE_GROWTH * sum(counts[:start])
        return (
            age >= policy.merge_age
            and max(pooled, default=0) < stop
            and history.merge_share * sum(counts[:stop]) ** 2
            > (1 if has_grown else _MIN_MERGE_GAIN) * precision
        )

    indices = sorted(set(range(len(first.members), len(cohorts))) - pooled)
    for index in indices:
        min_count = max(_get_gate_record_count(plan), policy.large_share * sum(counts[:index]))
        is_large = index in history.singles or counts[index] >= min_count
        (singles if is_large else waiting).append(index)
        recent_count += not is_large
        if not waiting:
            continue
        due_at = min(due_at, _find_release_time(times[index], policy))
        next_time = times[index + 1] if index < indices[-1] else now
        if next_time < due_at and recent_count < backlog_count:
            continue
        recent_count = 0
        if is_merge_due(index + 1, times[index]):
            first, singles, pools = Release(tuple(range(index + 1)), "merge", history.merge_share), [], []
        elif count_missing_records():
            due_at = _find_release_time(next_time, policy)
            continue
        elif is_pool_open():
            pools[-1].append((*pools[-1][-1], *waiting))
        else:
            pools.append([tuple(waiting)])
        waiting, due_at = [], math.inf
    # A merge also becomes due with time alone. It has the cohorts from before the last release day.
    next_release_time = _find_release_time(now, policy)
    release_time = next_release_time - policy.interval * DAY
    stop = next((index for index in range(1, len(times)) if times[index] >= release_time), len(times))
    if (
        stop > len(first.members)
        and first is history.first
        and all(max(releases[-1]) < stop for releases in pools)
        and is_merge_due(stop, release_time)
    ):
        first, pools = Release(tuple(range(stop)), "merge", history.merge_share), []
        singles, waiting = ([index for index in part if index >= stop] for part in (singles, waiting))
        due_at = due_at if waiting else math.inf
    has_missed_merge = bool(pools) and release_time > max(
        times[1] + policy.merge_age * DAY, times[-1] + policy.interval * DAY
    )
    pooled_count = sum(counts[index] for index in range(1, len(counts)) if index not in singles)
    age = max(len(counts) - 1, now // DAY - times[1] / DAY) if pools else math.inf
    expected_count = counts[0] + pooled_count * max((policy.merge_age + policy.interval) / age, 1)
    expects_merge = (
        bool(pools)
        and first.kind != "merge"
        and not has_missed_merge
        and min(history.merge_share, RESERVED_MERGE_SHARE) * expected_count**2 > counts[0] ** 2
    )
    return Schedule(
        releases=tuple(sorted(list_releases(), key=lambda release: release.members)),
        superseded=tuple(
            Release(members, "pool", 1 / policy.release_count)
            for releases in pools[-2:]
            for members in dict.fromkeys(releases)
            if members != releases[-1]
        ),
        waiting=tuple(waiting),
        missing_record_count=count_missing_records(),
        missing_addition_count=backlog_count - recent_count,
        due_at=due_at,
        expects_merge=expects_merge,
        expires_at=min(due_at, (now // DAY + 1) * DAY if expects_merge else next_release_time),
    )


def list_paid_releases(history: History, policy: Policy = POLICY) -> list[Release]:
    """Return the mutually disjoint releases that need no new summaries, apart from the first cohort's."""
    pools = [releases[-1] for releases in _group_paid_releases(history)]
    singles = set(history.singles).difference(history.first.members, *pools)
    releases = [
        history.first,
        *(Release((index,)) for index in singles),
        *(Release(members, "pool", 1 / policy.release_count) for members in pools),
    ]
    return sorted(releases, key=lambda release: release.members)


def _list_addition_times(cohorts: Sequence[FrozenCohort], now: float) -> list[float]:
    """A time in the future is a clock error. The earliest possible time replaces it, so no record waits."""
    times: list[float] = []
    for cohort in cohorts:
        times.append(cohort.frozen_at if cohort.frozen_at <= now + DAY else times[-1] if times else 0.0)
    return times


def _group_paid_releases(history: History) -> list[list[tuple[int, ...]]]:
    """Group the releases that share a member. The last releases of the groups are mutually disjoint."""
    paid_pools = [members for members in history.pools if min(members) >= len(history.first.members)]
    groups: list[list[tuple[int, ...]]] = []
    # A superseded release can be charged after its successor.
    for members in sorted(paid_pools, key=lambda members: (max(members), len(members))):
        shared = [group for group in groups if any(set(members).intersection(item) for item in group)]
        groups = [group for group in groups if group not in shared]
        groups.append([*(item for group in shared for item in group), members])
    return groups


def _find_release_time(after: float, policy: Policy) -> float:
    period, offset = policy.interval * DAY, (policy.offset or 0) * DAY
    return ((after - offset) // period + 1) * period + offset


def get_min_record_count(variable_count: int, plan: NoisePlan, earlier_count: int) -> int:
    """Return the size at which a release passes the count gate, and is useful or doubles a small site."""
    squared_norm_bound = 2.5 * variable_count + 12
    useful_count = squared_norm_bound / (math.sqrt(2 * plan.search_rho) * _MAX_USEFUL_NOISE)
    return max(_get_gate_record_count(plan), min(math.ceil(useful_count), earlier_count))


def _get_gate_record_count(plan: NoisePlan) -> int:
    """Return the size at which a release passes the count gate safely."""
    count_noise = compute_noise_scale(1.0, plan.search_rho * RHO_SHARES[CountQuery])
    return 2 * (plan.min_record_count + _GATE_MARGIN * max(count_noise, plan.min_record_count))
