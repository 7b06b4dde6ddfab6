import random
from collections import Counter

import pytest

from fedcausal.protocol.roster import NoisePlan
from fedcausal.site.publication.release_schedule import (
    DAY,
    POLICY,
    FrozenCohort,
    History,
    Policy,
    build_schedule,
)


def run_nights(
    counts, first_day=0, get_clock_error=lambda: 0, is_searched=lambda: True, merge_share=0.0, policy=POLICY
):
    """Yield each night's schedule and the pools that are paid after its search."""
    cohorts, paid_pools, first = [], set(), History.first
    for night, count in enumerate(counts):
        cohorts.append(FrozenCohort(count, (first_day + night + 0.1 + get_clock_error()) * DAY))
        now = (first_day + night + 0.2 + get_clock_error()) * DAY
        history = History(sorted(paid_pools), first, merge_share * (first.kind != "merge"))
        schedule = build_schedule(cohorts, history, 100, NoisePlan(), now, policy)
        assert schedule.due_at > now
        paid_pools |= {item.members for item in schedule.releases if item.kind == "pool" and is_searched()}
        first = schedule.releases[0]
        yield schedule, paid_pools


@pytest.mark.parametrize("first_day", range(0, 14, 3))
def test_nightly_additions_count_within_the_interval_in_one_pool(first_day):
    previous = None
    for night, (schedule, _) in enumerate(run_nights([1_000_000] + [10_000] * 90, first_day)):
        assert len(schedule.releases) <= 2 and len(schedule.waiting) <= POLICY.interval + 1
        if previous and schedule.releases != previous.releases:
            assert (first_day + night) % POLICY.interval == 0
            assert schedule.superseded == (*previous.superseded, *previous.releases[1:])
        previous = schedule


def test_offset_selects_the_release_days():
    schedules = [schedule for schedule, _ in run_nights([1_000_000] + [10_000] * 40, policy=Policy(offset=5))]
    assert [
        night for night in range(1, 41) if schedules[night].releases != schedules[night - 1].releases
    ] == [5, 19, 33]


def test_site_that_grew_much_merges_after_a_quarter_and_then_starts_a_new_pool():
    schedules = [schedule for schedule, _ in run_nights([1_000_000] + [10_000] * 115, merge_share=0.75)]
    assert [item.kind for item in schedules[97].releases] == ["single", "pool"]
    (merge,) = schedules[98].releases
    assert (merge.members, merge.kind, merge.rho_share) == (tuple(range(98)), "merge", 0.75)
    assert not schedules[98].superseded
    assert [item.members for item in schedules[115].releases] == [merge.members, tuple(range(98, 112))]


@pytest.mark.parametrize(("nightly_count", "merge_share"), [(1_000, 1.0), (10_000, 0.25)])
def test_merge_that_would_gain_little_precision_is_not_made(nightly_count, merge_share):
    nights = run_nights([1_000_000] + [nightly_count] * 100, merge_share=merge_share)
    assert all(schedule.releases[0].members == (0,) for schedule, _ in nights)


def test_large_addition_counts_at_once_and_alone():
    schedule, _ = list(run_nights([1_000_000, 10_000, 200_000]))[-1]
    assert [(item.members, item.kind) for item in schedule.releases] == [((0,), "single"), ((2,), "single")]
    assert schedule.waiting == (1,)


def test_additions_that_would_be_noise_keep_waiting():
    schedules = [schedule for schedule, _ in run_nights([1_000_000] + [200] * 60)]
    assert len(schedules[45].waiting) == 45 and 0 < schedules[45].missing_record_count < 200 * 10
    assert schedules[56].releases[1].members == tuple(range(1, 56))


@pytest.mark.parametrize("seed", range(8))
def test_no_clock_error_or_missed_search_adds_a_release_to_a_patient(seed):
    generator = random.Random(seed)
    counts = [1_000_000] + [generator.choice([-20, 300, 10_000, 10_000, 10_000, 400_000]) for _ in range(200)]
    nights = run_nights(
        counts, seed, lambda: generator.choice([0] * 8 + [-40, 40]), lambda: generator.random() < 0.7
    )
    for night, (schedule, paid_pools) in enumerate(nights):
        released = [index for item in schedule.releases for index in item.members]
        assert sorted([*released, *schedule.waiting]) == list(range(night + 1))
        release_counts = Counter(index for members in paid_pools for index in members)
        assert max(release_counts.values(), default=0) <= POLICY.release_count
        assert release_counts.keys() <= {
            index for item in schedule.releases if item.kind == "pool" for index in item.members
        }
    assert max(release_counts.values()) > 1


def test_addition_of_an_eighth_counts_at_once_at_a_small_site():
    schedule, _ = list(run_nights([20_000, 3000]))[-1]
    assert [item.members for item in schedule.releases] == [(0,), (1,)]


def test_addition_with_a_time_in_the_future_counts_within_the_interval():
    cohorts = [FrozenCohort(1_000_000, 100 * DAY), FrozenCohort(20_000, 465 * DAY)]
    assert not build_schedule(cohorts, History(), 100, NoisePlan(), (100 + POLICY.interval) * DAY).waiting


@pytest.mark.parametrize(
    "merge_share",
    [
        pytest.param(9 / 16, id="after an official search"),
        pytest.param(
            3 / 16,
            id="after exploratory searches",
            marks=pytest.mark.xfail(
                strict=True, reason="the budget that is left would give a noisier cohort"
            ),
        ),
    ],
)
def test_site_that_grew_by_about_a_third_merges(merge_share):
    schedule, _ = list(run_nights([1_000_000] + [3700] * 100, merge_share=merge_share))[-1]
    assert schedule.releases[0].kind == "merge"


@pytest.mark.xfail(
    strict=True, reason="a pool has a seventh of the rho, and the first cohort is released apart"
)
def test_added_records_have_the_precision_of_a_snapshot_within_the_interval():
    counts = [1_000_000] + [10_000] * 42
    schedule, _ = list(run_nights(counts, merge_share=9 / 16))[-1]
    precision = sum(
        item.rho_share * sum(counts[index] for index in item.members) ** 2 for item in schedule.releases
    )
    assert precision >= sum(counts[: -POLICY.interval]) ** 2


def plan_idle_site(batch_count, day, later_cohorts=()):
    """Four batches arrive on nights 1 to 46, and their pool is paid."""
    cohorts = [
        FrozenCohort(1_000_000, 0),
        *(FrozenCohort(batch_count, night * DAY) for night in (1, 16, 31, 46)),
    ]
    history = History([tuple(range(1, stop)) for stop in range(2, 6)], merge_share=9 / 16)
    return build_schedule([*cohorts, *later_cohorts], history, 100, NoisePlan(), day * DAY)


def test_site_that_stopped_growing_merges_on_a_release_day():
    schedule = plan_idle_site(110_000, 97)
    assert (len(schedule.releases), schedule.expires_at) == (2, 98 * DAY)
    for day in (98, 365):
        assert [(item.kind, len(item.members)) for item in plan_idle_site(110_000, day).releases] == [
            ("merge", 5)
        ]


def test_merge_without_a_waiting_addition_leaves_later_additions_out():
    schedule = plan_idle_site(110_000, 101, [FrozenCohort(500_000, 99 * DAY), FrozenCohort(100, 100 * DAY)])
    assert [item.members for item in schedule.releases] == [(0, 1, 2, 3, 4), (5,)]
    assert schedule.waiting == (6,)


def test_idle_site_that_just_misses_a_merge_gets_its_quota_back():
    assert plan_idle_site(84_000, 90).expects_merge
    schedule = plan_idle_site(84_000, 98)
    assert len(schedule.releases) == 2 and not schedule.expects_merge


def test_reserve_for_a_merge_ends_when_the_schedule_expires():
    """A running site plans again only at `expires_at`, and must agree with one that has just started."""
    cohorts, history = (
        [FrozenCohort(1_000_000, 0), FrozenCohort(60_000, DAY)],
        History([(1,)], merge_share=1.0),
    )
    cached, reserves = None, set()
    for hour in range(14 * 24, 40 * 24, 5):
        fresh = build_schedule(cohorts, history, 100, NoisePlan(), hour * DAY / 24)
        if cached is None or hour * DAY / 24 >= cached.expires_at:
            cached = fresh
        assert cached.expects_merge == fresh.expects_merge
        reserves.add(fresh.expects_merge)
    assert reserves == {True, False}
