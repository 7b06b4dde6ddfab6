"""The price table, and its agreement with OpenDP."""

import math
from datetime import date, timedelta
from itertools import pairwise

import numpy as np
import opendp.prelude as dp
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedcausal.privacy.accounting import convert_rho_to_epsilon
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.privacy.prices import BudgetOptions, build_price_table
from fedcausal.privacy.round_prices import ROUND_SHARES, get_round_price
from fedcausal.protocol.epochs import Price, get_epoch, get_epoch_start, get_last_count_date
from fedcausal.protocol.errors import InputError
from tests.support.simulated_sites import (
    get_refusal_reason,
    get_spent_rho,
    list_cohort_ids,
    release_offer,
    start_site,
)

EPOCH = get_epoch(date(2027, 1, 1))


def build_table(record_count=1_000_000, spent_rho=0.0, epoch=EPOCH, **options):
    return build_price_table(BudgetOptions(**options), {"graph": spent_rho}, record_count, epoch)


@pytest.mark.parametrize(
    ("record_count", "period_count", "rho"),
    [(-500, 5, 0.125), (250_000, 5, 0.125), (500_000, 10, 0.0625), (1_000_000, 20, 0.03125)],
)
def test_default_calendar_lasts_five_years_and_suits_the_size(record_count, period_count, rho):
    table = build_table(record_count)
    assert (table.period_count, table.export_rho) == (period_count, rho)
    assert get_epoch_start(table.end_epoch) == date(2032, 1, 1)
    assert table.limits == pytest.approx({"graph": 0.75, "fits": 0.1, "studies": 0.15})
    assert (table.fit_allowance.rho, table.fit_allowance.floor_share) == pytest.approx((0.02, 0.1))


def test_late_joiner_has_five_years_and_the_periods_of_the_calendar_year():
    table = build_table(100_000, epoch=EPOCH + 6)
    assert table.first_epoch == EPOCH + 4 and table.end_epoch >= EPOCH + 6 + 20


@settings(derandomize=True, deadline=None)
@given(
    lifetime_rho=st.floats(0.01, 100),
    spent_share=st.floats(0, 1.2),
    export_rho=st.none() | st.floats(1e-4, 200),
    year_count=st.integers(1, 50),
    record_count=st.integers(0, 10**8),
)
def test_table_divides_exactly_what_remains(lifetime_rho, spent_share, export_rho, year_count, record_count):
    spent_rho = spent_share * lifetime_rho
    table = build_table(
        record_count, spent_rho, lifetime_rho=lifetime_rho, export_rho=export_rho, year_count=year_count
    )
    assert sum(table.limits.values()) == pytest.approx(max(lifetime_rho, spent_rho))
    assert min(table.limits.values()) >= 0
    assert spent_rho + table.period_count * table.export_rho <= table.limits["graph"] * (1 + 1e-12)


@pytest.mark.parametrize("min_record_count", [10, 50])
@pytest.mark.parametrize("price", [Price(0.125, 0.9), Price(0.03125, 0.15625), Price(2.0, 0.625)])
def test_rounds_sum_to_the_price_of_the_export(price, min_record_count):
    prices = {name: get_round_price(price, name, min_record_count) for name in ROUND_SHARES}
    assert sum(item.rho for item in prices.values()) == pytest.approx(price.rho, rel=1e-12)
    assert sum(item.floor_share for item in prices.values()) == pytest.approx(price.floor_share, rel=1e-12)
    total_precision = sum(2 * prices[name].rho for name in ("schedule", "count", "marginals"))
    assert total_precision * min_record_count**2 <= 3 * price.floor_share * (1 + 1e-12)


def test_one_off_run_keeps_its_search_rho():
    table = build_table(export_rho=0.125, is_one_off=True)
    assert table.get_export_price(table.export_rho) == Price(0.125, 0.9)


@pytest.mark.parametrize(
    "options",
    [{"lifetime_rho": math.nan}, {"min_record_count": 9}, {"refresh_interval": 3}, {"year_count": 0}],
)
def test_invalid_option_is_named(options):
    with pytest.raises(InputError, match=next(iter(options)).replace("year_count", "years")):
        BudgetOptions(**options)


def test_count_dates_are_at_most_14_days_apart_and_start_each_epoch():
    dates = sorted({get_last_count_date(date(2027, 1, 1) + timedelta(day)) for day in range(1826)})
    assert max((later - earlier).days for earlier, later in pairwise(dates)) <= 14
    assert {get_epoch_start(EPOCH + index) for index in range(20)} <= set(dates)


@pytest.mark.parametrize("patient_count", [100_000, 1_000_000])
def test_lifetime_of_releases_agrees_with_opendp(patient_count):
    """Spend the exports, corrections and fits, and let OpenDP compose the mechanism's noise scales."""
    dp.enable_features("contrib")
    site = start_site(patient_count)
    for index in range(24):
        site.advance_date(get_epoch_start(EPOCH + index))
        for revision in (2 * index, 2 * index + 1):
            site.refresh_export(revision)
            site.replace_export()
            release_offer(site)
            get_refusal_reason(site, list_cohort_ids(site)[0], "fit", f"fit {revision}")
    sensitivity, gaussians = 10_000, []
    for charge in site.charges:
        mechanism = DiscreteGaussianMechanism(bytes(32), Price(charge.price.rho, 1.0), 10)
        _, scale = mechanism.add_noise("", np.zeros(1, np.int64), l2_sensitivity=sensitivity, rho_share=1)
        gaussians.append(dp.m.make_gaussian(dp.atom_domain(T=int), dp.absolute_distance(T=int), scale))
    composition = dp.c.make_composition(gaussians)
    # No command spends the account for further studies, which has 0.15.
    assert 0.84 < composition.map(sensitivity) <= 0.85 + 1e-6
    assert composition.map(sensitivity) == pytest.approx(get_spent_rho(site), rel=1e-4)
    epsilon = dp.c.make_zCDP_to_approxDP(composition).map(sensitivity).epsilon(1e-9)
    assert epsilon == pytest.approx(convert_rho_to_epsilon(get_spent_rho(site), 1e-9), rel=1e-4)
