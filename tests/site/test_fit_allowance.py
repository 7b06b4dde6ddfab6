"""A running site answers fits within its yearly allowance, and states what remains of it."""

import pytest

from fedcausal.protocol.epochs import Price
from fedcausal.site.publication import authorization
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import (
    FIT_PRICE,
    FIT_QUERIES,
    SEARCH_QUERIES,
    build_event_query,
    generate_table,
)
from tests.support.site_steps import add_tables


def wait_for_remaining_price(coordinator, rho, floor_share):
    expected = pytest.approx((rho, floor_share), abs=1e-6)
    coordinator.wait_for_offer(
        lambda offer: (offer.fit_remaining.rho, offer.fit_remaining.floor_share) == expected
    )
    return coordinator.offer.fit_remaining


def test_offer_quotes_exactly_what_fits_may_still_cost(network, coordinator):
    network.create_site().start()
    assert wait_for_remaining_price(coordinator, 0.02, 0.1) == coordinator.offer.fit_allowance
    first_query = build_event_query("fit", 0, Price(0.0025, 0.06))
    expected = coordinator.request_answers([first_query])
    remaining = wait_for_remaining_price(coordinator, 0.0175, 0.04)
    for price in (Price(remaining.rho * 1.001, 0.001), Price(0.001, remaining.floor_share * 1.001)):
        refusal = coordinator.request_answers([build_event_query("fit", 1, price)])
        assert refusal.reason == "over_budget" and "this year's exports" in refusal.detail
    assert not get_refusal_reason(coordinator.request_answers([build_event_query("fit", 1, remaining)]))
    wait_for_remaining_price(coordinator, 0, 0)
    assert get_refusal_reason(coordinator.request_answers(FIT_QUERIES[:1])) == "over_budget"
    assert coordinator.request_answers([first_query]) == expected
    assert len(coordinator.request_answers(SEARCH_QUERIES)) == len(SEARCH_QUERIES)
    assert coordinator.spent_rho == pytest.approx(0.125 + 0.02, abs=1e-6)


def test_cohorts_answer_different_coefficients_at_the_price_of_one(network, coordinator):
    site = network.create_site().start()
    coordinator.wait_for_offer()
    add_tables(site, generate_table(1, 5000))
    cohorts = coordinator.wait_for_offer(lambda offer: len(offer.cohorts) == 2).cohorts
    for draw, cohort in enumerate(cohorts):
        query = build_event_query("fit", draw, Price(0.015, 0.075))
        assert list(coordinator.request_answers([query], cohort.cohort_id)) == [query]
    wait_for_remaining_price(coordinator, 0.005, 0.025)


def test_batch_of_fits_is_refused_whole(network, coordinator):
    network.create_site().start()
    queries = [build_event_query("fit", draw, Price(0.001, 0.04)) for draw in range(3)]
    assert get_refusal_reason(coordinator.request_answers(queries)) == "over_budget"
    assert not coordinator.charges


def test_number_of_cheap_fits_is_bounded(network, coordinator, monkeypatch):
    monkeypatch.setattr(authorization, "MAX_FIT_QUERY_COUNT", 3)
    network.create_site().start()
    outcomes = [coordinator.request_answers([query]) for query in FIT_QUERIES[:4]]
    assert list(map(get_refusal_reason, outcomes)) == [None, None, None, "over_budget"]
    assert [item.floor_share for item in coordinator.charges if item.purpose == "fit"] == [
        FIT_PRICE.floor_share
    ] * 3
