"""A running site charges each round once, and only what its steward has reserved."""

import shutil
from datetime import date, timedelta
from functools import partial

import pytest

from fedcausal.api.site_messages import OFFER_PATH
from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.epochs import QUERY_ROUNDS
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery, compute_query_id
from fedcausal.runtime.calendar_clock import get_today
from fedcausal.site.lifecycle.calendar_updates import replace_export
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from testbed.calendar import set_date, simulate_calendar
from testbed.coordinator_cluster import wait_until
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import (
    DICTIONARY,
    FIT_QUERIES,
    PLAN_QUERIES,
    SCREENING_QUERIES,
    SEARCH_QUERIES,
    build_event_query,
    generate_columns,
    generate_table,
)
from tests.support.site_steps import add_tables, restart_site

pytestmark = pytest.mark.usefixtures("calendar")


@pytest.fixture
def calendar(tmp_path):
    with simulate_calendar(tmp_path / "date"):
        yield


def wait_for_new_offer(coordinator, change_site):
    previous_offer = coordinator.wait_for_offer()
    change_site()
    return coordinator.wait_for_offer(lambda offer: offer.cohorts not in ((), previous_offer.cohorts))


def refresh_export(site, seed):
    take_snapshot(site.path, generate_table(seed), DICTIONARY)


def test_rounds_cost_the_price_of_the_export(network, coordinator):
    site = network.create_site().start()
    (cohort,) = coordinator.wait_for_offer().cohorts
    assert len(coordinator.request_answers(SEARCH_QUERIES)) == len(QUERY_ROUNDS)
    assert [charge.purpose for charge in coordinator.all_charges] == ["size", "schedule", *QUERY_ROUNDS]
    price = cohort.noise_plan.price
    assert (price.rho, price.floor_share) == pytest.approx((0.125, 0.625), rel=1e-5)
    assert sum(charge.rho for charge in coordinator.all_charges[1:]) == pytest.approx(price.rho)
    assert sum(charge.floor_share for charge in coordinator.all_charges) == pytest.approx(price.floor_share)
    assert site.get_spending().rho == coordinator.spent_rho


@pytest.mark.parametrize("round_name", ["families", "follow_up"])
def test_cohort_answers_no_second_query_of_a_round(network, coordinator, round_name):
    site = network.create_site().start()
    first, second = (build_event_query(round_name, draw) for draw in (1, 2))
    assert get_refusal_reason(coordinator.request_answers([first, second])) == "invalid_query"
    assert not coordinator.charges
    expected = coordinator.request_answers([first])
    site.stop()
    shutil.rmtree(site.directory.state_directory)
    set_date(date(2032, 5, 5))
    restart_site(site, coordinator)
    refusal = coordinator.request_answers([second])
    assert refusal.reason == "invalid_query" and f"another {round_name} query" in refusal.detail
    assert coordinator.request_answers([first]) == expected


def test_clones_answer_one_query_of_a_round_between_them(network, coordinator):
    site = network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES)
    site.stop()
    clone = network.copy_site(site)
    site.start(), clone.start()
    batch_ids = [coordinator.issue_batch([build_event_query("families", draw)]) for draw in range(4)]
    for batch_id in batch_ids:
        coordinator.wait_for_outcome(batch_id)
    assert [charge.purpose for charge in coordinator.charges].count("families") == 1


def test_batch_over_a_lowered_budget_is_refused_whole_and_charged_answers_stay_free(network, coordinator):
    site = network.create_site().start()
    expected = coordinator.request_answers([CountQuery()])
    site.approve(lifetime_rho=0.02)
    refusal = coordinator.request_answers(SCREENING_QUERIES)
    assert refusal.reason == "over_budget" and "the limit is 0.02" in refusal.detail
    assert len(coordinator.charges) == 1
    site.approve(lifetime_rho=1e-6)
    assert coordinator.request_answers([CountQuery()]) == expected
    site.approve(lifetime_rho=1.0)
    assert len(coordinator.request_answers(SCREENING_QUERIES)) == len(SCREENING_QUERIES)


def exhaust_budget(coordinator):
    """Request every round and as many fits as the site permits, of every cohort in service."""
    offer = coordinator.wait_for_offer()
    for cohort in offer.cohorts:
        assert len(coordinator.request_answers(SEARCH_QUERIES, cohort.cohort_id)) == len(SEARCH_QUERIES)
        for draw in range(4):
            query = build_event_query("fit", draw, offer.fit_allowance.scale_by(0.5))
            coordinator.request_answers([query], cohort.cohort_id)
        assert (
            get_refusal_reason(coordinator.request_answers(FIT_QUERIES[:1], cohort.cohort_id))
            == "over_budget"
        )


def test_no_request_uses_the_budget_of_a_later_year(network, coordinator):
    site = network.create_site().start()
    for index in range(5):
        if index:
            refresh_export(site, index)
            coordinator.wait_for_offer(lambda offer: offer.has_waiting_refresh)
            wait_for_new_offer(coordinator, partial(set_date, date(2030 + index, 1, 1)))
        assert coordinator.wait_for_offer().cohorts[0].noise_plan.search_rho == pytest.approx(0.125, rel=1e-5)
        add_tables(site, generate_table(10 + index, 5000))
        coordinator.wait_for_offer(lambda offer: len(offer.cohorts) == 2)
        exhaust_budget(coordinator)
        assert site.get_spending().rho == pytest.approx(0.145 * (index + 1), rel=1e-4)


def test_offer_follows_the_charges_for_its_noisy_counts(network, coordinator):
    counted_cohorts = []

    def record_offer(stage, method, path):
        if (stage, path) == ("after", OFFER_PATH) and coordinator.offer:
            charged_ids = {item.cohort_id for item in coordinator.all_charges if item.purpose == "schedule"}
            counted_cohorts.extend(cohort.cohort_id in charged_ids for cohort in coordinator.offer.cohorts)

    coordinator.hook = record_offer
    site = network.create_site().start()
    offer = wait_for_new_offer(coordinator, partial(add_tables, site, generate_table(1, 5000)))
    assert offer.noisy_record_count == pytest.approx(25_000, abs=400)
    wait_until(lambda: len(counted_cohorts) >= 3)
    assert all(counted_cohorts) and not coordinator.charges


def test_small_additions_are_sealed_on_a_count_date_and_survive_a_clock_error(network, coordinator):
    site = network.create_site().start()
    coordinator.wait_for_offer()
    columns = generate_columns(1, 1500)
    del columns["bmi"], columns["event"]
    add_tables(site, MemoryTable(columns), generate_table(2, 1500))
    group = wait_for_new_offer(coordinator, partial(set_date, date(2030, 1, 11))).cohorts[1]
    answers = coordinator.request_answers(SEARCH_QUERIES, group.cohort_id)
    assert group.variable_names == DICTIONARY.names
    assert decode_arrays(answers[CountQuery()])["record_count"][0] == pytest.approx(3000, abs=250)
    site.stop()
    shutil.rmtree(site.directory.state_directory)
    set_date(date(2029, 6, 1))
    assert restart_site(site, coordinator).cohorts[1] == group
    assert coordinator.request_answers(SEARCH_QUERIES, group.cohort_id) == answers
    assert site.get_spending().rho == pytest.approx(0.125, rel=1e-5)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each sealed group of additions has its own noise"
)
def test_added_records_have_the_precision_of_one_export(network, coordinator):
    site = network.create_site().start()
    coordinator.wait_for_offer()
    add_tables(site, generate_table(1, 10_000))
    cohorts = coordinator.wait_for_offer(lambda offer: len(offer.cohorts) == 2).cohorts
    # The noise on a mean has a precision in proportion to rho times the squared record count.
    precision = sum(
        item.noise_plan.search_rho * count**2 for item, count in zip(cohorts, (20_000, 10_000), strict=True)
    )
    assert precision >= 0.9 * cohorts[0].noise_plan.search_rho * 30_000**2


def test_previous_export_repeats_its_paid_answers_and_gives_no_others(network, coordinator):
    site = network.create_site().start()
    queries = [*SCREENING_QUERIES, PLAN_QUERIES[0]]
    expected, (cohort,) = coordinator.request_answers(queries), coordinator.offer.cohorts
    refresh_export(site, 1)
    offer = wait_for_new_offer(coordinator, partial(set_date, date(2031, 1, 1)))
    assert offer.previous_export.cohorts == (cohort,) and set(offer.cohort_signatures) == set(
        offer.answerable_ids
    )
    coordinator.request_answers(SCREENING_QUERIES)
    assert coordinator.request_answers(queries, cohort.cohort_id) == expected
    for query in (PLAN_QUERIES[1], FIT_QUERIES[0]):
        assert get_refusal_reason(coordinator.request_answers([query], cohort.cohort_id)) == "unknown_cohort"
    site.stop()
    shutil.rmtree(site.directory.state_directory)
    site.start()
    assert get_refusal_reason(coordinator.request_answers(queries, cohort.cohort_id)) == "unknown_cohort"


@pytest.mark.parametrize("change", ["refresh", "min_record_count", "variables", "new_secret"])
def test_no_change_resets_the_budget_or_shares_noise(network, coordinator, change, monkeypatch):
    count_noise_keys, derive_noise_key = set(), SiteKeys.derive_noise_key

    def record_noise_key(keys, cohort_id, query_id):
        noise_key = derive_noise_key(keys, cohort_id, query_id)
        if query_id == compute_query_id(CountQuery()):
            count_noise_keys.add(noise_key)
        return noise_key

    monkeypatch.setattr(SiteKeys, "derive_noise_key", record_noise_key)
    site = network.create_site().start()
    first = coordinator.request_answers(SCREENING_QUERIES)
    first_rho, first_cohorts = coordinator.spent_rho, coordinator.offer.cohorts
    if change == "new_secret":
        site.stop()
        site = network.create_site(secret=b"n" * 32).start()
    elif change == "refresh":
        refresh_export(site, 1)
    elif change == "variables":
        site.approve(variable_names=DICTIONARY.names[1:])
    else:
        site.approve(min_record_count=11)
    # The first export has used this year's price and most of this epoch's floor.
    assert coordinator.wait_for_offer(lambda offer: offer.has_waiting_refresh).cohorts in ((), first_cohorts)
    replace_export(site.path)
    (cohort,) = coordinator.wait_for_offer(lambda offer: offer.cohorts not in ((), first_cohorts)).cohorts
    assert cohort.noise_plan.floor_share == pytest.approx(0.9 - 0.625, rel=1e-4)
    second = coordinator.request_answers(SCREENING_QUERIES)
    assert coordinator.spent_rho == pytest.approx(sum(charge.rho for charge in coordinator.all_charges))
    assert coordinator.spent_rho > 1.5 * first_rho
    # The count is one integer, which two independent draws share about once in 75 times.
    assert len(count_noise_keys) == 2
    assert all(first[query] != second[query] for query in (MarginalQuery(), MomentQuery()))


def test_refresh_with_the_same_records_costs_nothing(network, coordinator):
    site = network.create_site().start()
    expected = coordinator.request_answers(SCREENING_QUERIES)
    take_snapshot(site.path, generate_table(), DICTIONARY)
    assert coordinator.request_answers(SCREENING_QUERIES) == expected
    wait_until(lambda: len(list(site.directory.cohorts_directory.iterdir())) == 1)
    set_date(date(2031, 1, 1))
    take_snapshot(site.path, generate_table(), DICTIONARY)
    wait_until(lambda: site.directory.read_config().waiting_snapshot is None)
    assert coordinator.request_answers(SCREENING_QUERIES) == expected
    assert len(coordinator.charges) == len(SCREENING_QUERIES)


def test_nightly_additions_and_searches_stay_within_the_budget_of_their_quarters(network, coordinator):
    """Each night adds patients and searches what is released; each quarter replaces the export."""
    site = network.create_site(refresh_interval=1).start()
    row_counts, waiting_counts = {}, []
    for night in range(105):
        set_date(today := date(2030, 1, 1) + timedelta(night))
        wait_until(lambda: site.directory.read_config().advanced_on == get_today())
        if today.day == 1 and today.month % 3 == 1:
            take_snapshot(site.path, generate_table(night), DICTIONARY, may_shrink=True)
            wait_until(lambda: site.directory.read_config().waiting_snapshot is None)
            patient_count = 20_000
        add_cohort(site.path, generate_table(1000 + night, 400), is_known_disjoint=True)
        patient_count += 400
        sealed_ids = tuple(cohort.cohort_id for cohort in site.directory.read_config().export.cohorts)
        coordinator.wait_for_offer(lambda offer, ids=sealed_ids: offer.answerable_ids[: len(ids)] == ids)
        for cohort_id in set(sealed_ids) - row_counts.keys():
            answers = coordinator.request_answers(SEARCH_QUERIES, cohort_id)
            row_counts[cohort_id] = decode_arrays(answers[CountQuery()])["record_count"][0]
        waiting_counts.append(patient_count - sum(row_counts[cohort_id] for cohort_id in sealed_ids))
    assert min(waiting_counts) > -600 and max(waiting_counts) < 14 * 400
    assert site.get_spending().rho == pytest.approx(2 * 0.03125, rel=1e-4)
