import shutil
import time
from functools import partial
from types import SimpleNamespace

import pytest

from fedcausal.api.site_messages import OFFER_PATH
from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.queries import CountQuery, compute_query_id
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from fedcausal.site.reports import build_ledger_report, build_outlook
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import (
    DICTIONARY,
    ROW_LEVEL_QUERIES,
    SCREENING_QUERIES,
    generate_columns,
    generate_table,
)


def wait_for_new_offer(coordinator, change_site):
    previous_offer = coordinator.wait_for_offer()
    change_site()
    return coordinator.wait_for_offer(lambda offer: offer != previous_offer and offer.cohorts)


def get_outlook(site):
    return build_outlook(site.path, site.directory.read_config().approval)


def test_batch_over_budget_is_refused_whole_and_charged_answers_stay_free(network, coordinator):
    site = network.create_site(lifetime_rho=0.01).start()
    expected = coordinator.request_answers([CountQuery()])
    refusal = coordinator.request_answers(SCREENING_QUERIES)
    assert refusal.reason == "over_budget" and "lifetime budget is 0.01" in refusal.detail
    assert len(coordinator.charges) == 1
    site.approve(lifetime_rho=1e-6)
    assert coordinator.request_answers([CountQuery()]) == expected
    site.approve(lifetime_rho=1.0)
    assert len(coordinator.request_answers(SCREENING_QUERIES)) == 3


def exhaust_quota(coordinator, kind, cohort_id=None):
    """Ask for new row-level answers until the site refuses, and return the refusal."""
    for start in range(0, len(ROW_LEVEL_QUERIES), 4):
        outcome = coordinator.request_answers(ROW_LEVEL_QUERIES[start : start + 4], cohort_id, kind)
        if get_refusal_reason(outcome):
            return outcome
    raise AssertionError("the site never refused")


def test_exploratory_searches_cannot_use_the_official_reserve(network, coordinator):
    site = network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES, kind="exploratory")
    assert site.get_spending().exploratory_rho == 0
    refusal = exhaust_quota(coordinator, "exploratory")
    assert refusal.reason == "quota_exhausted" and "exploratory quota" in refusal.detail
    assert 0.035 < site.get_spending().exploratory_rho <= 0.05
    # Many regressions of one discrete pair would exceed the noise floor.
    queries = [query for query in ROW_LEVEL_QUERIES if query.x == "crp"][-16:]
    assert len(coordinator.request_answers(queries, kind="official")) == 16


def test_no_query_uses_the_budget_of_the_planned_refreshes(network, coordinator):
    """Row-level queries come first, and must leave room for the moments too."""
    site = network.create_site().start()
    for index in range(5):
        if index:
            table = generate_table(seed=index, row_count=2000)
            wait_for_new_offer(
                coordinator, partial(take_snapshot, site.path, table, DICTIONARY, is_trial=False)
            )
        assert not coordinator.wait_for_offer().waiting.has_waiting_refresh
        assert exhaust_quota(coordinator, "official").reason == "quota_exhausted"
        assert len(coordinator.request_answers(SCREENING_QUERIES)) == 3
        assert 0.2 * (index + 1) - 0.06 < site.get_spending().rho <= 0.2 * (index + 1)


def test_waiting_records_pay_only_for_their_count_before_it_is_stated(network, coordinator):
    site = network.create_site().start()
    coordinator.wait_for_offer()
    stated = []

    def record_charge_count(stage, method, path):
        if (stage, path) == ("before", OFFER_PATH):
            stated.append(len(coordinator.charges))

    coordinator.hook = record_charge_count
    add_addition = partial(add_cohort, site.path, is_known_disjoint=True)
    offer = wait_for_new_offer(coordinator, partial(add_addition, generate_table(1, 9)))
    assert (offer.waiting.addition_count, offer.waiting.noisy_record_count) == (1, None)
    offer = wait_for_new_offer(coordinator, partial(add_addition, generate_table(2, 1500)))
    assert offer.waiting.noisy_record_count == pytest.approx(1509, abs=120)
    assert (len(offer.cohorts), len(offer.frozen_cohorts), stated) == (1, 3, [2, 3])
    assert coordinator.spent_rho == pytest.approx(0.00125)
    refusal = coordinator.request_answers(SCREENING_QUERIES, offer.frozen_cohorts[-1].cohort_id)
    assert refusal.reason == "unknown_cohort"


def test_pool_is_released_on_its_day_and_survives_a_clock_error(network, coordinator, monkeypatch):
    site = network.create_site().start()
    columns = generate_columns(1, 1500)
    del columns["bmi"], columns["event"]
    for table in (MemoryTable(columns), generate_table(2, 1500)):
        wait_for_new_offer(coordinator, partial(add_cohort, site.path, table, is_known_disjoint=True))
    later = time.time() + 14 * 86400
    with monkeypatch.context() as patch:
        patch.setattr("fedcausal.site.publication.offer.time", SimpleNamespace(time=lambda: later))
        pool = coordinator.wait_for_offer(lambda offer: len(offer.cohorts) == 2).cohorts[1]
        answers = coordinator.request_answers(SCREENING_QUERIES, pool.cohort_id)
    assert pool.variable_names == DICTIONARY.names
    assert decode_arrays(answers[CountQuery()])["record_count"][0] == pytest.approx(3000, abs=250)
    site.stop()
    shutil.rmtree(site.directory.state_directory)
    coordinator.offer = None
    site.start()
    assert coordinator.wait_for_offer().cohorts[1] == pool
    assert coordinator.request_answers(SCREENING_QUERIES, pool.cohort_id) == answers
    assert site.get_spending().rho == pytest.approx(0.00125 + 0.075 / 7)


def test_merge_uses_only_what_the_snapshot_has_left_and_survives_a_loss_of_state(network, coordinator):
    site = network.create_site().start()
    first_id = coordinator.wait_for_offer().cohorts[0].cohort_id
    coordinator.request_answers(SCREENING_QUERIES)
    exhaust_quota(coordinator, "exploratory")
    for seed in range(1, 91):
        add_cohort(site.path, generate_table(seed, 300), is_known_disjoint=True)
    (merge,) = coordinator.wait_for_offer(lambda offer: len(offer.frozen_cohorts) == 91).cohorts
    assert 0.06 < merge.noise_plan.search_rho <= 0.2 - site.get_spending().rho
    # A search that is still running on the first cohort keeps the site, and is charged nothing more.
    assert first_id in coordinator.offer.answerable_ids
    assert coordinator.request_answers(ROW_LEVEL_QUERIES[-1:], first_id).reason == "quota_exhausted"
    assert len(coordinator.request_answers(SCREENING_QUERIES, first_id)) == 3
    answers = coordinator.request_answers(SCREENING_QUERIES, merge.cohort_id)
    assert decode_arrays(answers[CountQuery()])["record_count"][0] == pytest.approx(47_000, abs=150)
    site.stop()
    shutil.rmtree(site.directory.state_directory)
    coordinator.offer = None
    site.start()
    assert coordinator.wait_for_offer().cohorts == (merge,)
    assert coordinator.request_answers(SCREENING_QUERIES, merge.cohort_id) == answers
    assert exhaust_quota(coordinator, "official", merge.cohort_id).reason == "quota_exhausted"
    assert 0.18 < site.get_spending().rho <= 0.2


@pytest.mark.parametrize("change", ["refresh", "noise_plan", "min_record_count", "variables", "new_secret"])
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
    first_rho = coordinator.spent_rho
    changes = {
        "refresh": lambda: take_snapshot(site.path, generate_table(seed=1), DICTIONARY),
        "noise_plan": lambda: site.approve(search_rho=0.125 + 1e-12),
        "min_record_count": lambda: site.approve(min_record_count=11),
        "variables": lambda: site.approve(variable_names=DICTIONARY.names[1:]),
        "new_secret": lambda: (site.stop(), network.create_site(secret=b"n" * 32).start()),
    }
    wait_for_new_offer(coordinator, changes[change])
    second = coordinator.request_answers(SCREENING_QUERIES)
    assert coordinator.spent_rho == pytest.approx(2 * first_rho)
    # The count is one integer, which two independent draws share about once in 75 times.
    assert len(count_noise_keys) == 2
    assert all(first[query] != second[query] for query in SCREENING_QUERIES[1:])


def test_refresh_with_the_same_records_costs_nothing(network, coordinator):
    site = network.create_site().start()
    expected = coordinator.request_answers(SCREENING_QUERIES)
    take_snapshot(site.path, generate_table(), DICTIONARY)
    assert coordinator.request_answers(SCREENING_QUERIES) == expected
    assert len(list(site.directory.cohorts_directory.iterdir())) == 1


def test_outlook_counts_the_refreshes_that_remain(network, coordinator):
    site = network.create_site().start()
    assert get_outlook(site).remaining_refresh_count == 7
    coordinator.request_answers(SCREENING_QUERIES)
    assert get_outlook(site).remaining_refresh_count == 7
    add_cohort(site.path, generate_table(seed=1), is_known_disjoint=True)
    assert get_outlook(site).remaining_refresh_count == 7
    take_snapshot(site.path, generate_table(seed=2), DICTIONARY)
    assert get_outlook(site).remaining_refresh_count == 6
    site.approve(lifetime_rho=0.13)
    assert get_outlook(site).remaining_refresh_count == -1


def test_year_of_nightly_searches_stays_within_the_default_budget(network, coordinator):
    """Each night adds a cohort and searches what is released; each quarter replaces the snapshot."""
    site = network.create_site().start()
    queries = [*SCREENING_QUERIES, *ROW_LEVEL_QUERIES[:3]]
    row_counts = {}
    for night in range(365):
        table = generate_table(seed=night + 1, row_count=20_000 if night % 91 == 0 else 400)
        if night % 91 == 0:
            change_site = partial(take_snapshot, site.path, table, DICTIONARY)
        else:
            change_site = partial(add_cohort, site.path, table, is_known_disjoint=True)
        offer = wait_for_new_offer(coordinator, change_site)
        for cohort in offer.cohorts:
            if cohort.cohort_id not in row_counts:
                answers = coordinator.request_answers(queries, cohort.cohort_id)
                row_counts[cohort.cohort_id] = decode_arrays(answers[CountQuery()])["record_count"][0]
        assert len(offer.cohorts) <= 2 and offer.waiting.addition_count <= 14
        released_count = sum(row_counts[cohort.cohort_id] for cohort in offer.cohorts)
        expected_count = 20_000 + 400 * (night % 91 - offer.waiting.addition_count)
        assert released_count == pytest.approx(expected_count, abs=300)
    report = build_ledger_report(site.path)
    # Each full quarter also pays for a merge, from its own fifth of the budget.
    assert 9 * 0.06 < report.spent_rho <= 4 * 0.2 + 0.125 < report.lifetime_rho
