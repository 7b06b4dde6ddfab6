"""The rounds of a fit, as pure functions of its plan and the sites' answers.

Cheap rounds take Newton steps from coefficients of 0, until a step is small. For a hazard ratio, a cheap
round before them finds the shared follow-up times. The last round takes the rest of the price, and only its
answers enter the estimate. So a fit never costs more than its plan says.
"""

import math
from collections.abc import Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from fedcausal.effects import equations
from fedcausal.effects.baseline_hazard import (
    build_constant_baseline,
    build_first_baseline,
    choose_degree,
    convert_equations,
    update_baseline,
)
from fedcausal.effects.equations import MAX_REMAINING_STEP, CohortSums, Solution
from fedcausal.effects.fit_records import MAX_ROUND_COUNT, Fit, FitPlan, FitResult, FitRound
from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.outcome_shares import estimate_outcome_shares
from fedcausal.effects.proportional_odds import list_cut_estimates
from fedcausal.effects.reporting import build_effects
from fedcausal.effects.results import AbsentSite, is_ratio
from fedcausal.effects.separation import bound_coefficient_growth
from fedcausal.effects.tied_times import bound_misplacement_bias, raise_first_hazards, tie_shared_times
from fedcausal.effects.time_spectrum import PERIOD_RATIO, decode_spectrum, find_shared_times
from fedcausal.protocol.answers import AnswerKey, AnswerSource
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.family_queries import FamilyQuery, Levels
from fedcausal.queries.family.answer import decode_family_answer

# Each cheap round's part of the price.
CHEAP_ROUND_SHARE = 0.06
MAX_CHEAP_ROUND_COUNT = MAX_ROUND_COUNT - 1
# After a step of this size, in the predictor's units, the error is small enough for the last round.
_MAX_FINAL_STEP = 0.25
# The limit is lower if the main effects' squared steps exceed their variances by this ratio.
_MAX_SIGNIFICANT_STEP, _MAX_NOISE_RATIO = 0.08, 3.0
# In residual deviations. A linear step is exact but for the noise on the information, which multiplies it.
_MAX_FINAL_LINEAR_STEP = 0.5
# Newton's method overshoots for a rare outcome: from 0, it takes an odds ratio of 5 to a logarithm of 4.
_MAX_STEP = 1.0
_MAX_LOCAL_OFFSET = 0.5
# The limit on the last step together with its variance between cohorts, which is mostly that of very noisy
# terms. The allowance in the interval grows with the square of that total.
_MAX_COHORT_STEP = 2 * MAX_REMAINING_STEP
# Prior deviations of what one term adds to the predictor in a step.
_FIRST_MAIN_STEP, _LATER_MAIN_STEP, _FURTHER_TERM_STEP = 0.3, 0.12, 0.04
_MIN_FURTHER_Z_SCORE = 2.0


def start_fit(plan: FitPlan) -> Fit:
    starts = ((0.0,) * plan.family.size,) * len(plan.cohorts)
    fit_round = FitRound(share=CHEAP_ROUND_SHARE, coefficients=starts)
    ends = [item.time_quantiles[-1] for item in plan.cohorts if item.time_quantiles]
    if ends and plan.cohorts[0].first_time:
        return Fit(plan, (replace(fit_round, spectrum_period=PERIOD_RATIO * max(ends)),))
    return Fit(plan, (replace(fit_round, baselines=tuple(map(build_constant_baseline, ends))),))


def resume_fit(fit: Fit) -> Fit:
    """Return an interrupted fit at the round that it could not end, and any other as it is."""
    return Fit(fit.plan, fit.rounds) if fit.is_interrupted else fit


def advance_fit(fit: Fit, answers: Sequence[Arrays | None]) -> Fit:
    """End the current round, and add the next one or the result.

    `answers` has one entry for each cohort of the plan, which is None if the site did not answer.
    """
    plan = fit.plan
    indices = tuple(index for index, answer in enumerate(answers) if answer is not None)
    rounds = (*fit.rounds[:-1], replace(fit.rounds[-1], answered_indices=indices))
    if not indices:
        refusal = (
            f"no site answered round {len(rounds)}: since the fit began, each has changed its export or its "
            "approval, left, or used up its allowance; run a new search, and fit on its graph"
        )
        return Fit(plan, rounds, FitResult(refusal=refusal))
    if rounds[-1].spectrum_period:
        return Fit(plan, (*rounds, _plan_probe_round(plan, rounds[-1], answers)))
    items = _decode_sums(plan, rounds[-1], answers)
    if rounds[-1].is_last:
        return Fit(plan, rounds, _build_result(plan, list(items.values()), indices))
    if not items:
        refusal = "no site released the sums, because too few records have all of the variables"
        return Fit(plan, rounds, FitResult(refusal=refusal))
    return Fit(plan, (*rounds, _plan_next_round(plan, rounds, items)))


def run_fit(plan: FitPlan, source: AnswerSource) -> Fit:
    """Run all rounds against sites that always answer."""
    fit = start_fit(plan)
    while fit.result is None:
        fit = advance_fit(fit, source.get_answers(fit.rounds[-1].list_keys(plan)))
    return fit


def read_answers(
    plan: FitPlan, fit_round: FitRound, indices: Sequence[int], source: AnswerSource
) -> list[Arrays | None]:
    """Return the stored answers of the cohorts `indices`, as `advance_fit` takes them."""
    keys = fit_round.list_keys(plan)
    answers = dict(zip(indices, source.get_answers([keys[index] for index in indices]), strict=True))
    return [answers.get(index) for index in range(len(keys))]


def _plan_probe_round(plan: FitPlan, fit_round: FitRound, answers: Sequence[Arrays | None]) -> FitRound:
    """Return the first Newton round of a hazard ratio. `answers` are those to the spectrum's `fit_round`."""
    # The cohorts' queries differ only in their price.
    query = fit_round.list_keys(plan)[0].query
    assert isinstance(query, FamilyQuery) and fit_round.spectrum_period
    spectra = {
        index: spectrum
        for index, answer in enumerate(answers)
        if answer is not None and (spectrum := decode_spectrum(decode_family_answer(query, answer)))
    }
    shared_times, first_share = find_shared_times(spectra, fit_round.spectrum_period, len(plan.cohorts))
    baselines = tuple(
        build_first_baseline(cohort.time_quantiles[-1], cohort.first_time or 0.0, times, first_share)
        for cohort, times in zip(plan.cohorts, shared_times, strict=True)
    )
    return FitRound(share=CHEAP_ROUND_SHARE, coefficients=fit_round.coefficients, baselines=baselines)


def _decode_sums(
    plan: FitPlan, fit_round: FitRound, answers: Sequence[Arrays | None]
) -> dict[int, CohortSums]:
    def decode_answer(index: int, key: AnswerKey, answer: Arrays | None) -> CohortSums | None:
        assert isinstance(key.query, FamilyQuery)
        sums = None if answer is None else decode_family_answer(key.query, answer)[0]
        start = np.array(fit_round.coefficients[index])
        baseline = fit_round.baselines[index] if fit_round.baselines else None
        return CohortSums(plan.cohorts[index], sums, start, baseline) if sums else None

    items = map(decode_answer, range(len(answers)), fit_round.list_keys(plan), answers)
    return {index: item for index, item in enumerate(items) if item}


def _solve_round(plan: FitPlan, items: Sequence[CohortSums], mean_weight: float = 1.0) -> Solution:
    dispersions = mean_weight * equations.estimate_dispersions(plan.estimand, items)
    if plan.estimand.measure == "risk_difference":
        dispersions *= _estimate_variance_ratio(plan, items)
    systems = list(map(equations.build_equations, items, dispersions))
    for index, item in enumerate(items):
        if item.baseline:
            systems[index] = convert_equations(
                systems[index], plan.family.time_term_indices, item.baseline, item.cohort.time_quantiles
            )
    return equations.solve_equations(systems)


def _estimate_variance_ratio(plan: FitPlan, items: Sequence[CohortSums]) -> float:
    """Return how much larger a risk's variance is among the exposed, whose records decide the error."""
    indices = sorted({entries[0][0] for item in items for entries in item.cohort.contrasts if entries})
    ratios = [1.0]
    for index in indices:
        # The regression of the response on this term alone, for an indicator, is the crude risk difference.
        products = sum(item.sums.scores[index] + item.sums.information[index] @ item.start for item in items)
        variance = sum(item.cohort.scales[index] ** 2 for item in items)
        count = sum(item.cohort.scales[0] ** 2 for item in items)
        risk, minority = plan.estimand.outcome_share, 0.5 - math.sqrt(max(0.25 - variance / count, 0.0))
        for sign in (-1, 1):
            group_risk = min(max(risk + sign * (1 - minority) * products / variance, 0.0), 1.0)
            ratios.append(minority + (1 - minority) * group_risk * (1 - group_risk) / (risk * (1 - risk)))
    return float(max(ratios))


def _plan_next_round(plan: FitPlan, rounds: Sequence[FitRound], items: dict[int, CohortSums]) -> FitRound:
    baselines, raised_baselines = rounds[-1].baselines, None
    is_first_step = all(item.spectrum_period for item in rounds[:-1])
    if baselines and baselines[0].shared_times is not UNSET:
        baselines = tie_shared_times(plan, baselines, items)
        items = {index: item._replace(baseline=baselines[index]) for index, item in items.items()}
        raised_baselines = raise_first_hazards(plan, baselines, items)
    solution = _solve_round(plan, list(items.values()))
    pooled, starts = solution.pooled, np.array(rounds[-1].coefficients)
    # Noise in a starting point costs as much as a missed step, and steep coefficients raise the next noise.
    is_main = np.arange(plan.family.size) <= plan.main_term_count
    main_deviation = _FIRST_MAIN_STEP if is_first_step else _LATER_MAIN_STEP
    # Every further term that leaves 0 raises the noise on the next information, so it needs evidence.
    is_moved = starts.any(axis=0) | (pooled.means**2 >= _MIN_FURTHER_Z_SCORE**2 * pooled.variances)
    step = equations.shrink_step(solution, np.where(is_main, main_deviation, _FURTHER_TERM_STEP * is_moved))
    residual_deviation, is_linear = 1.0, not is_ratio(plan.estimand.measure)
    if is_linear:
        residual_deviation = equations.estimate_residual_deviation(list(items.values()), solution)
        deviation = residual_deviation * np.median([cohort.response_deviation for cohort in plan.cohorts])
        is_converged = solution.measure_step(step) < _MAX_FINAL_LINEAR_STEP * deviation
    else:
        # From 0, curves and products would approximate the link instead of the data.
        if is_partial := is_first_step and plan.family.size > 1 + plan.main_term_count:
            step[1 + plan.main_term_count :] = 0
        size = max(solution.measure_step(step), _measure_largest_change(plan, step) / 2)
        step /= max(1.0, size / _MAX_STEP, _measure_largest_change(plan, step) / (1.5 * _MAX_STEP))
        is_significant = np.mean(pooled.means[is_main] ** 2 / pooled.variances[is_main]) > _MAX_NOISE_RATIO
        limit = _MAX_SIGNIFICANT_STEP if is_significant else _MAX_FINAL_STEP
        own_size = _add_own_steps(starts, items, solution)
        is_converged = max(size, own_size) < limit and not is_partial and not raised_baselines
    starts += step
    is_last = bool(is_converged) or len(rounds) == MAX_CHEAP_ROUND_COUNT
    if is_last:
        variances = np.einsum("cii->ci", solution.steps.covariances)
        _, between_variances = equations.estimate_true_step(solution)
        shares = between_variances / np.maximum(between_variances + variances, 1e-300)
        offsets = shares * (solution.steps.steps - pooled.means) * solution.steps.is_free
        offsets[[bool(item.cohort.exposure_factor) for item in items.values()], 1] = 0
        starts[list(items)] += offsets if is_linear else offsets.clip(-_MAX_LOCAL_OFFSET, _MAX_LOCAL_OFFSET)
    if time_indices := plan.family.time_term_indices:
        degree = choose_degree(
            max(item.degree for item in baselines), pooled.means[time_indices], pooled.variances[time_indices]
        )
        # The polynomials' step would spread an excess of events at the first time over the early follow-up.
        baselines = raised_baselines or tuple(
            update_baseline(baseline, cohort.time_quantiles, start[time_indices], degree)
            for baseline, cohort, start in zip(baselines, plan.cohorts, starts, strict=True)
        )
        # Their step is now in the baselines.
        starts[:, time_indices] = 0
    return FitRound(
        share=round(1 - len(rounds) * CHEAP_ROUND_SHARE, 6) if is_last else CHEAP_ROUND_SHARE,
        coefficients=tuple(map(tuple, (starts.round(6) + 0.0).tolist())),
        baselines=baselines,
        residual_deviation=round(residual_deviation, 3),
        is_last=is_last,
    )


def _add_own_steps(starts: Array, items: dict[int, CohortSums], solution: Solution) -> float:
    """Move the exposure's coefficient of each cohort with an `exposure_factor` by its own part of the step.

    Such a cohort may have the common unit and another range, and then has another coefficient. Return the
    largest change, in the predictor's units.
    """
    sizes, unit = [0.0], math.sqrt(solution.mean_products[1, 1])
    for row, (index, item) in enumerate(items.items()):
        if item.cohort.exposure_factor and solution.steps.is_free[row, 1]:
            offset = unit * (solution.steps.steps[row, 1] - solution.pooled.means[1])
            variance = unit**2 * solution.steps.covariances[row, 1, 1]
            share = max(1 - _MIN_FURTHER_Z_SCORE**2 * variance / max(offset**2, 1e-300), 0.0)
            offset = float(np.clip(share * offset, -_MAX_STEP, _MAX_STEP))
            starts[index, 1] += offset / unit
            sizes.append(abs(offset))
    return max(sizes)


def _measure_largest_change(plan: FitPlan, step: Array) -> float:
    """Return the largest step of an indicator. A rare one hardly counts in the predictor's mean square."""
    return float(np.abs(step[1:] * _find_indicators(plan)).max(initial=0.0))


def _find_indicators(plan: FitPlan) -> NDArray[np.bool_]:
    """Return whether each term has only the values 0 and 1."""
    terms = plan.family.terms
    return np.array([all(isinstance(i, Levels) and set(i.values) == {0, 1} for i in term) for term in terms])


def _build_result(plan: FitPlan, items: Sequence[CohortSums], answered_indices: Sequence[int]) -> FitResult:
    if not items:
        return FitResult(refusal="no site released the sums of the last round")
    solution = _solve_round(plan, items)
    step = equations.measure_remaining_step(solution)
    growth = bound_coefficient_growth(items, ~_find_indicators(plan)) if plan.family.link == "logit" else None
    pooled_step = solution.measure_step(equations.estimate_true_step(solution)[0])
    is_converged = pooled_step <= MAX_REMAINING_STEP and step <= _MAX_COHORT_STEP
    if is_ratio(plan.estimand.measure) and not is_converged and not growth:
        return FitResult(
            refusal=f"the fit did not converge: its last step changes the linear predictor by {step:.2g}"
        )
    if plan.estimand.measure == "hazard_ratio":
        solution = _solve_round(plan, items, equations.estimate_mean_weight(plan.estimand, items, solution))
    absent_sites = list(plan.absent_sites)
    answered_sites = {plan.cohorts[index].site for index in answered_indices}
    for site in set(plan.site_names) - {item.cohort.site for item in items}:
        absent_sites.append(
            AbsentSite(site, "too_noisy", "has too few complete records")
            if site in answered_sites
            else AbsentSite(site, "no_answer", "did not answer the fit")
        )
    estimates = equations.list_estimates(plan.estimand, plan.family.terms, items, solution)
    estimates = [
        estimate._replace(biases=estimate.biases + bound_misplacement_bias(item, solution.mean_products))
        for item, estimate in zip(items, estimates, strict=True)
    ]
    outcome_shares = estimate_outcome_shares(plan, items, solution)
    if effects := tuple(
        build_effects(plan.estimand, estimates, absent_sites, "fit", outcome_shares, growth or 1.0)
    ):
        return FitResult(effects, cut_estimates=list_cut_estimates(plan, estimates) if plan.is_cut else ())
    return FitResult(refusal="no site released the sums of the exposure")
