"""Adjusted effects from the regressions that the sites answered for the graph's search.

A family of the outcome serves a question if it has all of the question's variables. Its other terms are
removed from the score equations, which is exact for a linear model and one Newton step for any other.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import cached_property, lru_cache, partial
from itertools import compress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedcausal.effects import equations, wording
from fedcausal.effects.cohorts import Consortium, ReleasedCohort, describe_cohort, predict_scales
from fedcausal.effects.equations import MAX_REMAINING_STEP, CohortSums, Solution
from fedcausal.effects.family_projection import (
    MAX_MISSING_SHARE,
    FullEquations,
    Projection,
    fit_functions,
    list_covariate_terms,
    list_main_terms,
    list_projectable_rows,
    measure_removed_effects,
    prepare_equations,
    project_model,
    reduce_equations,
)
from fedcausal.effects.fit_records import Contrast, Estimand
from fedcausal.effects.hidden_records import bound_merged_scores
from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.models import Exposure, Response, Scope, build_exposure, find_scope, list_responses
from fedcausal.effects.newton_step import ScoreEquations, compute_mean_products, stack_equations
from fedcausal.effects.reporting import CohortEstimate, build_effects
from fedcausal.effects.results import Effect, EffectQuestion, is_ratio
from fedcausal.protocol.family_queries import (
    Family,
    FamilyQuery,
    Feature,
    Levels,
    Missing,
    Spline,
    Term,
    build_family_query,
)
from fedcausal.protocol.plans import PlanSource
from fedcausal.queries.family.answer import FamilyAnswer
from fedcausal.queries.family.features import FeatureTable
from fedcausal.queries.family.models import build_models

# The most of a numeric variable's variance that the family's features may miss.
_MAX_MISFIT = 0.1
# Allowances for bias, as shares of the estimate: for each unit of that share, and for a continuous variable.
_MISFIT_BIAS_RATIO, _CONTINUOUS_BIAS_SHARE = 2.5, 0.01
# The error of one Newton step, as a share of the squared change of a cohort's predictor.
_OWN_CURVATURE_SHARE = 0.5
# Allowances for the sites' record weights.
_INDIRECT_BIAS_SHARE, _CURVED_BIAS_SHARE = 0.15, 0.25
# Of families times cohorts, at about 200 kB each.
_CACHED_SYSTEM_COUNT = 2000
_MIN_CACHED_FAMILY_COUNT, _CACHED_FIT_COUNT, _CACHED_QUESTION_COUNT = 4, 1024, 16


class _Location(NamedTuple):
    query_id: str
    index_in_query: int
    family: Family


class _ReleasedFamily(NamedTuple):
    """For each cohort that released the family."""

    cohorts: list[ReleasedCohort]
    items: list[CohortSums]
    # The first axis of each array is the cohort.
    equations: FullEquations
    # As in `Solution`.
    mean_products: Array


class FamilyEstimator:
    def __init__(self, consortium: Consortium, plans: PlanSource) -> None:
        self._consortium, self._plans = consortium, plans
        self._answers: dict[str, dict[ReleasedCohort, FamilyAnswer]] = {}
        # The variables whose features have their tables in every cohort.
        self._loaded_names: set[str] = set()
        family_count = _CACHED_SYSTEM_COUNT // max(
            sum(len(site.cohorts) for site in consortium.roster.sites), 1
        )
        self._read_family = lru_cache(max(family_count, _MIN_CACHED_FAMILY_COUNT))(self._load_family)
        # An explanation often asks one question for the edge, for its adjustment, and to suggest a set.
        self._get_effects = lru_cache(_CACHED_QUESTION_COUNT)(self._compute_effects)
        self._fit_functions = lru_cache(_CACHED_FIT_COUNT)(partial(fit_functions, consortium))

    def load_answers(self) -> None:
        for query_id in {item.query_id for locations in self._locations.values() for item in locations}:
            self._read_answers(query_id)

    def list_features(self, names: Iterable[str]) -> list[Feature]:
        return [feature for name in names for feature in self._features.get(name, ())]

    def build_tables(self, names: Iterable[str]) -> list[list[FeatureTable | None]]:
        """Return each cohort's tables of `list_features(names)`."""
        features = self.list_features(names)
        return [cohort.tables.load_tables(features) for cohort in self._consortium.cohorts]

    def add_tables(self, names: Sequence[str], tables: Sequence[Sequence[FeatureTable | None]]) -> None:
        """Keep the result of `build_tables` from another process."""
        features = self.list_features(names)
        for cohort, own_tables in zip(self._consortium.cohorts, tables, strict=True):
            cohort.tables.add_tables(zip(features, own_tables, strict=True))
        self._loaded_names.update(names)

    def list_regressor_sets(self, outcome: str) -> list[frozenset[str]]:
        """Return the variables with a coefficient in each family of `outcome`. Later rounds are first."""
        families = [location.family for location in reversed(self._locations.get(outcome, ()))]
        sets = (
            frozenset(
                feature.variable
                for term, coefficient in zip(family.terms, family.coefficients[1:], strict=False)
                for feature in term
                if coefficient and not isinstance(feature, Missing)
            )
            for family in families
        )
        return list(dict.fromkeys(sets))

    def estimate_effects(self, question: EffectQuestion) -> list[Effect]:
        """Return an empty list if no stored family answers the question."""
        return list(self._get_effects(question))

    def _compute_effects(self, question: EffectQuestion) -> list[Effect]:
        scope = find_scope(self._consortium, question)
        outcome_subgroups = self._consortium.list_subgroups(question.outcome)
        if question.by or any(subgroup not in outcome_subgroups for subgroup in scope.subgroups):
            return []
        response, *others = list_responses(scope)
        locations = [
            item
            for item in self._locations.get(question.outcome, ())
            if _has_model(scope, response, item.family)
        ]
        if others or not locations:
            return []
        measure, notes = response.measure, list[str]()
        if measure == "hazard_ratio":
            # The search's families have a constant baseline, and no answer shows whether the hazard is.
            measure, notes = "rate_ratio", [wording.CONSTANT_RATE_NOTE]
            response = response._replace(title=wording.describe_rate_ratio(question.outcome))
        exposure, restriction = build_exposure(scope), scope.describe_restrictions()
        contrasts = (
            Contrast(f"{response.title} {label}{restriction}", label, exposure.size)
            for label in exposure.labels
        )
        estimand = Estimand(question, response.measure, tuple(contrasts), response.share)
        merged_biases, merged_names = bound_merged_scores(scope, exposure)
        if merged_names:
            suggests_fit = all(map(scope.can_filter_levels, merged_names))
            notes.append(wording.describe_merged_levels(merged_names, suggests_fit))
        # By cohort: its most precise estimate, and the variables that restrict its records further.
        best: dict[tuple[str, str], tuple[float, CohortEstimate, list[str]]] = {}
        for location in locations:
            estimates = self._estimate_from_family(scope, estimand, exposure, location)
            names = _list_restricting_names(scope, location.family)
            for item in estimates:
                key = item.cohort.site, item.cohort.cohort_id
                item = item._replace(biases=item.biases + merged_biases[key] / item.cohort.scales[0] ** 2)
                errors = item.predicted_covariances.diagonal() + len(estimates) * item.biases**2 / 4
                error = float(errors[item.is_usable].min())
                if key not in best or error < best[key][0]:
                    best[key] = error, item, names
        if not best:
            return []
        if names := sorted({name for *_, own_names in best.values() for name in own_names}):
            notes.append(wording.describe_complete_cases(names))
        estimand = replace(estimand, measure=measure, notes=tuple(notes))
        absent_sites = list(self._consortium.iterate_absent_sites({site for site, _ in best}, question.names))
        return list(build_effects(estimand, [item for _, item, _ in best.values()], absent_sites, "family"))

    @cached_property
    def _queries(self) -> dict[str, FamilyQuery]:
        rounds = self._consortium.roster.plan_rounds if self._consortium.has_plan else {}
        used_ids = {query_id for item in self._consortium.cohorts for query_id in item.cohort.query_ids}
        queries = {
            key: self._plans.get_round_content(item).query for key, item in rounds.items() if key in used_ids
        }
        by_round = sorted(queries.items(), key=lambda item: getattr(item[1], "round", "") == "follow_up")
        return {key: query for key, query in by_round if isinstance(query, FamilyQuery)}

    @cached_property
    def _locations(self) -> dict[str, list[_Location]]:
        locations = defaultdict(list)
        for query_id, query in self._queries.items():
            for index, family in enumerate(query.families):
                locations[family.response.variable].append(_Location(query_id, index, family))
        return dict(locations)

    @cached_property
    def _features(self) -> dict[str, list[Feature]]:
        features = defaultdict(list)
        for feature in dict.fromkeys(item for query in self._queries.values() for item in query.features):
            features[feature.variable].append(feature)
        return dict(features)

    def _read_answers(self, query_id: str) -> dict[ReleasedCohort, FamilyAnswer]:
        if query_id not in self._answers:
            query = self._queries[query_id]
            cohorts = [item for item in self._consortium.cohorts if query_id in item.cohort.query_ids]
            answers = self._consortium.read_answers(cohorts, query)
            self._answers[query_id] = {
                cohort: FamilyAnswer(query, arrays) for cohort, arrays in zip(cohorts, answers, strict=True)
            }
        return self._answers[query_id]

    def _load_family(self, location: _Location) -> _ReleasedFamily | None:
        family, items = location.family, {}
        query, start = build_family_query([family]), np.zeros(family.size) + (family.coefficients or 0.0)
        if names := {feature.variable for feature in family.features} - self._loaded_names:
            self.build_tables(names)
            self._loaded_names |= names
        for cohort, answer in self._read_answers(location.query_id).items():
            if sums := answer.read_family(location.index_in_query):
                for model in build_models(query, cohort.tables):
                    items[cohort] = CohortSums(
                        describe_cohort(cohort, cohort.tables, model, predict_scales(cohort, model), ()),
                        sums,
                        start,
                    )
        if not items:
            return None
        systems = stack_equations([equations.build_equations(item, 1.0) for item in items.values()])
        return _ReleasedFamily(
            list(items), list(items.values()), prepare_equations(systems), compute_mean_products(systems)
        )

    def _estimate_from_family(
        self, scope: Scope, estimand: Estimand, exposure: Exposure, location: _Location
    ) -> list[CohortEstimate]:
        family, released = location.family, self._read_family(location)
        if not released or not (rows := list_projectable_rows(scope, family, released.cohorts)):
            return []
        projection = project_model(
            scope, exposure, family, [released.cohorts[row] for row in rows], self._fit_functions
        )
        is_used = np.asarray(projection.units.any(axis=1))
        misfit = float(np.median(projection.misfits[is_used])) if is_used.any() else math.inf
        if misfit > _MAX_MISFIT:
            return []
        is_used &= projection.misfits <= _MAX_MISFIT
        rows, projection = list(compress(rows, is_used)), Projection(*(item[is_used] for item in projection))
        items = [
            _describe_contrasts(released.items[row], released.cohorts[row], estimand, exposure, units)
            for row, units in zip(rows, projection.units.tolist(), strict=True)
        ]
        full = released.equations
        if len(rows) < len(released.cohorts):
            full = FullEquations._make(item[rows] for item in full)
        reduced, removed_squares = reduce_equations(full, projection.columns, released.mean_products)
        dispersions = equations.estimate_dispersions(estimand, items)
        dispersions = dispersions if is_ratio(estimand.measure) else dispersions + removed_squares
        systems = list(map(ScoreEquations, *reduced[:-1], dispersions))
        solution, removed_square = equations.solve_equations(systems), float(np.median(removed_squares))
        bias_share = _CONTINUOUS_BIAS_SHARE * (misfit > 0)
        if is_ratio(estimand.measure):
            if equations.measure_remaining_step(solution) ** 2 + removed_square > MAX_REMAINING_STEP**2:
                return []
            # An odds ratio shrinks when a cause of the outcome is left out, even if it confounds nothing.
            bias_share += removed_square * estimand.outcome_share * (1 - estimand.outcome_share)
        if equations.is_exposure_determined(solution):
            return []
        terms: list[Term] = [(feature,) for feature in exposure.features]
        terms += list_covariate_terms(scope, location.family).values()
        estimates = equations.list_estimates(estimand, terms, items, solution, removed_square)
        if is_ratio(estimand.measure):
            estimates = _allow_for_own_steps(estimates, solution, exposure.size)
        # The weights that a site gives to records with extreme regressors leave the family's own coefficients
        # unbiased, but not what the removed terms add to the exposure's.
        indirect, curved = measure_removed_effects(
            scope, family, projection, reduced.start, released.mean_products
        )
        biases = _INDIRECT_BIAS_SHARE * indirect + _CURVED_BIAS_SHARE * curved
        sizes = np.abs([item.values for item in estimates])
        biases += _MISFIT_BIAS_RATIO * np.maximum(misfit, projection.misfits)[:, None] * sizes
        estimates = [
            item._replace(biases=item.biases + row) for item, row in zip(estimates, biases, strict=True)
        ]
        estimates = [item for item in estimates if item.is_usable.any()]
        if not estimates:
            return []
        weights = np.array(
            [item.is_usable / item.predicted_covariances.diagonal().clip(1e-300) for item in estimates]
        )
        means = (weights * [item.values for item in estimates]).sum(axis=0) / weights.sum(axis=0).clip(1e-300)
        return [item._replace(biases=item.biases + bias_share * np.abs(means)) for item in estimates]


def _describe_contrasts(
    item: CohortSums, cohort: ReleasedCohort, estimand: Estimand, exposure: Exposure, units: Sequence[float]
) -> CohortSums:
    """Add each contrast's coefficient, and its allowance for the outcome's suppressed levels."""
    contrasts = tuple(((index, unit),) if unit else () for index, unit in enumerate(units, 1))
    biases: tuple[float, ...] = ()
    if estimand.measure == "slope" and (
        distance := cohort.bound_suppressed_distance(estimand.question.outcome)
    ):
        distance /= item.cohort.scales[0] ** 2
        biases = tuple(
            distance * exposure.step * table.magnitude / table.deviation**2 if table else 0.0
            for table in cohort.tables.load_tables(exposure.features)
        )
    return item._replace(cohort=replace(item.cohort, contrasts=contrasts, tail_biases=biases))


def _allow_for_own_steps(
    estimates: Sequence[CohortEstimate], solution: Solution, size: float
) -> list[CohortEstimate]:
    """All cohorts start from the plan's coefficients, so one that differs has a larger Newton error."""
    steps, products = solution.steps, solution.mean_products
    squares = np.einsum("ci,ij,cj->c", steps.steps, products, steps.steps)
    squares -= np.einsum("ij,cij->c", products, steps.covariances)
    return [
        item._replace(biases=np.maximum(item.biases, _OWN_CURVATURE_SHARE * size * square))
        for item, square in zip(estimates, squares, strict=True)
    ]


def _has_model(scope: Scope, response: Response, family: Family) -> bool:
    """Return whether the family has the question's link, and main effects of all of its variables."""
    expected = response.family
    if family.link != expected.link or (
        response.measure != "slope"
        and isinstance(expected.response, Levels)
        and family.response != expected.response
    ):
        return False
    for name in (scope.question.exposure, *scope.covariates):
        count = len(list_main_terms(family, name))
        is_categorical = scope.get_variable(name).type == "categorical"
        if not count or (is_categorical and count < len(scope.rank_levels(name)) - 1):
            return False
    return all(
        any(isinstance(item, Spline) and item.period for item in list_main_terms(family, name).values())
        for name in scope.covariates
        if name in scope.consortium.dictionary.dates
    )


def _list_restricting_names(scope: Scope, family: Family) -> list[str]:
    """Return the family's other required variables that many records lack."""
    names = {feature.variable for term in family.terms for feature in term}
    return [
        name
        for name in names - {*family.optional, scope.question.exposure, *scope.covariates}
        if any(
            item.has_variables([name]) and item.tables.get_missing_share(name) > MAX_MISSING_SHARE
            for item in scope.cohorts
        )
    ]
