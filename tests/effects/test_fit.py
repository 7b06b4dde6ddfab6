"""The planning and the rounds of a fit, through the real family release and mechanism."""

import math
from dataclasses import replace
from functools import cache

import msgspec
import numpy as np
import pytest
from msgspec.structs import astuple

from benchmarks.fitted_effects.studies import (
    ALLOWANCE,
    QUESTION,
    Case,
    fit_exact_meta_analysis,
    generate_study,
)
from fedcausal.effects import equations
from fedcausal.effects.fit import advance_fit, read_answers, run_fit, start_fit
from fedcausal.effects.fit_records import Fit, FitBudget, decode_fit, encode_fit
from fedcausal.effects.planning import TARGET_WIDTH_RATIO, plan_fits, prepare_fits
from fedcausal.effects.results import EffectQuestion, EffectRefusedError
from fedcausal.queries.family.answer import decode_family_answer
from tests.support.seeds import list_failures

CASE = Case(1, outcome_share=0.1, site_count=8, row_count=200_000)
get_study = cache(generate_study)


def build_budgets(consortium, **remaining_shares):
    return {
        site.name: FitBudget(ALLOWANCE, ALLOWANCE.scale_by(remaining_shares.get(site.name, 1)))
        for site in consortium.roster.sites
    }


@cache
def get_fit(share=1.0):
    consortium, _ = get_study(CASE)
    return run_fit(plan_fits(consortium, [QUESTION], build_budgets(consortium), share)[0], consortium.source)


@pytest.mark.parametrize(
    ("link", "setting"),
    [
        *(("logit", item) for item in ("null", "interaction", "subgroup", "missing", "site_confounding")),
        ("identity", "interaction"),
        ("log", "null"),
        ("log", "plain"),
    ],
)
def test_interval_covers_the_meta_analysis_of_statsmodels_fits(link, setting):
    def measure_width_ratio(seed):
        case = replace(CASE, link=link, setting=setting, seed=seed)
        consortium, totals = generate_study(case)
        [plan] = plan_fits(consortium, [QUESTION], build_budgets(consortium), 1.0)
        [effect] = run_fit(plan, consortium.source).result.effects
        expected = fit_exact_meta_analysis(case, totals)
        _, lower, upper = map(math.log if effect.is_ratio else float, astuple(effect.combined))
        assert lower < expected.mean < upper and len(effect.sites) == case.site_count
        return (upper - lower) / 2 / expected.margin

    # A hazard ratio's median is 1.9, and about one draw of the noise in ten exceeds the limit.
    seeds = range(CASE.seed, CASE.seed + (3 if link == "log" else 1))
    assert np.median(list(map(measure_width_ratio, seeds))) < 2.5


def test_rounds_cost_exactly_the_price_and_repeat_exactly():
    fit = get_fit(0.5)
    prices = [astuple(item.list_keys(fit.plan)[0].query.price) for item in fit.rounds]
    assert np.sum(prices, axis=0) == pytest.approx(astuple(ALLOWANCE.scale_by(0.5)))
    assert run_fit(fit.plan, get_study(CASE)[0].source) == fit == decode_fit(encode_fit(fit))


@pytest.mark.parametrize("round_index", [0, 1, -1])
def test_fit_whose_sites_all_refresh_does_not_blame_the_record_count(round_index):
    finished = get_fit(0.5)
    rounds = finished.rounds[: round_index + 1 or None]
    fit = advance_fit(Fit(finished.plan, rounds), [None] * len(finished.plan.cohorts))
    assert f"no site answered round {len(rounds)}" in fit.result.refusal and "export" in fit.result.refusal


def test_default_share_is_the_least_that_reaches_the_width():
    """The margin of 8 sites is itself uncertain by about a quarter."""

    def check_seed(seed):
        consortium, _ = get_study(replace(CASE, seed=seed, outcome_share=0.5))
        budgets = build_budgets(consortium)
        [plan] = plan_fits(consortium, [QUESTION], budgets)
        [cheaper] = plan_fits(consortium, [QUESTION], budgets, 0.8 * plan.share)
        assert (
            plan.share < 1
            and plan.predicted_width_ratio <= TARGET_WIDTH_RATIO < cheaper.predicted_width_ratio
        )
        _, lower, upper = astuple(run_fit(plan, consortium.source).result.effects[0].combined)
        assert math.log(upper / lower) / 2 == pytest.approx(plan.predicted_margin, rel=0.4)

    failures = list_failures(check_seed, range(1, 5))
    assert len(failures) <= 1, failures


def test_several_questions_share_one_allowance():
    consortium, _ = get_study(CASE)
    questions = [QUESTION, EffectQuestion("disease", "outcome", ("age",)), EffectQuestion("male", "outcome")]
    assert (
        0.999 < sum(plan.share for plan in plan_fits(consortium, questions, build_budgets(consortium))) <= 1
    )


def test_sites_that_cannot_pay_are_left_out_or_refuse_the_fit():
    consortium, _ = get_study(CASE)
    [plan] = plan_fits(consortium, [QUESTION], build_budgets(consortium, site_00=0.1), 0.5)
    assert [(item.site, item.reason) for item in plan.absent_sites] == [("site_00", "over_budget")]
    with pytest.raises(
        EffectRefusedError, match=r"more than remains at site_00 and site_01; --share 0\.3 buys"
    ):
        plan_fits(consortium, [QUESTION], build_budgets(consortium, site_00=0.1, site_01=0.3), 0.5)
    with pytest.raises(EffectRefusedError, match=r"no longer offered for fits; run a new search.*14 days"):
        plan_fits(consortium, [QUESTION], dict(list(build_budgets(consortium).items())[2:]))


def test_stored_fit_is_reused_unless_a_larger_share_is_asked_for():
    consortium, stored = get_study(CASE)[0], get_fit(0.5)
    budgets = build_budgets(consortium)
    for share in (None, 0.2, 0.5):
        assert prepare_fits(consortium, [QUESTION], budgets, [stored], share) == [stored]
    [fit] = prepare_fits(consortium, [QUESTION], budgets, [stored], 0.8)
    assert fit.result is None and fit.plan.share == 0.8 and fit.plan.fit_id != stored.plan.fit_id


def test_fit_applies_only_while_its_cohorts_are_in_the_roster_and_none_is_withheld():
    roster, plan = get_study(CASE)[0].roster, get_fit().plan
    assert plan.applies_to(roster) and not plan.applies_to(roster, ["site_03"])
    assert not plan.applies_to(msgspec.structs.replace(roster, sites=roster.sites[1:]))


@pytest.mark.parametrize(
    ("changes", "share", "cause"),
    [
        ({"outcome_share": 0.001, "row_count": 20_000}, None, "holds enough records of outcome"),
        (
            {"outcome_share": 0.02, "row_count": 60_000},
            0.01,
            "would reach a factor of .* nothing was charged",
        ),
        ({"outcome_share": 0.5, "row_count": 3000}, 0.1, "count gate; nothing was charged"),
    ],
)
def test_hopeless_fit_is_refused_before_any_query(changes, share, cause):
    consortium, _ = generate_study(replace(CASE, site_count=2, **changes))
    with pytest.raises(EffectRefusedError, match=cause):
        plan_fits(consortium, [QUESTION], build_budgets(consortium), share)
    assert not any(
        hasattr(query, "price") for bodies in consortium.source.bodies.values() for query in bodies
    )


def test_fit_that_has_not_converged_is_refused():
    consortium, _ = generate_study(replace(CASE, effect=2.5, site_count=3))
    fit = start_fit(plan_fits(consortium, [QUESTION], build_budgets(consortium), 1.0)[0])
    fit = msgspec.structs.replace(
        fit, rounds=(msgspec.structs.replace(fit.rounds[0], share=1.0, is_last=True),)
    )
    result = advance_fit(fit, read_answers(fit.plan, fit.rounds[0], range(3), consortium.source)).result
    assert not result.effects and "did not converge" in result.refusal


def test_site_that_misses_cheap_rounds_still_gives_an_estimate():
    source, expected = get_study(CASE)[0].source, get_fit().result.effects[0]
    fit = start_fit(get_fit().plan)
    while fit.result is None:
        indices = range(0 if fit.rounds[-1].is_last else 2, CASE.site_count - 1)
        fit = advance_fit(fit, read_answers(fit.plan, fit.rounds[-1], indices, source))
    [effect] = fit.result.effects
    assert [(item.site, item.reason) for item in effect.absent_sites] == [("site_07", "no_answer")]
    assert effect.sites[0].lower < expected.combined.estimate < effect.sites[0].upper


def test_predicted_variance_ignores_the_sites_own_sums():
    fit, source = get_fit(), get_study(CASE)[0].source
    keys = fit.rounds[0].list_keys(fit.plan)
    systems = [
        equations.build_equations(
            equations.CohortSums(
                cohort, decode_family_answer(key.query, answer)[0], np.zeros(fit.plan.family.size)
            ),
            1.0,
        )
        for cohort, key, answer in zip(fit.plan.cohorts, keys, source.get_answers(keys), strict=True)
    ]
    noise = np.random.default_rng(0).normal(size=systems[0].information.shape)
    information = systems[0].information + (noise + noise.T) * np.sqrt(systems[0].information_variances / 2)
    changed = systems[0]._replace(scores=-systems[0].scores, information=information)
    first, second = (equations.solve_equations([own, *systems[1:]]).steps for own in (systems[0], changed))
    assert (first.covariances[0].diagonal() != second.covariances[0].diagonal()).all()
    # They enter only the prior of the other cohorts' levels.
    assert first.predicted_covariances[0] == pytest.approx(
        second.predicted_covariances[0], rel=1e-4, abs=1e-12
    )
