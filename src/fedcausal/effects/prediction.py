"""Chooses the terms of a question's models, and predicts their widths from the released marginals."""

import dataclasses
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from fedcausal.effects import wording
from fedcausal.effects.cohorts import ReleasedCohort, describe_cohort, pool_level_counts, predict_scales
from fedcausal.effects.fit import CHEAP_ROUND_SHARE
from fedcausal.effects.fit_records import ModelCohort, replace_lines
from fedcausal.effects.hidden_records import bound_unfiltered_residuals
from fedcausal.effects.meta_analysis import NORMAL_QUANTILE, Array
from fedcausal.effects.models import (
    Model,
    Scope,
    build_model,
    find_exposure_factor,
    list_level_filters,
    list_own_lines,
    list_responses,
    merge_filters,
)
from fedcausal.effects.results import EffectRefusedError, is_ratio
from fedcausal.effects.strengths import bound_complete_counts, measure_confounding
from fedcausal.graph.pairs import isolate_name
from fedcausal.graph.phrases import format_count
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import (
    MAX_FILTER_COUNT,
    MAX_TERM_COUNT,
    Curve,
    Levels,
    Term,
    build_family_query,
)
from fedcausal.protocol.queries import MomentQuery
from fedcausal.queries.family.complete_cases import GATE_RHO_SHARE
from fedcausal.queries.family.release import build_design
from fedcausal.queries.group_gate import predict_gate_rho

# The last round has about this part of the price.
_LAST_ROUND_SHARE = 1 - 3 * CHEAP_ROUND_SHARE
# Of the noise's variance: in any fit, and for each term. Coefficients raise the noise floor, and clipping
# weights lower the information.
_NOISE_INFLATION, _TERM_NOISE_INFLATION = 1.2, 0.02
# With time terms. Their noise reaches an exposure that changes the follow-up, which no marginal shows.
# See journal/baseline-hazard.md.
_TIME_NOISE_INFLATION = 3.0
# A detailed hazard model's curves and products have this weight, which leaves more of the floor to its time
# terms. With fewer of them it gains nothing.
_FURTHER_TERM_WEIGHT = 0.5
# Information is the count of events for a rare outcome, and of records for a linear model. A fit gets one
# curve or product for this much of it in all cohorts.
_INFORMATION_PER_TERM = 200
# A variable's polynomials share one noise floor. So higher degrees need this much in the average cohort.
_BASIC_DEGREE, _MIN_DETAILED_INFORMATION = 4, 25_000
_MAX_EXPLAINED_SHARE = 0.97
# The marginals give only an upper bound on the complete cases, and the gate is noisy.
_GATE_COUNT_SHARE = 0.8


@dataclass(frozen=True)
class Prediction:
    """A model at the price of each site's whole allowance. The axes are the cohort and the contrast."""

    model: Model
    # As in `FitPlan`.
    model_index: int
    model_count: int
    sources: tuple[tuple[str, str], ...]
    cohorts: list[ModelCohort]
    sampling_variances: Array
    noise_variances: Array
    # For each cohort: the least share at which its complete cases pass a cheap round's count gate.
    gate_shares: Array

    def predict_margins(self, share: float, is_used: NDArray[np.bool_] | bool = True) -> tuple[float, float]:
        """Return the margin of the most precise contrast, with and without noise."""
        is_released = is_used & (self.gate_shares <= share * _LAST_ROUND_SHARE / CHEAP_ROUND_SHARE)
        exact = (1 / self.sampling_variances).sum(axis=0)
        noisy = is_released @ (1 / (self.sampling_variances + self.noise_variances / share))
        index = int(exact.argmax())
        first, second = (NORMAL_QUANTILE / math.sqrt(max(item[index], 1e-300)) for item in (noisy, exact))
        return first, second

    def compute_gated_share(self, share: float) -> float:
        """Return the part of the information in the cohorts that a cheap round does not reach."""
        precisions = (1 / self.sampling_variances).max(axis=1)
        return float(precisions @ (self.gate_shares > share) / precisions.sum())


def predict_models(scope: Scope, allowances: Mapping[str, Price]) -> list[Prediction]:
    """`allowances` has the sites that take part. The models themselves depend on all cohorts of `scope`."""
    if len(scope.covariates) >= MAX_TERM_COUNT:
        raise EffectRefusedError(
            f"a fit has at most {MAX_TERM_COUNT - 1} covariates, not {len(scope.covariates)}"
        )
    responses, (covariates, explained_share, own_shares) = list_responses(scope), measure_confounding(scope)
    if explained_share > _MAX_EXPLAINED_SHARE:
        name = isolate_name(scope.question.exposure)
        raise EffectRefusedError(f"the covariates leave too little of the variance of {name} for an estimate")
    sources = tuple((item.site, item.cohort.cohort_id) for item in scope.cohorts)
    cohorts, predictions = [item for item in scope.cohorts if item.site in allowances], []
    pairs = list(zip(cohorts, scope.consortium.read_answers(cohorts, MomentQuery()), strict=True))
    residual_sums = dict(zip(scope.cohorts, bound_unfiltered_residuals(scope).tolist(), strict=True))
    complete_counts = dict(zip(scope.cohorts, bound_complete_counts(scope).tolist(), strict=True))
    for index, response in enumerate(responses):
        model = _limit_terms(scope, build_model(scope, response, covariates))
        rows = []
        for item, answer in pairs:
            filters = list_level_filters(scope, response, item)
            allowance, residual_sum = allowances[item.site], residual_sums[item]
            if row := _predict_cohort(item, answer, model, filters, residual_sum, own_shares, allowance):
                *columns, record_count = row
                record_count = min(record_count, complete_counts[item])
                rows.append((*columns, _predict_gate_share(item, record_count, allowance)))
        if not rows:
            raise EffectRefusedError(wording.describe_too_few_records(scope.question.names))
        model_cohorts, *other_columns = zip(*rows, strict=True)
        sampling_variances, noise_variances, gate_shares = map(np.array, other_columns)
        inflation = 1 / (1 - explained_share)
        arrays = inflation * sampling_variances, inflation**2 * noise_variances, gate_shares
        predictions.append(Prediction(model, index, len(responses), sources, list(model_cohorts), *arrays))
    return predictions


def _predict_gate_share(cohort: ReleasedCohort, record_count: float, allowance: Price) -> float:
    """Return the cohort's entry of `gate_shares`."""
    min_record_count = cohort.cohort.noise_plan.min_record_count
    gate_rho = predict_gate_rho(_GATE_COUNT_SHARE * record_count, min_record_count) / (GATE_RHO_SHARE / 2)
    return gate_rho / (allowance.rho * CHEAP_ROUND_SHARE)


def _limit_terms(scope: Scope, model: Model) -> Model:
    """Keep the curves and products that the records can support, and state the share of complete cases."""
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
    is_detailed = information >= _MIN_DETAILED_INFORMATION * len(scope.cohorts)
    terms = [term for term in family.terms if is_detailed or _get_degree(term) <= _BASIC_DEGREE]
    term_count = min(main_count + int(information / _INFORMATION_PER_TERM), MAX_TERM_COUNT)
    family = replace(
        family, terms=tuple(terms[:term_count]), complete_share=round(max(filter_share, 1e-3), 3)
    )
    if family.time_term_indices and is_detailed:
        weights = (1.0,) * main_count + (_FURTHER_TERM_WEIGHT,) * (len(family.terms) - main_count)
        family = replace(family, term_weights=weights)
    return dataclasses.replace(model, family=family)


def _get_degree(term: Term) -> int:
    return len(term[0].loadings) if isinstance(term[0], Curve) else 1


def _predict_cohort(
    cohort: ReleasedCohort,
    moment_answer: Arrays,
    model: Model,
    level_filters: Sequence[Levels],
    residual_sum: float,
    own_shares: Mapping[str, float],
    allowance: Price,
) -> tuple[ModelCohort, Array, Array, float] | None:
    """Return the cohort, its contrasts' sampling and noise variances, and its predicted complete cases.

    `residual_sum` is the cohort's entry of `bound_unfiltered_residuals`.
    """
    price = allowance.scale_by(_LAST_ROUND_SHARE)
    family = replace(model.family, filters=merge_filters([*model.family.filters, *level_filters]))
    lines = list_own_lines(cohort, model.estimand.measure, family, model.exposure)
    family = replace_lines(family, lines)
    if len(family.filters) > MAX_FILTER_COUNT or not all(
        cohort.get_marginal(name).level_counts[level] for name, level in model.reference_levels.items()
    ):
        return None
    min_record_count = cohort.cohort.noise_plan.min_record_count
    design = build_design(
        cohort.dictionary,
        cohort.cohort.variable_names,
        cohort.marginal_answer,
        build_family_query([family], "fit", price),
        price.rho,
        price.floor_share / min_record_count**2,
        moment_answer=moment_answer,
    )
    if not design.allocation:
        return None
    [site_model] = design.models
    modifiers = list(map(design.tables.get_table, model.modifiers))
    scales = predict_scales(cohort, site_model)
    factor = find_exposure_factor(cohort, model.estimand.measure, model.exposure)
    contrasts = tuple(
        tuple((index, factor * weight) for index, weight in entries)
        if all(scales[index] for index, _ in entries)
        else ()
        for entries in model.list_contrast_weights([table.center if table else 0.0 for table in modifiers])
    )
    if not any(contrasts):
        return None
    score_variances = np.zeros(family.size)
    score_variances[[term.index for term in site_model.terms]] = 1 / design.allocation.precisions.scores
    dispersion = 1.0 if is_ratio(model.estimand.measure) else site_model.response.deviation**2
    inflation = _NOISE_INFLATION + _TERM_NOISE_INFLATION * len(family.terms)
    if family.link == "log":
        # The link weights a record down as its fitted value approaches the largest one.
        inflation *= 1 + (math.exp(site_model.terms[0].coefficient) / site_model.max_variance) ** 2
    if family.time_term_indices:
        inflation *= _TIME_NOISE_INFLATION
    # The noise on a covariate's scores reaches the exposure in proportion to their squared correlation.
    noise_ratios: dict[str, list[float]] = {name: [] for name in own_shares}
    for index, term in enumerate(family.terms[: model.main_term_count], 1):
        if len(term) == 1 and term[0].variable in own_shares and scales[index]:
            noise_ratios[term[0].variable].append(score_variances[index] / scales[index] ** 2)
    leaked_ratio = sum(
        own_shares[name] * float(np.mean(values)) for name, values in noise_ratios.items() if values
    )
    score_variances += leaked_ratio * scales**2
    variances = np.full((2, len(contrasts)), np.inf)
    for column, entries in enumerate(contrasts):
        if entries:
            variances[:, column] = sum(
                np.array([dispersion, inflation * score_variances[index] / scales[index] ** 2])
                * (weight / scales[index]) ** 2
                for index, weight in entries
            )
    model_cohort = describe_cohort(cohort, design.tables, site_model, scales, contrasts)
    model_cohort = replace(model_cohort, filters=family.filters, lines=lines or UNSET)
    if factor != 1:
        model_cohort = replace(model_cohort, exposure_factor=factor)
    magnitudes = {term.index: math.prod(item.magnitude for item in term.factors) for term in site_model.terms}
    leverages = [
        float(sum(abs(weight) * magnitudes[index] / scales[index] ** 2 for index, weight in entries))
        for entries in contrasts
    ]
    if model.estimand.measure == "slope" and (
        distance := cohort.bound_suppressed_distance(family.response.variable)
    ):
        model_cohort = replace(model_cohort, tail_biases=tuple(float(distance * item) for item in leverages))
    if residual_sum:
        score_bound = residual_sum / model.response_unit
        model_cohort = replace(model_cohort, merged_biases=tuple(score_bound * item for item in leverages))
    return model_cohort, variances[0], variances[1], scales[0] ** 2 / site_model.mean_variance
