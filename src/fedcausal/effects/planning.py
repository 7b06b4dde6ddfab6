"""Predicts a fit's width from the released marginals, and chooses its terms and its price."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fedcausal.effects import wording
from fedcausal.effects.cohorts import (
    Consortium,
    ReleasedCohort,
    describe_cohort,
    pool_level_counts,
    predict_scales,
)
from fedcausal.effects.fit import CHEAP_ROUND_SHARE
from fedcausal.effects.fit_records import FitBudget, FitPlan, ModelCohort
from fedcausal.effects.meta_analysis import NORMAL_QUANTILE, Array
from fedcausal.effects.models import Model, Scope, build_model, find_scope, list_responses
from fedcausal.effects.results import AbsentSite, EffectQuestion, EffectRefusedError, is_ratio
from fedcausal.effects.strengths import rank_covariates
from fedcausal.graph.phrases import format_count, join_some_names
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import MAX_TERM_COUNT, build_family_query
from fedcausal.queries.family.complete_cases import GATE_RHO_SHARE
from fedcausal.queries.family.release import build_design
from fedcausal.queries.group_gate import predict_gate_rho

# A fit takes the least share of the allowance whose predicted width is this multiple of that without noise.
TARGET_WIDTH_RATIO = 1.35
MIN_SHARE = 0.02
# The last round has about this part of the price.
_LAST_ROUND_SHARE = 1 - 4 * CHEAP_ROUND_SHARE
# Of the noise's variance. The exposure correlates with the covariates, and coefficients raise the noise floor.
_NOISE_INFLATION = 1.6
# A wider interval, in log odds or in deviations of the outcome, is not worth a charge.
_MAX_MARGIN = 1.0
# The relative precision of the scores of the covariates, and of their curves and products.
_COVARIATE_WEIGHT, _FURTHER_TERM_WEIGHT = 1.0, 1.0
# A fit gets one curve or product for this much information: as many events, or records of a linear fit.
_INFORMATION_PER_TERM = 200
# The marginals give only an upper bound on the complete cases, and the gate is noisy.
_GATE_COUNT_SHARE = 0.8
# A fit goes without the sites that cannot pay, if they are at most this share of its sites.
_MAX_UNPAID_SITE_SHARE = 0.2


@dataclass(frozen=True)
class _Prediction:
    """A model at the price of each site's whole allowance. The arrays' axes are the cohort and the contrast."""

    model: Model
    index: int
    count: int
    cohorts: list[ModelCohort]
    sampling_variances: Array
    noise_variances: Array
    # For each cohort: the least share at which its complete cases pass a cheap round's count gate.
    gate_shares: Array

    def predict_margins(self, share: float, is_used: np.ndarray | bool = True) -> tuple[float, float]:
        """Return the margin of the most precise contrast, with and without noise."""
        is_used = np.reshape(
            is_used & (self.gate_shares <= share * _LAST_ROUND_SHARE / CHEAP_ROUND_SHARE), (-1, 1)
        )
        exact = (1 / self.sampling_variances).sum(axis=0)
        noisy = (is_used / (self.sampling_variances + self.noise_variances / share)).sum(axis=0)
        index = int(exact.argmax())
        first, second = (NORMAL_QUANTILE / math.sqrt(max(item[index], 1e-300)) for item in (noisy, exact))
        return first, second

    def find_least_share(self) -> float:
        """Return a whole percentage. The cheap rounds must reach the cohorts with most of the information."""
        precisions = (1 / self.sampling_variances).max(axis=1)
        for share in np.arange(round(100 * MIN_SHARE), 100) / 100:
            margin, exact_margin = self.predict_margins(share)
            if (
                margin <= TARGET_WIDTH_RATIO * exact_margin
                and precisions @ (self.gate_shares <= share) > precisions.sum() / 2
            ):
                return float(share)
        return 1.0


def plan_fits(
    consortium: Consortium,
    questions: Sequence[EffectQuestion],
    budgets: Mapping[str, FitBudget],
    total_share: float | None = None,
) -> list[FitPlan]:
    """Return a plan for each model of each question, or raise EffectRefusedError.

    `budgets` has the sites that can answer now. `total_share` of each one's yearly allowance is divided among
    the models. By default each takes what reaches `TARGET_WIDTH_RATIO`, and all together at most 1.
    """
    predictions = [item for question in questions for item in _predict_models(consortium, question, budgets)]
    shares = np.array([item.find_least_share() for item in predictions])
    shares *= (total_share or min(shares.sum(), 1.0)) / shares.sum()
    shares = np.floor(shares * 1e4 + 1e-6) / 1e4
    site_names = {cohort.site for item in predictions for cohort in item.cohorts}
    unpaid_sites = sorted(name for name in site_names if budgets[name].remaining_share < shares.sum() - 1e-9)
    if len(unpaid_sites) > _MAX_UNPAID_SITE_SHARE * len(site_names):
        remaining = sorted(budgets[name].remaining_share for name in site_names)
        affordable = (
            math.floor(100 * remaining[math.floor(_MAX_UNPAID_SITE_SHARE * len(remaining))] + 1e-6) / 100
        )
        raise EffectRefusedError(
            f"the fit needs {shares.sum():.0%} of the yearly allowance for fits, which exceeds what remains at "
            f"{join_some_names(unpaid_sites)}; "
            + (
                f"--share {affordable:g} buys a wider interval"
                if affordable
                else "the allowance is renewed with the first export of each year"
            )
        )
    return [
        _build_plan(consortium, item, float(share), budgets, unpaid_sites)
        for item, share in zip(predictions, shares, strict=True)
    ]


def _build_plan(
    consortium: Consortium,
    prediction: _Prediction,
    share: float,
    budgets: Mapping[str, FitBudget],
    unpaid_sites: Sequence[str],
) -> FitPlan:
    model, is_used = (
        prediction.model,
        np.array([item.site not in unpaid_sites for item in prediction.cohorts]),
    )
    margin, exact_margin = prediction.predict_margins(max(share, 1e-9), is_used)
    cohorts = [cohort for cohort, flag in zip(prediction.cohorts, is_used, strict=True) if flag]
    _check_precision(prediction, margin, bool((prediction.gate_shares[is_used] <= share).any()), share)
    absent_sites = {
        item.site: item
        for item in consortium.iterate_absent_sites(
            {item.site for item in cohorts}, model.estimand.question.names
        )
    }
    for name, item in absent_sites.items():
        if item.reason == "too_noisy" and name in unpaid_sites:
            absent_sites[name] = AbsentSite(
                name, "over_budget", "has too little of its allowance for fits left"
            )
        elif item.reason == "too_noisy" and name not in budgets:
            absent_sites[name] = AbsentSite(name, "no_answer", "no longer offers fits on the graph's export")
    return FitPlan(
        estimand=model.estimand,
        model_index=prediction.index,
        model_count=prediction.count,
        family=model.family,
        main_term_count=model.main_term_count,
        cohorts=tuple(cohorts),
        prices=tuple(budgets[cohort.site].allowance.scale_by(share) for cohort in cohorts),
        share=share,
        absent_sites=tuple(absent_sites.values()),
        predicted_margin=float(f"{margin:.3g}"),
        predicted_width_ratio=float(f"{margin / exact_margin:.3g}"),
    )


def _check_precision(prediction: _Prediction, margin: float, passes_gate: bool, share: float) -> None:
    model = prediction.model
    subject = f"at {share:.0%} of the yearly allowance, "
    if not passes_gate:
        raise EffectRefusedError(
            f"{subject}no site has enough complete records to pass the fit's count gate, so nothing was charged"
        )
    unit = model.exposure.size
    if not is_ratio(model.estimand.measure):
        unit *= model.response_unit * float(
            np.median([item.response_deviation for item in prediction.cohorts])
        )
    if margin > _MAX_MARGIN * unit:
        width = (
            f"a factor of {math.exp(min(margin, 99)):.2g}"
            if is_ratio(model.estimand.measure)
            else f"{margin:.2g}"
        )
        raise EffectRefusedError(
            f"{subject}the interval would reach {width} to each side of the estimate, so nothing was charged"
        )


def _predict_models(
    consortium: Consortium, question: EffectQuestion, budgets: Mapping[str, FitBudget]
) -> list[_Prediction]:
    scope = find_scope(consortium, question)
    responses, covariates = list_responses(scope), rank_covariates(scope)
    cohorts = [
        item for item in scope.cohorts if item.site in budgets and budgets[item.site].allowance.rho > 0
    ]
    if not cohorts:
        raise EffectRefusedError(
            "no site that holds the variables offers fits on the graph's export; fit on the latest graph"
        )
    predictions = []
    for index, response in enumerate(responses):
        model = _limit_terms(scope, build_model(scope, response, covariates))
        rows = [
            row for item in cohorts if (row := _predict_cohort(item, model, budgets[item.site].allowance))
        ]
        if not rows:
            raise EffectRefusedError(wording.describe_too_few_records(question.names))
        model_cohorts, *columns = zip(*rows, strict=True)
        predictions.append(
            _Prediction(model, index, len(responses), list(model_cohorts), *map(np.array, columns))
        )
    return predictions


def _limit_terms(scope: Scope, model: Model) -> Model:
    """Keep the curves and products that the records can support, and set the hints on the noise."""
    main_count, family = model.main_term_count, model.family
    if main_count > MAX_TERM_COUNT:
        raise EffectRefusedError(
            f"the exposure and the covariates need {format_count(main_count, 'term')}, and a fit has at most "
            f"{MAX_TERM_COUNT}; leave out a covariate with many levels, or declare fewer levels for it"
        )
    filter_share = 1.0
    for item in family.filters:
        counts = pool_level_counts(scope.cohorts, item.variable)
        filter_share *= float(counts @ item.values / counts.sum())
    information = filter_share * sum(
        min(cohort.get_marginal(name).observed_count for name in scope.question.names[:2])
        for cohort in scope.cohorts
    )
    if share := model.estimand.outcome_share:
        information *= share * (1 - share)
    terms = family.terms[: min(main_count + int(information / _INFORMATION_PER_TERM), MAX_TERM_COUNT)]
    tested_count = len(model.exposure.features) * (1 + len(model.modifiers))
    weights = [1.0] * tested_count + [_COVARIATE_WEIGHT] * (main_count - tested_count)
    family = replace(
        family,
        terms=terms,
        term_weights=(*weights, *[_FURTHER_TERM_WEIGHT] * (len(terms) - main_count)),
        complete_share=round(max(filter_share, 1e-3), 3),
    )
    return Model(**{**vars(model), "family": family})


def _predict_cohort(
    cohort: ReleasedCohort, model: Model, allowance: Price
) -> tuple[ModelCohort, Array, Array, float] | None:
    """Return the cohort, its contrasts' sampling and noise variances, and its entry of `gate_shares`."""
    price, family = allowance.scale_by(_LAST_ROUND_SHARE), model.family
    min_record_count = cohort.cohort.noise_plan.min_record_count
    design = build_design(
        cohort.dictionary,
        cohort.cohort.variable_names,
        cohort.marginal_answer,
        build_family_query([family], "fit", price),
        price.rho,
        price.floor_share / min_record_count**2,
    )
    if not design.allocation:
        return None
    [site_model] = design.models
    modifiers = list(map(design.tables.get_table, model.modifiers))
    scales = predict_scales(cohort, site_model)
    contrasts = tuple(
        entries if all(scales[index] for index, _ in entries) else ()
        for entries in model.list_contrast_weights([table.center if table else 0.0 for table in modifiers])
    )
    if not any(contrasts):
        return None
    score_variances = np.zeros(family.size)
    score_variances[[term.index for term in site_model.terms]] = 1 / design.allocation.precisions.scores
    dispersion = 1.0 if is_ratio(model.estimand.measure) else site_model.response.deviation**2
    variances = np.full((2, len(contrasts)), np.inf)
    for column, entries in enumerate(contrasts):
        if entries:
            variances[:, column] = sum(
                np.array([dispersion, _NOISE_INFLATION * score_variances[index] / scales[index] ** 2])
                * (weight / scales[index]) ** 2
                for index, weight in entries
            )
    record_count = scales[0] ** 2 / site_model.mean_variance
    gate_rho = predict_gate_rho(_GATE_COUNT_SHARE * record_count, min_record_count) / (GATE_RHO_SHARE / 2)
    gate_share = gate_rho / (allowance.rho * CHEAP_ROUND_SHARE)
    return describe_cohort(cohort, site_model, scales, contrasts), variances[0], variances[1], gate_share
