import random

import opendp.prelude as dp
import pytest

from fedcausal.api import site_messages as messages
from fedcausal.privacy.accounting import Spending, convert_rho_to_epsilon, get_charged_rho
from fedcausal.privacy.ledger import convert_entry
from fedcausal.privacy.reservations import Charge, Reservation, compose_charges, sum_committed_rhos
from fedcausal.protocol.epochs import Price


def create_charge(snapshot_index, cohort_id, rho, floor_share=0.0):
    return Charge(snapshot_index, cohort_id, "query", "count", Price(rho, floor_share))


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
    charges = [create_charge(0, "a", gaussian.map(1)) for gaussian in gaussians]
    assert compose_charges(charges).rho == pytest.approx(dp.c.make_composition(gaussians).map(1), rel=1e-12)


def test_cohorts_compose_in_parallel_and_snapshots_in_sequence():
    charges = [create_charge(0, "a", 0.125, 0.5), create_charge(0, "b", 0.25, 0.25)]
    assert compose_charges(charges) == Price(0.25, 0.5)
    assert compose_charges([*charges, create_charge(1, "c", 0.125, 0.25)]) == Price(0.375, 0.75)
    assert Spending(0.375).gate_delta == pytest.approx(0.375e-9)


@pytest.mark.parametrize("seed", range(20))
def test_composition_bounds_the_total_of_every_patient(seed):
    generator, charges, patient_totals = random.Random(seed), [], [0.0] * 12
    # For each snapshot index, the cohort of each patient.
    partitions = [generator.choices("abcd", k=12) for _ in range(4)]
    for _ in range(40):
        index, cohort_id = generator.randrange(4), generator.choice("abcd")
        charges.append(create_charge(index, cohort_id, rho := generator.randrange(1, 64) / 1024))
        for patient in range(12):
            patient_totals[patient] += rho * (partitions[index][patient] == cohort_id)
        assert max(patient_totals) <= compose_charges(charges).rho


@pytest.mark.parametrize("seed", range(5))
def test_pools_of_earlier_releases_charge_each_patient_exactly(seed):
    generator, charges, totals = random.Random(seed), [], dict.fromkeys("abcdefgh", 0.0)
    for _ in range(40):
        member_ids = tuple(generator.sample(sorted(totals), generator.randrange(5)))
        cohort_id = "pool" if member_ids else generator.choice(sorted(totals))
        rhos = [generator.randrange(1, 64) / 1024 for _ in range(generator.randrange(1, 4))]
        items = tuple(messages.Charge(cohort_id, "query", rho, 0, bytes(32)) for rho in rhos)
        version = 2 if member_ids else 1
        charges += convert_entry(
            messages.LedgerEntry(
                "north", 1, "", 0, 0, items, 0.0, format_version=version, member_ids=member_ids
            )
        )
        totals |= {key: totals[key] + sum(rhos) for key in member_ids or [cohort_id]}
        assert get_charged_rho(compose_charges(charges).rho) == pytest.approx(max(totals.values()), rel=1e-12)
    assert {(charge.purpose, charge.query_id) for charge in charges} == {("legacy", "")}


def test_fit_commits_the_rho_that_buys_its_floor_share():
    reservation = Reservation(0, "default", 8108, Price(0.125, 0.625))
    charges = [Charge(0, "a", "query", "fit", Price(0.0025, 0.1), reservation)]
    assert sum_committed_rhos(charges, [])["fits"] == pytest.approx(0.02)
