"""Each patient's total under the planned releases, summed without the accountant."""

import random
from collections import Counter
from types import SimpleNamespace

import pytest

from fedcausal.api.site_messages import Charge
from fedcausal.privacy.accounting import Accountant
from fedcausal.privacy.keys import SiteKeys
from fedcausal.site.lifecycle.frozen_cohorts import PlannedCohort
from fedcausal.site.lifecycle.state import Approval, CohortEntry, Snapshot
from fedcausal.site.publication.release_plan import plan_releases
from fedcausal.site.publication.release_schedule import DAY
from tests.support.site_harness import DICTIONARY

APPROVAL = Approval(DICTIONARY.names)


def plan_night(keys, row_counts, accountant, removed_night=None, delay=0):
    frozen = [
        PlannedCohort(
            keys.describe_cohort(str(night), DICTIONARY, DICTIONARY.names, APPROVAL.noise_plan),
            SimpleNamespace(row_count=count, block_count=1, variable_names=DICTIONARY.names),
        )
        for night, count in enumerate(row_counts)
        if night != removed_night
    ]
    entries = tuple(
        CohortEntry("0", "", night * DAY) for night in range(len(row_counts)) if night != removed_night
    )
    return plan_releases(
        frozen, Snapshot(DICTIONARY, entries), keys, APPROVAL, accountant, entries[-1].frozen_at + delay
    )


@pytest.mark.parametrize("seed", range(4))
def test_no_use_of_the_quotas_charges_a_patient_more_than_the_part_of_the_snapshot(seed):
    """Until the merge, queries use at most half of a quota. From then on they use all of it."""
    generator, keys, accountant = random.Random(seed), SiteKeys(bytes([seed]) * 32), Accountant()
    row_counts = [100_000] + [generator.choice([0, 500, 2000, 3000]) for _ in range(130)]
    totals, is_merged = Counter(), False
    for night in range(0, len(row_counts), 5):
        plan = plan_night(keys, row_counts[: night + 1], accountant)
        is_merged |= bool(plan.offered[0].member_ids)
        members = [key for item in plan.offered for key in item.member_ids or [item.cohort.cohort_id]]
        assert len(set(members)) == len(members) == night + 1 - plan.waiting.addition_count
        for item, quota in zip((*plan.offered, *plan.superseded), plan.quotas, strict=True):
            target_rho = quota.rho * (1 if is_merged else generator.uniform(0.4, 0.5))
            rho = max(target_rho - accountant.get_cohort_rho(quota.cohort_id), 0)
            accountant.add_charges(0, "official", [Charge(quota.cohort_id, "", rho, 0, b"")], item.member_ids)
            totals.update(dict.fromkeys(item.member_ids or [quota.cohort_id], rho))
    assert is_merged and max(totals.values()) == pytest.approx(0.2, abs=1e-12)
    assert accountant.get_spending().rho == pytest.approx(max(totals.values()), abs=1e-12)


def test_sites_release_on_different_days():
    plans = [plan_night(SiteKeys(bytes([index]) * 32), [100_000, 10], Accountant()) for index in range(40)]
    assert len({plan.schedule.due_at for plan in plans}) >= 10


def test_plan_that_falls_back_on_paid_releases_still_charges_the_counts_that_it_read():
    keys, accountant = SiteKeys(bytes(32)), Accountant()
    row_counts = [100_000] + [1000] * 45
    pool = plan_night(keys, row_counts[:20], accountant).offered[1]
    accountant.add_charges(0, "official", [Charge(pool.cohort.cohort_id, "", 0.995, 0, b"")], pool.member_ids)
    plan = plan_night(keys, row_counts, accountant)
    assert plan.waiting.reason == "budget" and plan.offered[1].cohort == pool.cohort
    assert plan.depends_on_counts


def charge_quotas(plan, accountant, quota_share):
    """Charge each answerable cohort until it has used `quota_share` of its quota."""
    for item in plan.frozen:
        if not accountant.get_cohort_rho(item.cohort.cohort_id):
            accountant.add_charges(0, "official", [Charge(item.cohort.cohort_id, "", 0.00125, 0, b"")])
    for item, quota in zip((*plan.offered, *plan.superseded), plan.quotas, strict=True):
        rho = max(quota_share * quota.rho - accountant.get_cohort_rho(quota.cohort_id), 0)
        accountant.add_charges(0, "official", [Charge(quota.cohort_id, "", rho, 0, b"")], item.member_ids)


@pytest.mark.parametrize("quota_share", [0.4, 0.8, 1.0])
@pytest.mark.parametrize("night_count", [30, 110])
def test_removal_and_return_of_a_paid_addition_stay_within_the_part_of_the_snapshot(night_count, quota_share):
    keys, accountant, row_counts = SiteKeys(bytes(32)), Accountant(), [100_000] + [2000] * night_count
    for night in range(0, night_count + 1, 5):
        charge_quotas(plan_night(keys, row_counts[: night + 1], accountant), accountant, quota_share)
    assert plan_night(keys, row_counts, accountant, removed_night=1).expires_at == (night_count + 14) * DAY
    for removed_night in (1, 2, None):
        plan = plan_night(keys, row_counts, accountant, removed_night, delay=14 * DAY)
        if quota_share < 1 and removed_night == 1:
            assert plan.waiting.addition_count == 0
        charge_quotas(plan, accountant, 1.0)
        assert accountant.get_spending().rho <= 0.2 + 1e-12


def test_pool_that_the_ledger_lists_with_a_repeated_member_counts_as_a_release():
    keys, accountant, row_counts = SiteKeys(bytes(32)), Accountant(), [1_000_000] + [1000] * 130
    plan = plan_night(keys, row_counts[:20], accountant)
    member_ids, rho = plan.offered[1].member_ids, plan.quotas[1].rho
    accountant.add_charges(0, "official", [Charge("earlier", "", rho, 0, b"")], (member_ids[0], *member_ids))
    for night in range(19, len(row_counts), 5):
        plan = plan_night(keys, row_counts[: night + 1], accountant)
        charge_quotas(plan, accountant, 1.0)
    assert accountant.get_spending().rho <= 0.2 + 1e-12 and plan.waiting.addition_count <= 14


@pytest.mark.parametrize(("nightly_count", "is_merged"), [(4500, True), (20_000, True), (1000, False)])
def test_searches_that_use_every_quota_prevent_no_merge(nightly_count, is_merged):
    keys, accountant, row_counts = SiteKeys(bytes(32)), Accountant(), [1_000_000] + [nightly_count] * 100
    for night in range(15, len(row_counts), 5):
        plan = plan_night(keys, row_counts[: night + 1], accountant)
        charge_quotas(plan, accountant, 1.0)
    assert bool(plan.offered[0].member_ids) == is_merged
    assert accountant.get_spending().rho == pytest.approx(0.2, abs=1e-9)


@pytest.mark.parametrize(
    "quota_share",
    [
        0.5,
        pytest.param(
            1.0,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the snapshot has no budget left for a merge"
            ),
        ),
    ],
)
def test_searches_before_the_first_addition_prevent_no_merge(quota_share):
    keys, accountant, row_counts = SiteKeys(bytes(32)), Accountant(), [1_000_000] + [10_000] * 100
    charge_quotas(plan_night(keys, row_counts[:1], accountant), accountant, quota_share)
    assert plan_night(keys, row_counts, accountant).offered[0].member_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an open pool takes additions of any size")
@pytest.mark.parametrize(
    "get_statement",
    [lambda plan: plan.offered[-1].cohort, lambda plan: plan.noisy_record_count],
    ids=["pool", "record_count"],
)
def test_two_releases_do_not_differ_by_three_records(get_statement):
    keys, accountant = SiteKeys(bytes(32)), Accountant()
    earlier = plan_night(keys, [100_000, 5000], accountant, delay=14 * DAY)
    charge_quotas(earlier, accountant, 0.5)
    later = plan_night(keys, [100_000, 5000, 3], accountant, delay=28 * DAY)
    assert get_statement(later) == get_statement(earlier)
