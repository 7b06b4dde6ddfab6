"""When added patients count, and what the coordinator can learn from that."""

import copy
from collections import Counter
from datetime import date, timedelta

import pytest

from fedcausal.site.lifecycle import additions
from fedcausal.site.publication.authorization import RefusalError
from testbed.epochs.nodes import START_DATE
from tests.support.simulated_sites import (
    get_spent_rho,
    list_cohort_ids,
    release_offer,
    retract_export,
    start_site,
)


def list_sealing_dates(site, nightly_count, night_count):
    for night in range(1, night_count + 1):
        site.advance_date(START_DATE + timedelta(night))
        site.add_patients(nightly_count)
    return [cohort.sealed_on for cohort in site.config.export.cohorts[1:]]


def test_large_addition_is_its_own_cohort_at_once_and_costs_no_more_rho(site):
    spent_rho = get_spent_rho(site)
    site.add_patients(130_000)
    release_offer(site)
    assert list(site.cohort_patients.values()) == [[range(1_000_000)], [range(1_000_000, 1_130_000)]]
    assert get_spent_rho(site) == spent_rho


def test_small_additions_count_on_the_first_count_date_with_enough_weight(site):
    assert list_sealing_dates(site, 2500, 70) == [date(2027, 2, 1), date(2027, 3, 1)]


def test_slow_additions_count_with_the_next_epoch(site):
    assert list_sealing_dates(site, 100, 200) == [date(2027, 4, 1), date(2027, 7, 1)]


@pytest.mark.parametrize("added_count", [0, 1, 3])
def test_offers_and_ledger_do_not_show_a_few_added_patients(site, added_count):
    other = copy.deepcopy(site)
    for night in range(1, 200):
        for item in (site, other):
            item.advance_date(START_DATE + timedelta(night))
        if night % 50 == 3:
            site.add_patients(added_count)
        assert (site.send_offer(), site.charges) == (other.send_offer(), other.charges)


@pytest.mark.parametrize(("added_count", "is_shown"), [(1, False), (200_000, True)])
def test_refresh_that_drops_an_addition_shows_it_only_if_it_was_sealed(site, added_count, is_shown):
    site.advance_date(date(2027, 4, 1))
    site.refresh_export(1)
    other = copy.deepcopy(site)
    site.add_patients(added_count)
    for item in (site, other):
        item.refresh_export(1, 1_000_000)
    assert other.send_offer().previous_export
    assert (
        (site.send_offer().previous_export is None) == (site.send_offer() != other.send_offer()) == is_shown
    )


def test_exact_count_does_not_decide_whether_an_addition_is_large():
    outcomes = Counter()
    for index in range(100):
        for count in (124_999, 125_000):
            (site := start_site(name=str(index))).add_patients(count)
            outcomes[count] += len(list_cohort_ids(site)) - 1
    assert all(35 < count < 65 for count in outcomes.values())


def test_noisy_counts_cost_no_patient_more_than_the_schedule_charge(site, monkeypatch):
    """Addition n has 2**n patients, so the bits of an exact count name the additions in it."""
    rhos, noise_keys = Counter(), []

    def record_draw(noise_key, row_count, rho):
        noise_keys.append(noise_key)
        rhos.update({bit: rho for bit in range(40) if row_count >> bit & 1})
        return 0

    monkeypatch.setattr(additions, "draw_noisy_count", record_draw)
    for bit in range(40):
        # The clock also jumps backwards.
        site.advance_date(START_DATE + timedelta(bit * 37 % 200))
        site.add_patients(2**bit)
    (charge,) = (item for item in site.charges if item.purpose == "schedule")
    assert max(rhos.values()) == charge.price.rho
    assert len(set(noise_keys)) == len(noise_keys)


def test_addition_after_a_retracted_one_costs_no_refresh(site):
    site.add_patients(200_000)
    release_offer(site)
    (first_id, retracted_id), spent_rho = list_cohort_ids(site), get_spent_rho(site)
    retract_export(site, entry_index=1)
    assert list_cohort_ids(site) == [first_id]
    site.add_patients(200_000)
    release_offer(site)
    assert len(list_cohort_ids(site)) == 2 and retracted_id not in list_cohort_ids(site)
    assert get_spent_rho(site) == spent_rho


def test_addition_that_is_retracted_while_waiting_is_never_released(site):
    site.add_patients(5000)
    site.add_patients(6000)
    retract_export(site, entry_index=1)
    site.advance_date(date(2027, 4, 1))
    cohort_id = list_cohort_ids(site)[1]
    assert site.cohort_patients[cohort_id] == [range(1_005_000, 1_011_000)]


def test_two_copies_of_a_site_cannot_release_overlapping_additions_in_parallel(site):
    clone = copy.deepcopy(site)
    clone.charges = site.charges
    site.add_patients(200_000)
    release_offer(site)
    clone.add_patients(200_003)
    with pytest.raises(RefusalError, match="the manifest lacks"):
        clone.send_offer()
