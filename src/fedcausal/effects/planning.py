"""Chooses the price of each fit that a request needs, or refuses the request before any charge."""

import math
from collections.abc import Collection, Mapping, Sequence

import numpy as np

from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.fit import start_fit
from fedcausal.effects.fit_records import MAX_ABSENT_SITE_SHARE, Fit, FitBudget, FitPlan, select_fits
from fedcausal.effects.models import find_scope
from fedcausal.effects.prediction import Prediction, predict_models
from fedcausal.effects.results import AbsentSite, EffectQuestion, EffectRefusedError, is_ratio
from fedcausal.graph.phrases import join_some_names

# A fit takes the least share of the allowance whose predicted width is this multiple of that without noise.
TARGET_WIDTH_RATIO = 1.35
_MIN_PERCENTAGE = 2
# Shares are multiples of this, so that sums of them compare exactly enough.
_SHARE_UNIT = 1e-4
# A wider interval, in log odds or in deviations of the outcome, is not worth a charge.
_MAX_MARGIN = 1.0


def prepare_fits(
    consortium: Consortium,
    questions: Sequence[EffectQuestion],
    budgets: Mapping[str, FitBudget],
    stored_fits: Sequence[Fit],
    total_share: float | None = None,
    refreshed_sites: Collection[str] = (),
) -> list[Fit]:
    """Return the fits that answer `questions`: stored ones, or new ones at their first round.

    Stored fits are replaced only if `total_share` exceeds what they took together.
    """
    stored_fits = [fit for fit in stored_fits if not fit.plan.has_constant_baseline]
    stored = {question: select_fits(stored_fits, question) for question in questions}
    if total_share and total_share > sum(fit.plan.share for fits in stored.values() for fit in fits) + 0.005:
        stored = {question: [] for question in stored}
    new_questions = [key for key, fits in stored.items() if not fits or len(fits) < fits[0].plan.model_count]
    plans = (
        plan_fits(consortium, new_questions, budgets, total_share, refreshed_sites) if new_questions else []
    )
    kept = [fit for question, fits in stored.items() if question not in new_questions for fit in fits]
    return [*kept, *map(start_fit, plans)]


def plan_fits(
    consortium: Consortium,
    questions: Sequence[EffectQuestion],
    budgets: Mapping[str, FitBudget],
    total_share: float | None = None,
    refreshed_sites: Collection[str] = (),
) -> list[FitPlan]:
    """Return a plan for each model of each question, or raise EffectRefusedError.

    `budgets` has the sites that still offer the roster's cohorts. `total_share` of each one's allowance is
    divided among the models. By default each takes what reaches `TARGET_WIDTH_RATIO`, and all at most 1.
    No search can use the new exports of `refreshed_sites` yet, so their absence does not refuse the fit.
    """
    scopes = [find_scope(consortium, question) for question in questions]
    site_names = sorted({cohort.site for scope in scopes for cohort in scope.cohorts})
    excused_sites = [name for name in site_names if name in refreshed_sites]
    if excused_sites == site_names:
        raise EffectRefusedError(
            "every site with these variables has replaced the graph's export; run a new search once the "
            "other sites that are due have refreshed, and fit on its graph"
        )
    site_names = [name for name in site_names if name not in excused_sites]
    allowances = {name: budget.allowance for name, budget in budgets.items() if budget.allowance.rho}
    max_absent_count = math.floor(MAX_ABSENT_SITE_SHARE * len(site_names) + 1e-9)
    if len(changed_sites := [name for name in site_names if name not in allowances]) > max_absent_count:
        raise EffectRefusedError(
            f"the graph's records of {join_some_names(changed_sites)} are no longer offered for fits; "
            "run a new search, and fit on its graph. In the first 14 days of a quarter, that fit can lack "
            "the sites that have refreshed before the others"
        )
    predictions = [item for scope in scopes for item in predict_models(scope, allowances)]
    shares = np.array([_find_least_share(item) for item in predictions])
    shares *= (total_share or min(shares.sum(), 1.0)) / shares.sum()
    shares = (np.floor(shares / _SHARE_UNIT + 1e-6).clip(1) * _SHARE_UNIT).round(4)
    remaining = {name: budgets[name].remaining_share if name in allowances else 0.0 for name in site_names}
    unpaid_sites = [name for name in site_names if remaining[name] < shares.sum() - 1e-9]
    if len(unpaid_sites) > max_absent_count:
        percentage = math.floor(100 * sorted(remaining.values())[max_absent_count] + 1e-6)
        advice = f"--share {percentage / 100:g} buys a wider interval"
        raise EffectRefusedError(
            f"the fit needs {shares.sum():.0%} of the yearly allowance for fits, which is more than remains "
            f"at {join_some_names(unpaid_sites)}; "
            + (advice if percentage else "a site's next year of exports brings a new allowance")
        )
    return [
        _build_plan(consortium, item, float(share), budgets, [*unpaid_sites, *excused_sites])
        for item, share in zip(predictions, shares, strict=True)
    ]


def _find_least_share(prediction: Prediction) -> float:
    for share in (percentage / 100 for percentage in range(_MIN_PERCENTAGE, 100)):
        margin, exact_margin = prediction.predict_margins(share)
        if margin <= TARGET_WIDTH_RATIO * exact_margin and prediction.compute_gated_share(share) < 0.5:
            return share
    return 1.0


def _build_plan(
    consortium: Consortium,
    prediction: Prediction,
    share: float,
    budgets: Mapping[str, FitBudget],
    unpaid_sites: Collection[str],
) -> FitPlan:
    model = prediction.model
    is_used = np.array([item.site not in unpaid_sites for item in prediction.cohorts])
    if not (prediction.gate_shares[is_used] <= share).any():
        raise EffectRefusedError(
            f"at {share:.0%} of the yearly allowance, no site has enough complete records to pass the fit's "
            "count gate; nothing was charged"
        )
    margin, exact_margin = prediction.predict_margins(share, is_used)
    _check_margin(prediction, margin, share)
    cohorts = [cohort for cohort in prediction.cohorts if cohort.site not in unpaid_sites]

    def explain_absence(item: AbsentSite) -> AbsentSite:
        if item.reason != "too_noisy" or item.site not in unpaid_sites:
            return item
        if item.site in budgets:
            return AbsentSite(item.site, "over_budget", "has too little of its allowance for fits left")
        return AbsentSite(item.site, "no_answer", "no longer offers the graph's records")

    names = model.estimand.question.names
    absent_sites = consortium.iterate_absent_sites({item.site for item in cohorts}, names)
    return FitPlan(
        estimand=model.estimand,
        model_index=prediction.model_index,
        model_count=prediction.model_count,
        sources=prediction.sources,
        family=model.family,
        main_term_count=model.main_term_count,
        cohorts=tuple(cohorts),
        prices=tuple(budgets[cohort.site].allowance.scale_by(share) for cohort in cohorts),
        share=share,
        absent_sites=tuple(map(explain_absence, absent_sites)),
        predicted_margin=float(f"{margin:.3g}"),
        predicted_width_ratio=float(f"{margin / exact_margin:.3g}"),
    )


def _check_margin(prediction: Prediction, margin: float, share: float) -> None:
    model = prediction.model
    limit, width = _MAX_MARGIN * model.exposure.size, f"a factor of {math.exp(min(margin, 99)):.3g}"
    if not is_ratio(model.estimand.measure):
        deviation = float(np.median([item.response_deviation for item in prediction.cohorts]))
        limit, width = limit * model.response_unit * deviation, f"{margin:.2g}"
    if margin > limit:
        raise EffectRefusedError(
            f"at {share:.0%} of the yearly allowance, the interval would reach {width} to each side of the "
            "estimate; nothing was charged"
        )
