"""Every command holds, and no sequence of commands strands a site. `steward_model` has the invariants."""

from datetime import date

import pytest
from msgspec.structs import replace

from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.epochs import QUERY_ROUNDS
from fedcausal.site.lifecycle import commands
from fedcausal.site.publication.authorization import Request, authorize_request
from testbed.epochs.nodes import EXTENDED_DICTIONARY
from tests.site.lifecycle.test_populations import approve_populations, define_interval, release_population
from tests.support.simulated_sites import (
    get_spent_rho,
    list_cohort_ids,
    release_offer,
    retract_export,
    start_site,
)
from tests.support.steward_model import run_model


@pytest.mark.parametrize("first_seed", range(0, 600, 100))
def test_random_commands_keep_every_invariant(first_seed):
    violations = {seed: run_model(seed).violations for seed in range(first_seed, first_seed + 100)}
    assert {seed: item for seed, item in violations.items() if item} == {}


@pytest.mark.parametrize(("spent_share", "cohort_count"), [(1.001, 2), (0.5, 1)])
def test_addition_under_a_spent_budget_counts_only_if_its_patients_can_pay(site, spent_share, cohort_count):
    site.add_patients(5000)
    site.options = BudgetOptions(lifetime_rho=spent_share * get_spent_rho(site))
    site.approve_study()
    site.advance_date(date(2027, 4, 1))
    release_offer(site)
    assert len(list_cohort_ids(site)) == cohort_count
    assert site.send_offer().noisy_record_count == pytest.approx(995_000 + 5000 * cohort_count, abs=1000)


def test_population_keeps_its_cohorts_under_a_new_price_of_its_unreleased_export():
    site, population = start_site(), define_interval(0, 1)
    site.add_patients(200_000)
    approve_populations(site, population)
    release_population(site, population)
    charges = list(site.charges)
    for options in (BudgetOptions(lifetime_rho=1.2), BudgetOptions(year_count=6)):
        site.apply_command(commands.Approve(replace(site.config.approval, options=options)))
        release_population(site, population)
        assert site.charges == charges
    # A price below the export's gives it a new reservation, and the full export's population stays paid.
    site.apply_command(
        commands.Approve(replace(site.config.approval, options=BudgetOptions(export_rho=0.01)))
    )
    assert site.send_offer().cohorts[0].noise_plan.price.rho == 0.01
    cohort_id = site.send_offer().select_population(population.name).cohorts[0].cohort_id
    for name in QUERY_ROUNDS:
        assert authorize_request(site.authority, site.charges, Request(cohort_id, name, name)) is None


@pytest.mark.parametrize("day", [1, 11])
def test_retracted_waiting_addition_seals_no_group(site, day):
    site.add_patients(40_000)
    site.advance_date(date(2027, 1, day))
    retract_export(site, entry_index=1)
    site.add_patients(30_000)
    site.advance_date(date(2027, 1, 21))
    assert len(list_cohort_ids(site)) == 1
    site.advance_date(date(2027, 4, 1))
    assert site.send_offer().noisy_record_count == pytest.approx(1_030_000, abs=2000)


def test_paid_records_return_at_no_cost_without_room_for_a_correction():
    release_offer(site := start_site(100_000))
    site.refresh_export(1)
    site.replace_export()
    release_offer(site)
    cohort_ids, charges = list_cohort_ids(site), list(site.charges)
    retract_export(site)
    site.refresh_export(1)
    assert site.replace_export() is None
    offer = site.send_offer()
    site.add_patients(50_000)
    release_offer(site)
    assert (list_cohort_ids(site), site.charges, site.send_offer()) == (cohort_ids, charges, offer)
    site.advance_date(date(2028, 1, 1))
    assert list_cohort_ids(site)[:1] == cohort_ids and len(list_cohort_ids(site)) == 2


def test_new_price_keeps_an_unanswered_correction_in_service_while_another_export_waits(site):
    site.refresh_export(1)
    site.replace_export()
    site.dictionary, site.column_names = EXTENDED_DICTIONARY, EXTENDED_DICTIONARY.names
    waiting_entry = site.refresh_export(2)
    site.options = BudgetOptions(lifetime_rho=0.9)
    site.approve_study(site.config.approval.variable_names)
    assert list_cohort_ids(site) and site.config.waiting_snapshot.cohorts == (waiting_entry,)


@pytest.mark.xfail(strict=True, reason="each export that has answered nothing commits 5% of its price")
def test_unanswered_exports_leave_the_correction():
    site = start_site(100_000)
    for revision in range(1, 25):
        site.send_offer()
        site.refresh_export(revision)
    release_offer(site)
    site.refresh_export(25)
    assert site.replace_export()


@pytest.mark.xfail(strict=True, reason="an export starts only with the frozen copies of all its additions")
def test_lost_copy_of_a_small_addition_does_not_delay_a_waiting_export(site, monkeypatch):
    site.refresh_export(1)
    lost_entry, project_entry = site.add_patients(1), site._project_entry
    monkeypatch.setattr(
        site,
        "_project_entry",
        lambda entry, names: None if entry == lost_entry else project_entry(entry, names),
    )
    site.advance_date(date(2027, 4, 1))
    assert not site.send_offer().has_waiting_refresh
