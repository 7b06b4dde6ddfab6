"""The coordinator's account of a site's allowance, and what the planning of fits takes from it."""

import asyncio
from functools import cache
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from benchmarks.fitted_effects.studies import ALLOWANCE, QUESTION, Case, generate_study
from fedcausal.coordinator.fits.budgets import compute_fit_budget
from fedcausal.coordinator.fits.replay import PaidQueries
from fedcausal.coordinator.fits.run import FitSupervisor, _AbsentSitesError
from fedcausal.coordinator.sites.ledgers import RequestedCharge
from fedcausal.coordinator.state.records import FitRecord
from fedcausal.effects.fit import advance_fit, read_answers, run_fit, start_fit
from fedcausal.effects.fit_messages import describe_fit
from fedcausal.effects.fit_records import FitBudget, FitResult, encode_fit
from fedcausal.effects.planning import plan_fits, prepare_fits
from fedcausal.effects.results import EffectRefusedError
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.queries import compute_query_id
from fedcausal.protocol.roster import ExcludedSite
from fedcausal.site.publication.authorization import Request
from tests.support.simulated_sites import get_refusal_reason, release_offer, start_site


@cache
def get_consortium():
    return generate_study(Case(1, outcome_share=0.1, site_count=5, row_count=100_000))[0]


def build_budgets(budget=FitBudget(ALLOWANCE, ALLOWANCE)):  # noqa: B008 (frozen)
    return {site.name: budget for site in get_consortium().roster.sites}


def plan_fit(share, budgets):
    return plan_fits(get_consortium(), [QUESTION], budgets, share)[0]


def read_budget(site, offer, active_fits=()):
    """A query's id is that of its fit, and then its round."""
    ledger = [RequestedCharge(charge, charge.query_id.split()[0]) for charge in site.charges]
    return compute_fit_budget("north", {offer.cohorts[0].cohort_id}, offer, ledger, active_fits)


def test_remaining_share_is_what_the_site_accepts_although_its_offer_lags():
    release_offer(site := start_site())
    offer = site.send_offer()
    cohort_id, status = offer.cohorts[0].cohort_id, describe_fit(start_fit(plan_fit(0.3, build_budgets())))
    for query_id, share in (("ended 1", 0.2), (f"{status.fit_id} 1", 0.1)):
        site.answer_request(Request(cohort_id, "fit", query_id, offer.fit_allowance.scale_by(share)))
    budget = read_budget(site, offer)
    assert (budget.remaining_share, budget.remaining_query_count) == (pytest.approx(0.7), 998)
    assert budget.paid_shares == pytest.approx({"ended": 0.2, status.fit_id: 0.1})

    reserved = read_budget(site, offer, [FitRecord(status, "", "", {"north": [cohort_id]}, None)])
    assert (reserved.remaining_share, reserved.remaining_query_count) == (pytest.approx(0.5), 992)
    assert get_refusal_reason(site, cohort_id, "fit", "large 1", 0.701) == "over_budget"
    assert get_refusal_reason(site, cohort_id, "fit", "exact 1", budget.remaining_share) is None


def test_lowered_lifetime_budget_limits_the_remaining_share():
    release_offer(site := start_site())
    offer = site.send_offer()
    lifetime_rho = sum(charge.price.rho for charge in site.charges) + offer.fit_allowance.rho / 4
    assert read_budget(site, replace(offer, lifetime_rho=lifetime_rho)).remaining_share == pytest.approx(0.25)


def test_fit_that_may_exceed_the_limit_on_queries_is_refused():
    plan_fit(0.3, build_budgets(FitBudget(ALLOWANCE, ALLOWANCE, 7)))
    with pytest.raises(EffectRefusedError, match="at most 6 of a cohort's limit of 1000 remain"):
        plan_fit(0.3, build_budgets(FitBudget(ALLOWANCE, ALLOWANCE, 6)))


@pytest.mark.parametrize("absent_sites", [(), ("site_04",)])
def test_fit_that_only_the_ledgers_know_is_repeated_with_the_sites_that_paid(absent_sites):
    lost = plan_fit(0.6, build_budgets())
    budgets = build_budgets(FitBudget(ALLOWANCE, ALLOWANCE.scale_by(0.4), 0, {lost.fit_id: 0.6}))
    plan = plan_fit(0.6, budgets | dict.fromkeys(absent_sites, FitBudget(ALLOWANCE, ALLOWANCE)))
    expected = [key for key in start_fit(lost).rounds[0].list_keys(lost) if key.site not in absent_sites]
    assert plan.fit_id == lost.fit_id and start_fit(plan).rounds[0].list_keys(plan) == expected
    with pytest.raises(EffectRefusedError, match="needs 50% of the yearly allowance"):
        plan_fit(0.5, budgets)


def test_fit_without_a_site_that_has_left_applies_to_the_next_graph():
    budgets, roster = build_budgets(), get_consortium().roster
    del budgets[roster.sites[0].name]
    assert plan_fit(0.3, budgets).applies_to(replace(roster, sites=roster.sites[1:]))


def test_fit_without_a_result_is_free_to_ask_again_and_any_other_share_replaces_it():
    consortium, budgets = get_consortium(), build_budgets()
    failed = replace(run_fit(plan_fit(0.6, budgets), consortium.source), result=FitResult(refusal="diverged"))
    for share in (None, 0.6):
        assert prepare_fits(consortium, [QUESTION], budgets, [failed], share) == [failed]
    assert prepare_fits(consortium, [QUESTION], budgets, [failed], 0.3) == [start_fit(plan_fit(0.3, budgets))]


@pytest.mark.parametrize(("site_count", "expected_counts"), [(6, [1, 0, 0, 1]), (10, [2, 1, 1, 1])])
def test_sites_that_admission_leaves_out_count_toward_the_fifth(site_count, expected_counts):
    """The first site is present, has left, lacks the allowance, or has a new export that must wait."""
    consortium = generate_study(Case(1, outcome_share=0.1, site_count=site_count, row_count=30_000))[0]
    budgets = {site.name: FitBudget(ALLOWANCE, ALLOWANCE) for site in consortium.roster.sites[1:]}
    cases = (
        ({"site_00": FitBudget(ALLOWANCE, ALLOWANCE)}, ()),
        ({}, ()),
        ({"site_00": FitBudget(ALLOWANCE, ALLOWANCE.scale_by(0.1))}, ()),
        ({}, ("site_00",)),
    )
    plans = [plan_fits(consortium, [QUESTION], budgets | own, 1.0, refreshed)[0] for own, refreshed in cases]
    assert [plan.max_absent_count for plan in plans] == expected_counts


def test_interrupted_fit_continues_although_one_of_five_sites_stays_away():
    consortium, fit = get_consortium(), start_fit(plan_fit(1.0, build_budgets()))
    interrupted = replace(fit, result=FitResult(refusal="two sites withdrew"))
    budgets = build_budgets(FitBudget(ALLOWANCE, ALLOWANCE.scale_by(0.94), 999, {fit.plan.fit_id: 0.06}))
    del budgets["site_00"]
    for share in (None, 1.0):
        assert prepare_fits(consortium, [QUESTION], budgets, [interrupted], share) == [fit]


def test_repeated_request_for_a_larger_unfinished_fit_needs_no_further_allowance():
    consortium, budgets = get_consortium(), build_budgets()
    stored = [run_fit(plan_fit(0.2, budgets), consortium.source), start_fit(plan_fit(0.7, budgets))]
    budgets = build_budgets(FitBudget(ALLOWANCE, ALLOWANCE.scale_by(0.1)))
    assert prepare_fits(consortium, [QUESTION], budgets, stored, 0.7) == stored[1:]


def list_round_charges(fit, round_index, site):
    keys = [key for key in fit.rounds[round_index].list_keys(fit.plan) if key.site == site]
    charges = (Charge(0, key.cohort_id, compute_query_id(key.query), "fit", ALLOWANCE) for key in keys)
    return [RequestedCharge(charge, fit.plan.fit_id) for charge in charges]


@pytest.mark.parametrize("is_late_answer_charged", [False, True])
def test_ledgers_show_the_site_that_a_round_of_a_lost_fit_lacked(is_late_answer_charged):
    source, plan = get_consortium().source, plan_fit(0.6, build_budgets())
    first = start_fit(plan)
    answers = source.get_answers(first.rounds[0].list_keys(plan))
    lost = advance_fit(first, [*answers[:-1], None])
    ledgers = {site: list_round_charges(lost, 0, site) for site in plan.site_names}
    assert PaidQueries(first, ledgers).list_absent_sets() == []

    ledgers["site_04"] *= is_late_answer_charged
    for site in plan.site_names[:-1]:
        ledgers[site] += list_round_charges(lost, 1, site)
    paid = PaidQueries(first, ledgers)
    assert paid.list_absent_sets()[is_late_answer_charged] == {"site_04"}
    assert paid.has_round(lost.rounds[1]) and not paid.has_round(advance_fit(first, answers).rounds[1])


def test_ledgers_offer_every_pair_of_sites_whose_paid_answers_came_too_late():
    consortium, _ = generate_study(Case(1, outcome_share=0.5, site_count=10, row_count=20_000))
    budgets = {site.name: FitBudget(ALLOWANCE, ALLOWANCE) for site in consortium.roster.sites}
    first = start_fit(plan := plan_fits(consortium, [QUESTION], budgets, 1.0)[0])
    answers = consortium.source.get_answers(first.rounds[0].list_keys(plan))
    lost = advance_fit(first, [*answers[:-2], None, None])
    ledgers = {
        site: list_round_charges(lost, 0, site) + list_round_charges(lost, 1, site)
        for site in plan.site_names
    }
    paid = PaidQueries(first, ledgers)

    def is_recovered(absent_sites):
        pairs = zip(plan.site_names, answers, strict=True)
        advanced = advance_fit(first, [None if site in absent_sites else answer for site, answer in pairs])
        return paid.has_round(advanced.rounds[1])

    assert list(filter(is_recovered, paid.list_absent_sets())) == [{"site_08", "site_09"}]


@pytest.mark.parametrize(("reason", "should_wait"), [("timeout", True), ("withdrawn", False)])
def test_round_of_a_lost_fit_waits_for_a_silent_site_that_paid_for_it(reason, should_wait, monkeypatch):
    source, plan = get_consortium().source, plan_fit(0.6, build_budgets())
    first, lost = start_fit(plan), run_fit(plan, source)

    async def list_charges(site):
        return list_round_charges(lost, 0, site) + list_round_charges(lost, 1, site)

    async def run_fit_task(task):
        return encode_fit(
            advance_fit(first, read_answers(plan, first.rounds[0], task.answered_indices, source))
        )

    services = SimpleNamespace(
        store=None, ledgers=SimpleNamespace(list_charges=list_charges), run_fit_task=run_fit_task
    )
    supervisor = FitSupervisor(services, None, None)
    monkeypatch.setattr(
        supervisor, "_collect_answers", AsyncMock(return_value=[ExcludedSite("site_00", reason)])
    )
    record = SimpleNamespace(status=describe_fit(first), site_timeout=1.0, roster_digest="", digest="")
    if should_wait:
        with pytest.raises(_AbsentSitesError, match="waiting for site_00"):
            asyncio.run(supervisor._advance_fit(record, first))
    else:
        assert asyncio.run(supervisor._advance_fit(record, first)).rounds[0].answered_indices == (1, 2, 3, 4)
