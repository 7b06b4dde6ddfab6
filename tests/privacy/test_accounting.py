import random

import opendp.prelude as dp
import pytest

from fedcausal.api.site_messages import Charge
from fedcausal.privacy.accounting import Accountant, Budget, convert_rho_to_epsilon, get_charged_rho


def add_charge(accountant, snapshot_ids, cohort_id, rho, kind="official"):
    index = accountant.choose_snapshot_index(snapshot_ids)
    accountant.add_charges(index, kind, [Charge(cohort_id, "query", rho, rho * 1e-9, bytes(32))])


def create_gaussian(scale):
    dp.enable_features("contrib")
    return dp.m.make_gaussian(dp.atom_domain(T=int), dp.absolute_distance(T=int), scale)


@pytest.mark.parametrize("scale", [0.2, 0.7071, 2.0, 20.0, 500.0])
@pytest.mark.parametrize("delta", [1e-5, 1e-9])
def test_epsilon_agrees_with_opendp(scale, delta):
    gaussian = create_gaussian(scale)
    expected = dp.c.make_zCDP_to_approxDP(gaussian).map(1).epsilon(delta)
    assert convert_rho_to_epsilon(gaussian.map(1), delta) == pytest.approx(expected, rel=1e-6)


def test_sequential_composition_agrees_with_opendp():
    gaussians = [create_gaussian(scale) for scale in (3.0, 20.0, 6.5, 150.0)]
    accountant = Accountant()
    for gaussian in gaussians:
        add_charge(accountant, ["a"], "a", gaussian.map(1))
    assert accountant.get_spending().rho == pytest.approx(dp.c.make_composition(gaussians).map(1), rel=1e-12)


def test_cohorts_compose_in_parallel_and_snapshots_in_sequence():
    accountant = Accountant()
    add_charge(accountant, ["a"], "a", 0.125)
    add_charge(accountant, ["a", "b"], "b", 0.25)
    assert accountant.get_spending().rho == 0.25
    add_charge(accountant, ["c"], "c", 0.125)
    assert accountant.get_spending().rho == 0.375
    assert accountant.get_spending().gate_delta == pytest.approx(0.375e-9)


def test_cohorts_added_by_different_clones_compose_in_sequence():
    accountant = Accountant()
    add_charge(accountant, ["a", "b"], "b", 0.25)
    add_charge(accountant, ["a", "c"], "c", 0.25)
    assert accountant.get_spending().rho == 0.5


@pytest.mark.parametrize("seed", range(20))
def test_spending_bounds_the_total_of_every_patient(seed):
    generator = random.Random(seed)
    cohorts = {str(index): set(generator.sample(range(12), 3)) for index in range(10)}
    accountant, patient_totals = Accountant(), [0.0] * 12
    for _ in range(40):
        snapshot_ids = []
        for cohort_id in generator.sample(sorted(cohorts), 5):
            if all(cohorts[cohort_id].isdisjoint(cohorts[other]) for other in snapshot_ids):
                snapshot_ids.append(cohort_id)
        cohort_id, rho = generator.choice(snapshot_ids), generator.randrange(1, 64) / 1024
        projected_rho = accountant.project_rho(
            accountant.choose_snapshot_index(snapshot_ids), [cohort_id], [rho]
        )
        add_charge(accountant, snapshot_ids, cohort_id, rho)
        for patient in cohorts[cohort_id]:
            patient_totals[patient] += rho
        assert max(patient_totals) <= accountant.get_spending().rho == projected_rho


def test_exploratory_quota_leaves_the_official_reserve():
    accountant, budget = Accountant(), Budget()
    add_charge(accountant, ["a"], "a", 0.25, "exploratory")
    assert "exploratory quota" in accountant.find_exceeded_limit(budget, 0, ["a"], "exploratory", [1e-9])
    assert accountant.find_exceeded_limit(budget, 0, ["a"], "official", [0.75]) is None
    assert "lifetime budget" in accountant.find_exceeded_limit(budget, 0, ["a"], "official", [0.75, 1e-9])


def test_plan_that_fills_the_budget_exactly_fits_and_nothing_more_does():
    rhos = [get_charged_rho(0.1)] * 3
    assert Accountant().find_exceeded_limit(Budget(0.3), 0, ["a"], "official", rhos) is None
    assert Accountant().find_exceeded_limit(Budget(0.3), 0, ["a"], "official", [0.1] * 3)


def test_lowered_budget_still_allows_answers_that_cost_nothing():
    accountant = Accountant()
    add_charge(accountant, ["a"], "a", 0.5)
    assert accountant.find_exceeded_limit(Budget(0.1), 0, ["a"], "official", []) is None
    assert accountant.find_exceeded_limit(Budget(0.1), 0, ["a"], "official", [1e-9])


@pytest.mark.parametrize("seed", range(5))
def test_pools_charge_each_patient_exactly(seed):
    generator, accountant = random.Random(seed), Accountant()
    totals = dict.fromkeys("abcdefgh", 0.0)
    for index in range(40):
        member_ids, rho = (
            generator.sample(sorted(totals), generator.randrange(1, 5)),
            generator.randrange(1, 64) / 1024,
        )
        projected_rho = accountant.project_rho(0, member_ids, [rho])
        accountant.add_charges(
            0, "official", [Charge(f"pool-{index}", "query", rho, 0, bytes(32))], member_ids
        )
        totals |= {key: totals[key] + rho for key in member_ids}
        assert max(totals.values()) == accountant.get_spending().rho == projected_rho
        assert accountant.choose_snapshot_index(totals) == 0
