"""Refreshes, corrections, and approvals."""

from datetime import date

import pytest

from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.epochs import Price, get_epoch, get_epoch_start
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.state import Snapshot
from testbed.epochs.nodes import EXTENDED_DICTIONARY, SimulatedSite
from tests.support.simulated_sites import (
    get_refusal_reason,
    get_spent_rho,
    list_cohort_ids,
    list_prices,
    release_offer,
    retract_export,
    start_site,
)


def test_second_refresh_waits_for_the_next_epoch_with_its_additions(site):
    first_ids = list_cohort_ids(site)
    site.refresh_export(1)
    site.add_patients(5000)
    site.advance_date(date(2027, 3, 31))
    assert list_cohort_ids(site) == first_ids and site.send_offer().has_waiting_refresh
    site.advance_date(date(2027, 4, 1))
    patients = [site.cohort_patients[cohort_id] for cohort_id in list_cohort_ids(site)]
    assert patients == [[range(1_000_000)], [range(1_000_000, 1_005_000)]]
    assert first_ids[0] not in list_cohort_ids(site) and not site.send_offer().has_waiting_refresh


def test_export_that_answered_nothing_is_replaced_without_a_correction():
    (first_id,) = list_cohort_ids(site := start_site())
    site.refresh_export(1)
    assert get_refusal_reason(site, first_id, "count", "count") == "unknown_cohort"
    release_offer(site)
    assert get_spent_rho(site) == pytest.approx(0.03125, rel=0.005)


def test_new_price_applies_to_an_export_only_until_it_has_answered():
    (first_id,) = list_cohort_ids(site := start_site())
    for rho in (0.1, 0.01):
        site.options = BudgetOptions(export_rho=rho)
        site.approve_study()
        release_offer(site)
        ((cohort_id, price),) = list_prices(site).items()
        assert cohort_id != first_id and price.rho == 0.1


def test_unchanged_export_keeps_its_noise_and_additions_in_every_epoch(site):
    addition = site.add_patients(200_000)
    release_offer(site)
    offer, charges = site.send_offer(), list(site.charges)
    for _ in range(19):
        site.advance_date(get_epoch_start(get_epoch(site.today) + 1))
        entries = (site.freeze_records(range(1_000_000), 0), addition)
        site.apply_command(commands.Refresh(Snapshot(site.dictionary, entries)))
        site.approve_study()
        release_offer(site)
        assert get_refusal_reason(site, list_cohort_ids(site)[0], "families", "new plan") == "invalid_query"
    assert (site.send_offer(), site.charges) == (offer, charges)


def test_unchanged_export_without_its_additions_retracts_them(site):
    site.add_patients(200_000)
    first_id, added_id = list_cohort_ids(site)
    site.refresh_export(0, patient_count=1_000_000)
    assert list_cohort_ids(site) == [first_id]
    assert get_refusal_reason(site, added_id, "fit", "a") == "unknown_cohort"


def test_no_addition_is_sealed_above_a_lowered_price(site):
    site.add_patients(5000)
    site.options = BudgetOptions(export_rho=0.01)
    site.approve_study()
    site.advance_date(date(2027, 4, 1))
    with pytest.raises(InputError, match="approved price"):
        site.add_patients(200_000)
    assert len(list_cohort_ids(site)) == 1
    site.refresh_export(1)
    site.add_patients(200_000)
    assert [price.rho for price in list_prices(site).values()] == [0.01, 0.01]


def test_earlier_export_that_returns_keeps_its_answers_and_price(site):
    prices = list_prices(site)
    site.options = BudgetOptions(lifetime_rho=3)
    site.approve_study()
    for revision, month in ((1, 4), (0, 7)):
        site.advance_date(date(2027, month, 1))
        site.refresh_export(revision)
        release_offer(site)
    assert list_prices(site) == prices
    assert sum(charge.purpose == "moments" for charge in site.charges) == 2


def test_retraction_applies_at_once_and_revives_no_earlier_export(site):
    site.advance_date(date(2027, 4, 1))
    site.refresh_export(1)
    release_offer(site)
    retract_export(site)
    assert site.send_offer().status == "no_export"
    reasons = [
        get_refusal_reason(site, cohort_id, "moments", "moments") for cohort_id in site.cohort_patients
    ]
    assert reasons == ["no_export"] * 2
    site.refresh_export(2)
    assert site.replace_export() and len(site.send_offer().exports) == 1


@pytest.mark.parametrize(
    ("patient_count", "expected"), [(1_000_000, (0.03125, 0.15625)), (100_000, (0.125, 0.275))]
)
def test_replacement_within_an_epoch_costs_the_quoted_price(patient_count, expected):
    release_offer(site := start_site(patient_count))
    spent_rho = get_spent_rho(site)
    retract_export(site)
    site.refresh_export(1)
    assert site.send_offer().status == "no_export"
    price = site.replace_export()
    release_offer(site)
    assert (price.rho, price.floor_share) == pytest.approx(expected, rel=1e-4)
    assert get_spent_rho(site) == pytest.approx(spent_rho + price.rho)


def test_corrections_take_no_budget_of_a_later_epoch(site):
    for revision in range(1, 10):
        site.refresh_export(revision)
        assert bool(site.replace_export()) == (revision <= 4)
        release_offer(site)
    for revision in range(10, 29):
        site.advance_date(get_epoch_start(get_epoch(site.today) + 1))
        site.refresh_export(revision)
        release_offer(site)
        assert site.charges[-1].reservation.epoch == get_epoch(site.today)
        assert site.charges[-1].reservation.price.rho == pytest.approx(0.03125)
    site.advance_date(date(2032, 1, 1))
    assert site.replace_export() is None and list_cohort_ids(site)


def test_previous_export_stays_offered_beside_one_with_a_new_variable(site):
    first_ids = list_cohort_ids(site)
    site.advance_date(date(2027, 4, 1))
    site.dictionary, site.column_names = EXTENDED_DICTIONARY, EXTENDED_DICTIONARY.names
    site.is_serving = False
    site.refresh_export(1)
    site.approve_study()
    site.is_serving = True
    site.advance_date(site.today)
    assert [len(export.variables) for export in site.send_offer().exports] == [4, 3]
    assert site.send_offer().previous_export.first_cohort_id == first_ids[0]


def test_site_without_the_new_variable_approves_it_at_no_cost(site):
    first_ids, charges = list_cohort_ids(site), list(site.charges)
    site.dictionary = EXTENDED_DICTIONARY
    site.approve_study()
    assert (list_cohort_ids(site), site.charges) == (first_ids, charges)
    assert len(site.send_offer().dictionary_digests) == 2


@pytest.mark.parametrize(("names", "min_record_count"), [(("a", "b"), 10), ((), 20)])
def test_stricter_approval_stops_the_export_at_once(site, names, min_record_count):
    (first_id,) = list_cohort_ids(site)
    site.options = BudgetOptions(min_record_count=min_record_count)
    site.approve_study(variable_names=names)
    assert get_refusal_reason(site, first_id, "moments", "moments") == "no_export"
    assert site.replace_export()
    (export,) = site.send_offer().exports
    assert (len(export.variables), export.cohorts[0].noise_plan.min_record_count) == (
        len(names) or 3,
        min_record_count,
    )


def test_withdrawal_withholds_paid_answers_until_the_next_approval(site):
    offer, (cohort_id,) = site.send_offer(), list_cohort_ids(site)
    site.apply_command(commands.Withdraw())
    assert get_refusal_reason(site, cohort_id, "moments", "moments") == "withdrawn"
    site.approve_study()
    assert site.send_offer() == offer


def test_invalid_commands_name_their_cause(site):
    with pytest.raises(InputError, match="no cohort 'ff'"):
        site.apply_command(commands.Retract("ff"))
    with pytest.raises(InputError, match="'e' is not in the dictionary"):
        site.approve_study(("a", "e"))
    with pytest.raises(InputError, match="no export to add to"):
        SimulatedSite("south", 0).add_patients(5)
    with pytest.raises(InputError, match="no snapshot to approve"):
        SimulatedSite("south", 0).approve_study()


@pytest.mark.parametrize("confirmed", [Price(0.5, 0.625), Price(0.02, 0.1)])
def test_replacement_costs_at_most_the_quote_and_the_confirmed_price(site, confirmed):
    site.refresh_export(1)
    site.apply_command(commands.Replace(confirmed))
    assert site.config.export.reservation.price.rho == pytest.approx(min(confirmed.rho, 0.03125), rel=1e-5)


def test_confirmed_price_does_not_apply_to_a_later_export(site):
    first_ids = list_cohort_ids(site)
    site.is_serving = False
    site.refresh_export(1)
    site.replace_export()
    site.is_serving = True
    site.refresh_export(2)
    assert list_cohort_ids(site) == first_ids


def test_export_of_another_secret_or_answer_version_is_not_offered_under_its_ids(site):
    site.keys = SiteKeys(b"n" * 32)
    assert not list_cohort_ids(site)
    site.advance_date(date(2027, 4, 1))
    assert list_cohort_ids(site)[0] not in {
        item.cohort_id for item in site.charges if item.purpose == "count"
    }


def test_correction_that_has_answered_nothing_stays_in_service_under_a_lowered_budget(site):
    site.refresh_export(1)
    price = site.replace_export()
    site.options = BudgetOptions(lifetime_rho=0.9)
    site.approve_study(site.config.approval.variable_names)
    assert list_cohort_ids(site) and site.config.export.reservation.price.rho < price.rho
