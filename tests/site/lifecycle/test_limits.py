"""The limits that hold against any requests and any sequence of the steward's commands."""

import copy
import math
import random
from contextlib import suppress
from datetime import date, timedelta

import pytest

from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle import commands
from fedcausal.site.publication.authorization import RefusalError, Request
from testbed.epochs.five_years import send_hostile_requests
from testbed.epochs.invariants import check_site_guarantees
from tests.support.simulated_sites import (
    get_refusal_reason,
    get_spent_rho,
    list_cohort_ids,
    release_offer,
    start_site,
)


def test_fits_stop_at_their_allowance_which_an_unchanged_export_does_not_renew(site):
    (cohort_id,), spent_rho = list_cohort_ids(site), get_spent_rho(site)
    reasons = [get_refusal_reason(site, cohort_id, "fit", name, 0.25) for name in "abcdea"]
    assert reasons == [None] * 4 + ["over_budget", None]
    assert get_spent_rho(site) == pytest.approx(spent_rho + 0.02)
    site.advance_date(date(2028, 1, 1))
    assert get_refusal_reason(site, cohort_id, "fit", "e", 0.25) == "over_budget"
    site.refresh_export(1)
    assert get_refusal_reason(site, cohort_id, "fit", "e") == "unknown_cohort"
    assert get_refusal_reason(site, list_cohort_ids(site)[0], "fit", "e") is None


@pytest.mark.parametrize("share", [0, -1, math.nan])
def test_invalid_fit_share_is_refused(site, share):
    assert get_refusal_reason(site, list_cohort_ids(site)[0], "fit", "a", share) == "invalid_query"


def test_fits_keep_their_part_of_the_floor_under_a_large_budget():
    (cohort_id,) = list_cohort_ids(site := start_site(lifetime_rho=100))
    site.answer_request(Request(cohort_id, "fit", "a", Price(0.02, 0.1)))
    with pytest.raises(RefusalError, match="floor share of the fits on this year's"):
        site.answer_request(Request(cohort_id, "fit", "b", Price(0.001, 0.005)))


def test_export_after_the_end_of_the_calendar_brings_no_allowance_for_fits():
    site, reasons = start_site(year_count=1, refresh_interval=2), []
    for revision, today in enumerate([date(2027, 1, 1), date(2027, 7, 1), date(2028, 1, 1)]):
        site.advance_date(today)
        site.refresh_export(revision)
        reasons.append(get_refusal_reason(site, list_cohort_ids(site)[0], "fit", "a"))
    assert reasons == [None, "over_budget", "over_budget"]


def test_lowered_lifetime_budget_overrides_a_reservation():
    site = start_site()
    assert get_refusal_reason(site, list_cohort_ids(site)[0], "count", "count") is None
    site.options = BudgetOptions(lifetime_rho=0.02)
    site.approve_study()
    with pytest.raises(RefusalError, match="lifetime rho"):
        release_offer(site)
    assert 0.01 < get_spent_rho(site) <= 0.02


def test_copies_of_a_site_share_the_floor_of_an_epoch():
    site = start_site(100_000)
    site.send_offer()
    clone = copy.deepcopy(site)
    clone.charges = site.charges
    clone.refresh_export(1)
    release_offer(clone)
    with pytest.raises(RefusalError, match="epoch's floor"):
        release_offer(site)


@pytest.mark.parametrize("seed", range(12))
def test_random_commands_clock_errors_and_hostile_requests_keep_every_guarantee(seed):
    generator, site = random.Random(seed), start_site([100_000, 500_000, 1_000_000][seed % 3])

    def change_options():
        site.options = BudgetOptions(
            year_count=generator.randint(1, 5), refresh_interval=generator.choice([1, 2, 4])
        )
        site.approve_study()

    actions = [
        lambda: site.advance_date(site.today + timedelta(generator.randint(-40, 120))),
        lambda: site.add_patients(generator.choice([0, 3, 5000, site.patient_count // 4])),
        lambda: site.refresh_export(generator.randrange(3), site.patient_count - generator.choice([0, 3])),
        lambda: site.approve_study(generator.choice([(), (), ("a", "b")])),
        site.replace_export,
        lambda: site.apply_command(commands.Retract(generator.choice(list(site.records)[-3:]))),
        lambda: change_options() if seed % 2 else site.apply_command(commands.Withdraw()),
        lambda: send_hostile_requests(site, str(generator.random())),
    ]
    for action in generator.choices(actions, [4, 3, 4, 3, 3, 1, 0.5, 1], k=300):
        # The service is sometimes down, and then applies several commands at once.
        site.is_serving = generator.random() < 0.7
        with suppress(InputError):
            action()
        if not site.is_serving:
            continue
        site.advance_date(site.today)
        site.send_offer()
        if generator.random() < 0.7:
            # Whatever a site offers, it can pay for.
            try:
                release_offer(site)
            except RefusalError as refusal:
                assert refusal.reason == "too_few_records", refusal
    assert check_site_guarantees(site)["rho"] > 0.3
