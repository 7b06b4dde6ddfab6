"""The regressions that answer a question, from the dictionary and the released marginals alone."""

import dataclasses
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import product
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedcausal.effects import terms, wording
from fedcausal.effects.baseline_hazard import build_constant_baseline, list_time_terms
from fedcausal.effects.cohorts import Consortium, ReleasedCohort, collect_permitted_levels, pool_level_counts
from fedcausal.effects.fit_records import Contrast, Estimand
from fedcausal.effects.results import EffectQuestion, EffectRefusedError, Measure, is_numeric, is_ratio
from fedcausal.graph.pairs import isolate_name
from fedcausal.graph.phrases import join_names
from fedcausal.protocol.dictionary import Subgroup, Variable
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import Family, Feature, Levels, Link, Spline, Term

# The reference and the commonest other levels of an exposure or an outcome.
MAX_REPORTED_LEVEL_COUNT = 25
# A variable's indicators share one noise floor, so each further level adds noise to all of them.
_MAX_COVARIATE_LEVEL_COUNT = 12
_LINKS: Mapping[Measure, Link] = {"odds_ratio": "logit", "risk_ratio": "log", "risk_difference": "identity"}


class Response(NamedTuple):
    """The outcome's side of one model."""

    measure: Measure
    # The start of each contrast's title.
    title: str
    # Without terms.
    family: Family
    # The recorded units of an effect of 1 on the response's feature.
    unit: float = 1.0
    share: float = 0.0


class Exposure(NamedTuple):
    features: list[Feature]
    # For each feature: what a title says about it.
    labels: list[str]
    # The reported difference, in the feature's units and in standard deviations.
    step: float = 1.0
    size: float = 1.0
    # As `Estimand.exposed_share`.
    share: float = 0.0


@dataclass(frozen=True)
class Scope:
    """The records and variables of a question."""

    consortium: Consortium
    question: EffectQuestion
    cohorts: list[ReleasedCohort]
    # Those of the exposure, the outcome and `by`. The effect is that within all of them.
    subgroups: list[Subgroup]
    permitted_levels: Mapping[str, set[int]]
    # `given` and the selectors of its variables, without those that are constant in `subgroups`.
    covariates: list[str]

    @property
    def regressor_names(self) -> list[str]:
        return [self.question.exposure, *filter(None, [self.question.by]), *self.covariates]

    def can_filter_levels(self, name: str) -> bool:
        """A filter requires a value, so it also removes the records outside the variable's subgroup."""
        dictionary = self.consortium.dictionary
        permitted = collect_permitted_levels(dictionary, self.subgroups)
        required = collect_permitted_levels(dictionary, self.consortium.list_subgroups(name))
        return all(key in permitted and permitted[key] <= levels for key, levels in required.items())

    def list_merged_names(self, cohort: ReleasedCohort) -> list[str]:
        """Return the regressors whose suppressed levels no filter can remove from the cohort's fit."""
        return [
            name
            for name in self.regressor_names
            if not cohort.get_marginal(name).level_counts.all() and not self.can_filter_levels(name)
        ]

    def describe_restrictions(self) -> str:
        return wording.describe_restrictions(self.subgroups, self.consortium.dictionary.population)

    def get_variable(self, name: str) -> Variable:
        return self.consortium.dictionary.get_variable(name)

    def rank_levels(self, name: str) -> list[int]:
        return terms.rank_levels(self.cohorts, self.get_variable(name), self.permitted_levels)


def find_scope(consortium: Consortium, question: EffectQuestion) -> Scope:
    names = question.names
    if len(set(names)) < len(names):
        subject = f"the effect of {question.exposure!r} on {question.outcome!r}"
        raise InputError(f"{subject} given {list(names[2:])} repeats a variable")
    if not (cohorts := consortium.select_cohorts(names)):
        raise EffectRefusedError(wording.describe_too_few_records(names))
    ends = names[: len(names) - len(question.given)]
    subgroups = [subgroup for name in ends for subgroup in consortium.list_subgroups(name)]
    permitted = collect_permitted_levels(consortium.dictionary, subgroups)
    constant_names = {name for name, levels in permitted.items() if len(levels) < 2}
    covariate_subgroups = [item for name in question.given for item in consortium.list_subgroups(name)]
    for subgroup in (*subgroups, *covariate_subgroups):
        if subgroup.selector in ends[:2] and (
            subgroup not in subgroups or subgroup.selector in constant_names
        ):
            raise EffectRefusedError(wording.describe_fixed_selector(subgroup))
    if exclusive := [item for item in subgroups if not permitted[item.selector]]:
        raise EffectRefusedError(
            f"no record is in the subgroups of {join_names([i.name for i in exclusive])}"
        )
    candidates = dict.fromkeys([*question.given, *(item.selector for item in covariate_subgroups)])
    covariates = [name for name in candidates if name not in constant_names and name not in ends]
    return Scope(consortium, question, cohorts, subgroups, permitted, covariates)


def list_responses(scope: Scope) -> list[Response]:
    """Return one model for each compared level of a categorical outcome, or each cut of an ordinal one."""
    question, outcome = scope.question, scope.get_variable(scope.question.outcome)
    name = isolate_name(outcome.name)
    follow_up = scope.consortium.dictionary.get_follow_up(outcome.name)
    if question.measure and (follow_up or not outcome.is_discrete):
        cause = "has follow-up time, so it gets a hazard or rate ratio" if follow_up else "is continuous"
        raise InputError(f"measure {question.measure} needs a discrete outcome, but {name} {cause}")
    if follow_up:
        return [_build_rate_response(scope, outcome, follow_up.time, follow_up.horizon)]
    if is_numeric(outcome) and not question.measure:
        line = terms.build_line(scope.cohorts, outcome)
        title = wording.describe_difference(outcome)
        return [Response("slope", title, Family(line, ()), terms.get_line_unit(line))]
    measure, counts = question.measure or "odds_ratio", pool_level_counts(scope.cohorts, outcome.name)
    if len(levels := scope.rank_levels(outcome.name)) < 2:
        raise EffectRefusedError(wording.describe_too_few_records([outcome.name]))
    responses = []
    for level in sorted(levels)[1:] if is_numeric(outcome) else levels[1:MAX_REPORTED_LEVEL_COUNT]:
        selected = range(level, len(counts)) if is_numeric(outcome) else range(level, level + 1)
        # The odds of a level against the reference are those of a multinomial model (Begg and Gray, 1984).
        is_paired = measure == "odds_ratio" and not is_numeric(outcome)
        family = Family(terms.build_indicator(outcome, selected), (), _LINKS[measure])
        compared = [levels[0], level] if is_paired else range(len(counts))
        if len(compared) < len(counts):
            family = replace(family, filters=(terms.build_indicator(outcome, compared),))
        title = wording.describe_level_outcome(measure, outcome, level, levels[0] if is_paired else None)
        share = float(counts[list(selected)].sum() / counts[list(compared)].sum())
        responses.append(Response(measure, title, family, share=share))
    return responses


def _build_rate_response(scope: Scope, outcome: Variable, time_name: str, horizon: float) -> Response:
    exposure, name = Spline(time_name, (0.0, horizon), (0.0, 1.0)), isolate_name(outcome.name)
    if outcome.is_discrete:
        counts = pool_level_counts(scope.cohorts, outcome.name)
        family = Family(Levels(outcome.name), (), "log", exposure=exposure)
        return Response("hazard_ratio", f"Hazard ratio of {name}", family, share=counts[1] / counts.sum())
    line = terms.build_line(scope.cohorts, outcome)
    assert isinstance(line, Spline)
    limits = 0.0, max(round(line.knots[1]), 2.0)
    family = Family(Spline(outcome.name, limits, limits), (), "log", exposure=exposure)
    return Response("rate_ratio", wording.describe_rate_ratio(outcome.name), family)


def build_exposure(scope: Scope) -> Exposure:
    variable = scope.get_variable(scope.question.exposure)
    if is_numeric(variable):
        line, deviation = (
            terms.build_line(scope.cohorts, variable),
            terms.estimate_deviation(scope.cohorts, variable),
        )
        step = 1.0 if variable.is_discrete else wording.choose_step(deviation)
        label = wording.describe_exposure(variable, None, step)
        return Exposure([line], [label], step / terms.get_line_unit(line), step / deviation)
    if len(levels := scope.rank_levels(variable.name)[:MAX_REPORTED_LEVEL_COUNT]) < 2:
        raise EffectRefusedError(wording.describe_too_few_records([variable.name]))
    counts = pool_level_counts(scope.cohorts, variable.name)[levels]
    return Exposure(
        [terms.build_indicator(variable, [level]) for level in levels[1:]],
        [wording.describe_exposure(variable, (level, levels[0])) for level in levels[1:]],
        share=float(counts[1] / counts.sum()) if len(levels) == 2 else 0.0,
    )


@dataclass(frozen=True)
class Model:
    """A family whose first terms are the exposure's features, then their products with `modifiers`."""

    estimand: Estimand
    family: Family
    main_term_count: int
    exposure: Exposure
    response_unit: float
    # The indicators of the levels of `by`, but the first.
    modifiers: list[Feature]
    # By variable: the level that a cohort must release, because the exposure's terms are relative to it.
    reference_levels: Mapping[str, int]

    def list_contrast_weights(self, centers: Sequence[float]) -> Iterator[tuple[tuple[int, float], ...]]:
        """`centers` are what a cohort subtracts from each of `modifiers`."""
        count, unit = len(self.exposure.features), self.exposure.step * self.response_unit
        for level, feature in product(range(1 + len(centers)), range(count)):
            yield (
                (1 + feature, unit),
                *(
                    (1 + feature + count * index, unit * ((index == level) - center))
                    for index, center in enumerate(centers, 1)
                ),
            )


def _restrict_levels(scope: Scope) -> tuple[Scope, list[str]]:
    """Limit the levels of the categorical regressors, and return the names of those that had too many."""
    permitted, names = dict(scope.permitted_levels), []
    for name in filter(scope.can_filter_levels, scope.regressor_names):
        limit = MAX_REPORTED_LEVEL_COUNT if name == scope.question.exposure else _MAX_COVARIATE_LEVEL_COUNT
        if scope.get_variable(name).type == "categorical" and len(levels := scope.rank_levels(name)) > limit:
            permitted[name] = set(levels[:limit])
            names.append(name)
    return dataclasses.replace(scope, permitted_levels=permitted), names


def list_level_filters(scope: Scope, response: Response, cohort: ReleasedCohort) -> list[Levels]:
    """Return a filter for each variable whose suppressed levels the cohort would count as other levels.

    No answer shows that a suppressed level is empty, and a few records of a strong confounder bias an effect.
    """
    names, feature = list(filter(scope.can_filter_levels, scope.regressor_names)), response.family.response
    # A difference in an ordinal outcome has `tail_biases` instead.
    if response.measure != "slope" and isinstance(feature, Levels) and cohort.miscodes_levels(feature):
        names = [*names, feature.variable]
    level_counts = {name: cohort.get_marginal(name).level_counts for name in names}
    return [
        terms.build_indicator(scope.get_variable(name), np.flatnonzero(counts).tolist())
        for name, counts in level_counts.items()
        if not counts.all()
    ]


def find_exposure_factor(cohort: ReleasedCohort, measure: Measure, exposure: Exposure) -> float:
    """Return `ModelCohort.exposure_factor`, or 1. A linear model's step is exact from any start."""
    line = exposure.features[0]
    if not (is_ratio(measure) and isinstance(line, Spline)):
        return 1.0
    deviation = exposure.step * terms.get_line_unit(line) / exposure.size
    factor = terms.find_line_factor(cohort, line.variable, deviation)
    return factor if factor == 1 or terms.build_own_line(cohort, line, factor) else 1.0


def list_own_lines(
    cohort: ReleasedCohort, measure: Measure, family: Family, exposure: Exposure
) -> tuple[Spline, ...]:
    """Return the cohort's own lines of a continuous exposure, and of the outcome of a difference."""
    features = (*exposure.features, *[family.response] * (measure == "slope"))
    factor = find_exposure_factor(cohort, measure, exposure)
    lines = (terms.build_own_line(cohort, item, factor) for item in features if isinstance(item, Spline))
    return tuple(filter(None, lines))


def build_model(scope: Scope, response: Response, covariates: Sequence[str]) -> Model:
    """Return the model with all of its terms, which can exceed the limit of a query.

    `covariates` are those of `scope`, with the strongest confounders first.
    """
    scope, restricted_names = _restrict_levels(scope)
    question, exposure = scope.question, build_exposure(scope)
    names, modifiers, suffixes = list(covariates), list[Feature](), [""]
    if question.by:
        by, levels = scope.get_variable(question.by), _list_modifier_levels(scope)
        names, modifiers = [by.name, *names], [terms.build_indicator(by, [level]) for level in levels[1:]]
        suffixes = [wording.describe_restrictions([Subgroup("", by.name, (by.levels[i],))]) for i in levels]
    features = {
        name: terms.list_covariate_features(scope.cohorts, scope.get_variable(name), scope.permitted_levels)
        for name in names
    }
    if question.by:
        features[question.by] = modifiers, []
    main_terms: list[Term] = [(feature,) for feature in exposure.features]
    main_terms += [(feature, modifier) for modifier in modifiers for feature in exposure.features]
    main_terms += [(feature,) for main, _ in features.values() for feature in main]
    if response.measure == "hazard_ratio" and (time := response.family.exposure):
        main_terms += list_time_terms(time.variable, build_constant_baseline(time.knots[-1]))
    nested_pairs = {
        frozenset((name, item.selector)) for name in names for item in scope.consortium.list_subgroups(name)
    }
    family = replace(
        response.family,
        terms=(*main_terms, *terms.list_further_terms(features, nested_pairs)),
        filters=merge_filters([*response.family.filters, *_list_filters(scope, restricted_names)]),
    )
    restriction, count = scope.describe_restrictions(), len(exposure.labels)
    contrasts = tuple(
        Contrast(
            f"{response.title} {label}{restriction}{suffix}",
            label + suffix,
            exposure.size,
            index % count if index >= count else None,
        )
        for index, (suffix, label) in enumerate(product(suffixes, exposure.labels))
    )
    lines = [item for item in (response.family.response, *exposure.features) if isinstance(item, Spline)]
    notes = [wording.describe_limits(scope.get_variable(item.variable), *item.knots) for item in lines]
    own_lines = (list_own_lines(cohort, response.measure, family, exposure) for cohort in scope.cohorts)
    notes += map(wording.describe_own_limits, sorted({line.variable for item in own_lines for line in item}))
    notes += [wording.describe_common_levels(name, len(scope.rank_levels(name))) for name in restricted_names]
    level_filters = (item for cohort in scope.cohorts for item in list_level_filters(scope, response, cohort))
    if filtered_names := sorted({item.variable for item in level_filters}):
        notes.append(wording.describe_excluded_levels(filtered_names))
    if merged_names := sorted({name for cohort in scope.cohorts for name in scope.list_merged_names(cohort)}):
        notes.append(wording.describe_merged_levels(merged_names, suggests_fit=False))
    estimand = Estimand(
        question,
        response.measure,
        contrasts,
        float(response.share),
        tuple(filter(None, notes)),
        0.0 if modifiers else exposure.share,
    )
    references = {question.by: _list_modifier_levels(scope)[0]} if question.by else {}
    if not is_numeric(scope.get_variable(question.exposure)):
        references[question.exposure] = scope.rank_levels(question.exposure)[0]
    return Model(estimand, family, len(main_terms), exposure, response.unit, modifiers, references)


def _list_modifier_levels(scope: Scope) -> list[int]:
    by = scope.get_variable(scope.question.by)
    if not by.is_discrete:
        raise InputError(f"by={by.name!r} is continuous; expected a binary, ordinal or categorical variable")
    if len(levels := sorted(scope.rank_levels(by.name))) < 2:
        raise EffectRefusedError(f"{isolate_name(by.name)} has one level in the records of the effect")
    return levels


def _list_filters(scope: Scope, restricted_names: Sequence[str]) -> Iterator[Levels]:
    """A site restricts the records to the outcome's subgroup by itself."""
    outcome_subgroups = scope.consortium.list_subgroups(scope.question.outcome)
    selectors = [subgroup.selector for subgroup in scope.subgroups if subgroup not in outcome_subgroups]
    for name in (*selectors, *restricted_names):
        yield terms.build_indicator(scope.get_variable(name), sorted(scope.permitted_levels[name]))


def merge_filters(filters: Sequence[Levels]) -> tuple[Levels, ...]:
    merged: dict[str, tuple[float, ...]] = {}
    for item in filters:
        merged[item.variable] = tuple(map(min, item.values, merged.get(item.variable, item.values)))
    return tuple(Levels(name, values) for name, values in sorted(merged.items()))
