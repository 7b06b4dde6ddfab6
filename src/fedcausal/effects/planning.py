"""Chooses the price of each fit that a request needs, or refuses the request before any charge."""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace
from itertools import compress

import msgspec
import numpy as np

from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.fit import resume_fit, start_fit
from fedcausal.effects.fit_records import (
    MAX_ROUND_COUNT,
    Fit,
    FitBudget,
    FitPlan,
    compute_fit_id,
    compute_max_absent_count,
    select_fits,
)
from fedcausal.effects.models import find_scope
from fedcausal.effects.prediction import Prediction, predict_models
from fedcausal.effects.results import AbsentSite, EffectQuestion, EffectRefusedError, is_ratio
from fedcausal.graph.phrases import join_some_names
from fedcausal.protocol.epochs import MAX_FIT_QUERY_COUNT

# A fit takes the least share of the allowance whose predicted width is this multiple of that without noise.
TARGET_WIDTH_RATIO = 1.35
_MIN_PERCENTAGE = 2
# Shares are multiples of this, so that sums of them compare exactly enough.
_SHARE_UNIT = 1e-4
# A requested share within this of the stored one asks for the same fits.
_SHARE_TOLERANCE = 0.005
# A wider interval, in log odds or in deviations of the outcome, is not worth a charge.
_MAX_MARGIN = 1.0

# A question, the index of one of its models, and a share.
_ModelKey = tuple[EffectQuestion, int, float]


def prepare_fits(
    consortium: Consortium,
    questions: Sequence[EffectQuestion],
    budgets: Mapping[str, FitBudget],
    stored_fits: Sequence[Fit],
    total_share: float | None = None,
    refreshed_sites: Collection[str] = (),
) -> list[Fit]:
    """Return the fits that answer `questions`: stored ones, or new ones at their first round.

    Stored fits are replaced only if `total_share` exceeds what they took together, or if it differs from what
    failed ones took. An interrupted fit continues, if the sites can still pay for the rest.
    """
    stored_fits = [fit for fit in stored_fits if not fit.plan.has_constant_baseline]
    stored = {question: select_fits(stored_fits, question) for question in questions}
    failed = {key: fits for key, fits in stored.items() if any(fit.has_failed for fit in fits)}
    stored_share, failed_share = (
        sum(fit.plan.share for fits in group.values() for fit in fits) for group in (stored, failed)
    )
    if total_share and total_share > stored_share + _SHARE_TOLERANCE:
        stored = {question: [] for question in stored}
    elif total_share and min(abs(total_share - s) for s in (stored_share, failed_share)) > _SHARE_TOLERANCE:
        stored |= {question: [] for question in failed}
    open_questions = [
        key
        for key, fits in stored.items()
        if not fits or len(fits) < fits[0].plan.model_count or any(fit.is_interrupted for fit in fits)
    ]
    kept = [fit for question, fits in stored.items() if question not in open_questions for fit in fits]
    if not open_questions:
        return kept
    fixed_shares = {
        (key, fit.plan.model_index): fit.plan.share for key in open_questions for fit in stored[key]
    }
    by_id = {fit.plan.fit_id: fit for fit in stored_fits}
    paid_ids = {fit_id for fit_id, fit in by_id.items() if not fit.is_interrupted}
    resumed_ids = {_get_model_key(fit.plan): key for key, fit in by_id.items() if _can_resume(fit, budgets)}
    plans = plan_fits(
        consortium, open_questions, budgets, total_share, refreshed_sites, fixed_shares, paid_ids, resumed_ids
    )
    fits = (
        by_id.get(resumed_ids.get(_get_model_key(plan), plan.fit_id)) or start_fit(plan) for plan in plans
    )
    return [*kept, *map(resume_fit, fits)]


def _get_model_key(plan: FitPlan) -> _ModelKey:
    return plan.estimand.question, plan.model_index, plan.share


def _can_resume(fit: Fit, budgets: Mapping[str, FitBudget]) -> bool:
    """Return whether the fit failed during a round, and a quorum of its own sites is back."""
    return (
        fit.has_failed
        and fit.rounds[-1].answered_indices is None
        and len(set(fit.plan.site_names) - budgets.keys()) <= fit.plan.max_absent_count
    )


def plan_fits(
    consortium: Consortium,
    questions: Sequence[EffectQuestion],
    budgets: Mapping[str, FitBudget],
    total_share: float | None = None,
    refreshed_sites: Collection[str] = (),
    fixed_shares: Mapping[tuple[EffectQuestion, int], float] | None = None,
    paid_ids: Collection[str] = (),
    resumed_ids: Mapping[_ModelKey, str] | None = None,
) -> list[FitPlan]:
    """Return a plan for each model of each question, or raise EffectRefusedError.

    `budgets` has the sites that still offer the roster's cohorts. `total_share` of each one's allowance is
    divided among the models. By default each takes what reaches `TARGET_WIDTH_RATIO`, and all at most 1.
    No search can use the new exports of `refreshed_sites` yet, so their absence does not refuse the fit.
    A model in `fixed_shares`, by its question and index, has that share. The fits `paid_ids` cost nothing.
    A model in `resumed_ids` costs the rest of that fit, whose id can name other sites than a new plan's.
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
    max_absent_count = compute_max_absent_count(len(site_names))
    if len(changed_sites := [name for name in site_names if name not in allowances]) > max_absent_count:
        raise EffectRefusedError(
            f"the graph's records of {join_some_names(changed_sites)} are no longer offered for fits; "
            "run a new search, and fit on its graph. In the first 14 days of a quarter, that fit can lack "
            "the sites that have refreshed before the others"
        )
    # A site that has left shapes no model, so the fit also applies to the graphs without that site.
    scopes = [
        replace(scope, cohorts=[item for item in scope.cohorts if item.site in allowances] or scope.cohorts)
        for scope in scopes
    ]
    predictions = [item for scope in scopes for item in predict_models(scope, allowances)]
    keys = [(item.model.estimand.question, item.model_index) for item in predictions]
    shares = _divide_allowance(predictions, [(fixed_shares or {}).get(key, 0.0) for key in keys], total_share)
    fit_ids = (
        (resumed_ids or {}).get((*key, share)) or compute_fit_id(*key, item.sources, share)
        for key, item, share in zip(keys, predictions, shares, strict=True)
    )
    new_shares = {key: share for key, share in zip(fit_ids, shares, strict=True) if key not in paid_ids}
    absences = _find_unpaid_sites(
        new_shares,
        {name: budgets[name] for name in site_names if name in allowances},
        max_absent_count - len(changed_sites),
    )
    for name in (*changed_sites, *excused_sites):
        absences[name] = AbsentSite(name, "no_answer", "no longer offers the graph's records")
    return [
        _build_plan(consortium, item, share, budgets, absences, excused_sites)
        for item, share in zip(predictions, shares, strict=True)
    ]


def _divide_allowance(
    predictions: Sequence[Prediction], fixed_shares: Sequence[float], total_share: float | None
) -> list[float]:
    """`total_share` is divided among the models whose entry of `fixed_shares` is 0."""
    shares, is_free = np.array(fixed_shares), np.equal(fixed_shares, 0)
    if is_free.any():
        least_shares = np.array(list(map(_find_least_share, compress(predictions, is_free))))
        least_shares *= (total_share or min(least_shares.sum(), 1.0)) / least_shares.sum()
        shares[is_free] = (np.floor(least_shares / _SHARE_UNIT + 1e-6).clip(1) * _SHARE_UNIT).round(4)
    return list(map(float, shares))


def _find_unpaid_sites(
    shares: Mapping[str, float], budgets: Mapping[str, FitBudget], max_absent_count: int
) -> dict[str, AbsentSite]:
    """Return the sites that the fits, whose `shares` are by id, must go without, or refuse the fits."""
    unpaid_shares = {
        name: [share - budget.paid_shares.get(key, 0.0) for key, share in shares.items()]
        for name, budget in budgets.items()
    }
    short_sites = [
        name for name, budget in budgets.items() if budget.remaining_share < sum(unpaid_shares[name]) - 1e-9
    ]
    if len(short_sites) > max_absent_count:
        remaining_shares = sorted(budget.remaining_share for budget in budgets.values())
        percentage = math.floor(100 * remaining_shares[max_absent_count] + 1e-6)
        advice = f"--share {percentage / 100:g} buys a wider interval"
        raise EffectRefusedError(
            f"the fit needs {sum(shares.values()):.0%} of the yearly allowance for fits, which is more than "
            f"remains at {join_some_names(short_sites)}; "
            + (advice if percentage else "a site's next year of exports brings a new allowance")
        )
    exhausted_sites = [
        name
        for name, budget in budgets.items()
        if budget.remaining_query_count < MAX_ROUND_COUNT * sum(share > 1e-9 for share in unpaid_shares[name])
    ]
    if len({*short_sites, *exhausted_sites}) > max_absent_count:
        query_count = max(max(budgets[name].remaining_query_count for name in exhausted_sites), 0)
        raise EffectRefusedError(
            f"the request may need {MAX_ROUND_COUNT * len(shares)} fit queries, and at most {query_count} "
            f"of a cohort's limit of {MAX_FIT_QUERY_COUNT} remain at {join_some_names(exhausted_sites)}; "
            "a site's next export has a new limit"
        )
    absences = {
        name: AbsentSite(name, "over_budget", "has too little of its allowance for fits left")
        for name in (*short_sites, *exhausted_sites)
    }
    # A restore can lose a paid fit. Its queries recur only if the same sites answer each round.
    new_sites = [name for name, budget in budgets.items() if budget.paid_shares.keys().isdisjoint(shares)]
    if len({*absences, *new_sites}) <= max_absent_count:
        absences = {
            name: AbsentSite(name, "no_answer", "did not answer the fit") for name in new_sites
        } | absences
    return absences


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
    absences: Mapping[str, AbsentSite],
    excused_sites: Collection[str],
) -> FitPlan:
    model = prediction.model
    is_used = np.array([item.site not in absences for item in prediction.cohorts])
    if not (prediction.gate_shares[is_used] <= share).any():
        raise EffectRefusedError(
            f"at {share:.0%} of the yearly allowance, no site has enough complete records to pass the fit's "
            "count gate; nothing was charged"
        )
    margin, exact_margin = prediction.predict_margins(share, is_used)
    _check_margin(prediction, margin, share)
    cohorts = [cohort for cohort in prediction.cohorts if cohort.site not in absences]
    names = model.estimand.question.names
    absent_sites = list(consortium.iterate_absent_sites({item.site for item in cohorts}, names))
    # The other absent sites lack a variable, or withhold their evidence.
    excluded_sites = absences.keys() & {item.site for item in absent_sites if item.reason == "too_noisy"}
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
        absent_sites=tuple(
            absences[item.site] if item.site in excluded_sites else item for item in absent_sites
        ),
        excluded_site_count=len(excluded_sites.difference(excused_sites)) or msgspec.UNSET,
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
