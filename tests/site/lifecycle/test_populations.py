"""What populations cost, under any order of the steward's commands and the coordinator's requests."""

import copy
import math
import random
from collections import Counter
from contextlib import suppress
from datetime import timedelta

import pytest
from msgspec.structs import replace

from fedcausal.privacy.reservations import FLOOR_SHARE_PER_RHO, compose_charges
from fedcausal.privacy.study_charges import quote_study_price
from fedcausal.protocol.epochs import QUERY_ROUNDS, Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population import Condition, Population
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.state import PopulationApproval
from fedcausal.site.publication.authorization import RefusalError, Request, authorize_request
from tests.support.simulated_sites import get_spent_rho, release_offer, start_site


def define_interval(lower, upper, variable="a"):
    return Population(f"{variable}_{lower}_{upper}", (Condition(variable, lower=lower, upper=upper),))


def approve_populations(site, *populations, rho=None):
    price = quote_study_price(site.config.table, rho)
    approved = tuple(PopulationApproval(item, price) for item in populations)
    site.apply_command(commands.Approve(replace(site.config.approval, populations=approved)))


def charge_request(site, request):
    site.charges += filter(None, [authorize_request(site.authority, site.charges, request)])


def release_population(site, population):
    for cohort in site.send_offer().select_population(population.name).cohorts:
        for name in QUERY_ROUNDS:
            charge_request(site, Request(cohort.cohort_id, name, name))


def test_disjoint_strata_are_charged_once_and_overlapping_populations_add_up(site):
    strata, other = [define_interval(index, index + 1) for index in range(6)], define_interval(0, 1, "b")
    spent_rho = get_spent_rho(site)
    approve_populations(site, *strata, other)
    site.add_patients(200_000)
    assert len(site.send_offer().populations) == 7
    assert get_spent_rho(site) == spent_rho
    for population in strata:
        release_population(site, population)
        assert get_spent_rho(site) == pytest.approx(spent_rho + 0.03, abs=2e-4)
    release_population(site, other)
    assert get_spent_rho(site) == pytest.approx(spent_rho + 0.06, abs=4e-4)
    # The export, two of the strata and the other population.
    assert compose_charges(site.charges).floor_share == pytest.approx(0.15625 + 3 * 0.075, abs=2e-3)


def test_strata_of_different_exports_add_up_until_their_budget_ends(site):
    strata = [define_interval(index, index + 1) for index in range(6)]
    approve_populations(site, *strata)
    for revision, population in enumerate(strata[:5], 1):
        release_population(site, population)
        site.advance_date(site.today + timedelta(92))
        site.refresh_export(revision)
    assert (
        "the rho of all populations and further studies would reach 0.18"
        in site.send_offer().populations[5].exceeded_limit
    )
    with pytest.raises(RefusalError, match="over_budget"):
        release_population(site, strata[5])
    assert site.config.export.reservation.price.rho == pytest.approx(0.03125, rel=1e-4)


def test_populations_leave_the_floor_of_an_export_that_has_answered_nothing():
    site, populations = start_site(100_000), [define_interval(index, 9) for index in range(4)]
    approve_populations(site, *populations)
    for population in populations[:3]:
        release_population(site, population)
    # A later quarter gives the same export no new floor.
    site.advance_date(site.today + timedelta(92))
    with pytest.raises(RefusalError, match=r"floor share of the export's epoch would reach 0\.925"):
        release_population(site, populations[3])
    release_offer(site)


def test_one_population_leaves_room_for_a_correction():
    release_offer(site := start_site(100_000))
    approve_populations(site, population := define_interval(0, 1))
    release_population(site, population)
    site.refresh_export(1)
    assert site.replace_export().floor_share == pytest.approx(0.9 - 0.625 - 0.075, rel=1e-4)


def test_only_an_approved_population_is_answered_and_a_new_approval_gives_no_new_noise(site):
    approve_populations(site, population := define_interval(0, 1))
    (cohort,) = site.send_offer().select_population(population.name).cohorts
    charge_request(site, Request(cohort.cohort_id, "families", "first"))
    with pytest.raises(RefusalError, match="has answered another families query"):
        charge_request(site, Request(cohort.cohort_id, "families", "second"))
    approve_populations(site)
    with pytest.raises(RefusalError, match="unknown_cohort"):
        charge_request(site, Request(cohort.cohort_id, "count", "count"))
    approve_populations(site, population)
    site.refresh_export(0)
    assert site.send_offer().select_population(population.name).cohorts == (cohort,)


def test_population_of_a_withheld_variable_is_not_offered():
    site = start_site()
    site.approve_study(("b", "c"))
    approve_populations(site, define_interval(0, 1), other := define_interval(0, 1, "b"))
    assert [item.name for item in site.send_offer().populations] == [other.name]


@pytest.mark.parametrize("seed", range(12))
def test_no_patient_exceeds_a_limit_under_random_commands_and_a_clone(seed):
    """A patient's values differ in each export, so the check takes the worst values for each."""
    generator, sites = random.Random(seed), [start_site(100_000, refresh_interval=1 << seed % 3)]
    populations = [define_interval(a, b, name) for name in "ab" for a, b in ((0, 1), (1, 2), (2, 3), (0, 2))]
    # By cohort id: its source's id, its patients and its population.
    cohorts, charges = {}, sites[0].charges
    for step in range(150):
        site, action = generator.choice(sites), generator.randrange(12)
        site.charges = charges
        with suppress(InputError, RefusalError):
            if action == 0:
                site.advance_date(site.today + timedelta(generator.randrange(120)))
                site.refresh_export(step)
                site.replace_export()
            elif action == 1:
                site.add_patients(30_000)
            elif action == 2:
                approve_populations(
                    site, *generator.sample(populations, 5), rho=generator.choice([None, 0.01])
                )
            elif action == 3 and len(sites) < 2:
                sites.append(copy.deepcopy(site))
            offer = site.send_offer()
            views = [(None, offer.cohorts)]
            views += [(item.export.definitions.population, item.export.cohorts) for item in offer.populations]
            population, offered = generator.choice(views)
            for source, cohort in zip(offer.cohorts, offered, strict=True):
                patients = [part for item in sites for part in item.cohort_patients.get(source.cohort_id, [])]
                cohorts[cohort.cohort_id] = source.cohort_id, patients, population
                for name in QUERY_ROUNDS:
                    charge_request(site, Request(cohort.cohort_id, name, name))
                charge_request(site, Request(cohort.cohort_id, "fit", f"fit {step}", Price(0.004, 0.02)))
    assert any(charge.reservation and charge.reservation.selection for charge in charges)
    total = compose_charges(charges)
    assert total.rho <= 1 and total.floor_share <= FLOOR_SHARE_PER_RHO
    for patient in range(0, 400_000, 10_000):
        rhos, floor_shares = {}, Counter()
        for charge in charges:
            source_id, patients, population = cohorts.get(charge.cohort_id, ("", [], None))
            if not any(patient in item for item in patients):
                continue
            for values in ((a, b) for a in range(3) for b in range(3)):
                conditions = population.conditions if population else ()
                if all(item.lower <= values["ab".index(item.variable)] < item.upper for item in conditions):
                    rhos.setdefault(source_id, Counter())[values] += charge.price.rho
                    floor_shares[charge.reservation.epoch, values] += charge.price.floor_share
        assert math.fsum(max(item.values()) for item in rhos.values()) <= total.rho * (1 + 1e-9)
        assert max(floor_shares.values(), default=0) <= 1 + 1e-9
