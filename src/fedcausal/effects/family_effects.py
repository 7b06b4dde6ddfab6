"""Adjusted effects from the regressions that the sites answered for the graph's search.

A family of the outcome serves a question if it has all of the question's variables. Its other terms are
removed from the score equations, which is exact for a linear model and one Newton step for any other.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedcausal.effects import equations, wording
from fedcausal.effects.cohorts import Consortium, ReleasedCohort, describe_cohort, predict_scales
from fedcausal.effects.equations import MAX_REMAINING_STEP, CohortSums, Solution
from fedcausal.effects.fit_records import Contrast, Estimand
from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.models import Exposure, Response, Scope, build_exposure, is_numeric, list_responses
from fedcausal.effects.newton_step import ScoreEquations
from fedcausal.effects.reporting import CohortEstimate, build_effects
from fedcausal.effects.results import Effect, is_ratio
from fedcausal.effects.terms import get_line_unit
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
from fedcausal.queries.family.answer import FamilySums, decode_family_answer
from fedcausal.queries.family.models import build_models

# A family takes an optional variable as 0 where it is missing, which leaves confounding beyond this share.
_MAX_MISSING_SHARE = 0.02
# The most of a numeric variable's variance that the family's features may miss.
_MAX_MISFIT = 0.1
# Allowances for bias, as shares of the estimate: for each unit of that share, and for a continuous variable.
_MISFIT_BIAS_RATIO, _CONTINUOUS_BIAS_SHARE = 2.5, 0.01
# The error of one Newton step, as a share of the squared change of a cohort's predictor.
_OWN_CURVATURE_SHARE = 0.5
# Allowances for the sites' record weights: see `_bound_weighting_bias`.
_INDIRECT_BIAS_SHARE, _CURVED_BIAS_SHARE = 0.15, 0.25
_PROBABILITIES = (np.arange(200) + 0.5) / 200
_RIDGE = 1e-4
_CACHED_FAMILY_COUNT = 16


class _Location(NamedTuple):
    query_id: str
    index_in_query: int
    family: Family


class _Projection(NamedTuple):
    """The question's model at one cohort, in terms of a family's coefficients."""

    # One column for each of the model's coefficients: the intercept, the exposure's, then the covariates'.
    columns: Array
    # For each contrast: the effect that a coefficient of 1 stands for. It is 0 if there is no estimate.
    units: Array
    misfit: float


class FamilyEstimator:
    def __init__(self, consortium: Consortium, plans: PlanSource) -> None:
        self._consortium, self._plans = consortium, plans
        self._decoded: dict[tuple[ReleasedCohort, str], list[FamilySums | None]] = {}
        self._read_family = lru_cache(_CACHED_FAMILY_COUNT)(self._load_family)

    def load_answers(self) -> None:
        for query_id in {item.query_id for locations in self._locations.values() for item in locations}:
            for cohort in self._consortium.cohorts:
                if query_id in cohort.cohort.query_ids:
                    self._read_answer(cohort, query_id)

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

    def estimate_effects(self, scope: Scope) -> list[Effect]:
        """Return an empty list if no stored family answers the question."""
        question, outcome_subgroups = scope.question, self._consortium.list_subgroups(scope.question.outcome)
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
        # By cohort: its most precise estimate, and the variables that restrict its records further.
        best: dict[tuple[str, str], tuple[float, CohortEstimate, list[str]]] = {}
        for location in locations:
            estimates = self._estimate_from_family(scope, estimand, exposure, location)
            names = _list_restricting_names(scope, location.family)
            for item in estimates:
                errors = item.predicted_covariances.diagonal() + len(estimates) * item.biases**2 / 4
                key, error = (item.cohort.site, item.cohort.cohort_id), float(errors[item.is_usable].min())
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

    def _read_answer(self, cohort: ReleasedCohort, query_id: str) -> list[FamilySums | None]:
        if (cohort, query_id) not in self._decoded:
            [answer] = self._consortium.read_answers([cohort], self._queries[query_id])
            self._decoded[cohort, query_id] = decode_family_answer(self._queries[query_id], answer)
        return self._decoded[cohort, query_id]

    def _read_sums(self, cohort: ReleasedCohort, location: _Location) -> FamilySums | None:
        return self._read_answer(cohort, location.query_id)[location.index_in_query]

    def _load_family(self, location: _Location) -> tuple[dict[ReleasedCohort, CohortSums], Array]:
        """Return the cohorts that released the family, and `Solution.mean_products`."""
        family, items = location.family, {}
        query, start = build_family_query([family]), np.zeros(family.size) + (family.coefficients or 0.0)
        for cohort in self._consortium.cohorts:
            if location.query_id in cohort.cohort.query_ids and (sums := self._read_sums(cohort, location)):
                for model in build_models(query, cohort.tables):
                    items[cohort] = CohortSums(
                        describe_cohort(cohort, cohort.tables, model, predict_scales(cohort, model), ()),
                        sums,
                        start,
                    )
        if not items:
            return {}, np.empty(0)
        systems = [equations.build_equations(item, 1.0) for item in items.values()]
        return items, equations.solve_equations(systems).mean_products

    def _estimate_from_family(
        self, scope: Scope, estimand: Estimand, exposure: Exposure, location: _Location
    ) -> list[CohortEstimate]:
        all_items, mean_products = self._read_family(location)
        pairs = [
            (_allow_for_suppressed_levels(item, cohort, estimand, exposure), projection)
            for cohort, item in all_items.items()
            if cohort in scope.cohorts
            and (projection := _project_model(scope, exposure, location.family, cohort))
        ]
        misfit = float(np.median([projection.misfit for _, projection in pairs])) if pairs else math.inf
        if misfit > _MAX_MISFIT:
            return []
        pairs = [pair for pair in pairs if pair[1].misfit <= _MAX_MISFIT]
        dispersions = equations.estimate_dispersions(estimand, [item for item, _ in pairs])
        items, systems, removed_squares = [], [], []
        for (item, projection), dispersion in zip(pairs, dispersions, strict=True):
            system, removed_square = _reduce_equations(
                equations.build_equations(item, dispersion), projection.columns, mean_products
            )
            if not is_ratio(estimand.measure):
                system = system._replace(dispersion=dispersion + removed_square)
            contrasts = tuple(
                ((index, unit),) if unit else () for index, unit in enumerate(projection.units.tolist(), 1)
            )
            items.append(item._replace(cohort=replace(item.cohort, contrasts=contrasts)))
            systems.append(system)
            removed_squares.append(removed_square)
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
        terms += _list_covariate_terms(scope, location.family).values()
        estimates = equations.list_estimates(estimand, terms, items, solution, removed_square)
        if is_ratio(estimand.measure):
            estimates = _allow_for_own_steps(estimates, solution, exposure.size)
        for index, ((_, projection), estimate) in enumerate(zip(pairs, estimates, strict=True)):
            biases = _bound_weighting_bias(scope, location.family, projection, systems[index], mean_products)
            biases += _MISFIT_BIAS_RATIO * max(misfit, projection.misfit) * np.abs(estimate.values)
            estimates[index] = estimate._replace(biases=estimate.biases + biases)
        estimates = [item for item in estimates if item.is_usable.any()]
        if not estimates:
            return []
        weights = np.array(
            [item.is_usable / item.predicted_covariances.diagonal().clip(1e-300) for item in estimates]
        )
        means = (weights * [item.values for item in estimates]).sum(axis=0) / weights.sum(axis=0).clip(1e-300)
        return [item._replace(biases=item.biases + bias_share * np.abs(means)) for item in estimates]


def _allow_for_suppressed_levels(
    item: CohortSums, cohort: ReleasedCohort, estimand: Estimand, exposure: Exposure
) -> CohortSums:
    if estimand.measure != "slope":
        return item
    distance = cohort.bound_suppressed_distance(estimand.question.outcome) / item.cohort.scales[0] ** 2
    biases = (
        distance * exposure.step * table.magnitude / table.deviation**2 if table else 0.0
        for table in map(cohort.tables.get_table, exposure.features)
    )
    return item._replace(cohort=replace(item.cohort, tail_biases=tuple(biases)))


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


def _bound_weighting_bias(
    scope: Scope, family: Family, projection: _Projection, reduced: ScoreEquations, mean_products: Array
) -> Array:
    """Return each contrast's allowance for the weights that a site gives to records with extreme regressors.

    They leave the family's own coefficients unbiased, but not what the removed terms add to the exposure's:
    the path through other regressors, and the trend of the exposure's curve.
    """
    indices, curve = list(_list_main_terms(family, scope.question.exposure)), np.zeros(family.size)
    curve[indices] = (np.zeros(family.size) + (family.coefficients or 0.0))[indices]
    columns = projection.columns[:, 1 : 1 + len(projection.units)]
    gram = columns.T @ mean_products @ columns
    direct = np.linalg.lstsq(gram, columns.T @ mean_products @ curve)[0]
    remainder = curve - columns @ direct
    curvatures = np.sqrt(max(remainder @ mean_products @ remainder, 0.0) / gram.diagonal().clip(1e-12))
    indirect = np.abs(reduced.start[1 : 1 + len(direct)] - direct)
    return np.asarray(
        np.abs(projection.units) * (_INDIRECT_BIAS_SHARE * indirect + _CURVED_BIAS_SHARE * curvatures)
    )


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
        count = len(_list_main_terms(family, name))
        is_categorical = scope.get_variable(name).type == "categorical"
        if not count or (is_categorical and count < len(scope.rank_levels(name)) - 1):
            return False
    return all(
        any(isinstance(item, Spline) and item.period for item in _list_main_terms(family, name).values())
        for name in scope.covariates
        if name in scope.consortium.dictionary.dates
    )


def _list_main_terms(family: Family, name: str) -> dict[int, Feature]:
    return {
        index: term[0]
        for index, term in enumerate(family.terms, 1)
        if len(term) == 1 and term[0].variable == name and not isinstance(term[0], Missing)
    }


def _list_covariate_terms(scope: Scope, family: Family) -> dict[int, Term]:
    return {
        index: term
        for index, term in enumerate(family.terms, 1)
        if all(item.variable in scope.covariates and not isinstance(item, Missing) for item in term)
    }


def _list_restricting_names(scope: Scope, family: Family) -> list[str]:
    """Return the family's other required variables that many records lack."""
    names = {feature.variable for term in family.terms for feature in term}
    return [
        name
        for name in names - {*family.optional, scope.question.exposure, *scope.covariates}
        if any(
            item.has_variables([name]) and item.tables.get_missing_share(name) > _MAX_MISSING_SHARE
            for item in scope.cohorts
        )
    ]


def _project_model(
    scope: Scope, exposure: Exposure, family: Family, cohort: ReleasedCohort
) -> _Projection | None:
    exposure_name, covariates = scope.question.exposure, set(scope.covariates)
    for name in {exposure_name, *covariates}.intersection(family.optional):
        if cohort.tables.get_missing_share(name) > _MAX_MISSING_SHARE:
            return None
    for name in (exposure_name, *covariates):
        if len(scope.get_variable(name).levels) > 2 and cohort.has_merged_levels(name):
            return None
    if cohort.has_unresolved_tail(exposure_name) or (
        family.link == "identity" and cohort.has_unresolved_tail(family.response.variable)
    ):
        return None
    main_terms = _list_main_terms(family, exposure_name)
    loadings, misfits = _fit_functions(scope, cohort, list(main_terms.values()), exposure.features)
    kept_indices = list(_list_covariate_terms(scope, family))
    exposure_columns = np.zeros((family.size, len(exposure.features)))
    exposure_columns[list(main_terms)] = loadings
    identity = np.eye(family.size)
    columns = np.hstack([identity[:, :1], exposure_columns, identity[:, kept_indices]])
    if is_numeric(scope.get_variable(exposure_name)):
        units, misfit = np.array([exposure.step * get_line_unit(exposure.features[0])]), float(misfits[0])
    else:
        units, misfit = 1.0 * (misfits < 1e-3), 0.0
    if family.link == "identity":
        slopes, outcome_misfits = _fit_functions(scope, cohort, [family.response], [family.response])
        units, misfit = units * slopes[0, 0], misfit + float(outcome_misfits[0])
    return _Projection(columns, units, misfit) if units.any() else None


def _fit_functions(
    scope: Scope, cohort: ReleasedCohort, features: Sequence[Feature], targets: Sequence[Feature]
) -> tuple[Array, Array]:
    """Regress functions of one variable on its `features`, under the cohort's marginal.

    The function is the value itself for a numeric variable, and otherwise each of `targets`. Return the
    loadings, by feature and function, and the share of each function's variance that they miss.
    """
    marginal = scope.consortium.get_distribution(cohort, features[0].variable)
    if grid := cohort.tables.get_grid(marginal.variable.name):
        values = marginal.get_quantiles(_PROBABILITIES)[:, None]
        codes, weights = grid.encode_values(values[:, 0]), np.ones(len(values))
    else:
        codes, weights = np.arange(len(marginal.level_counts)), marginal.level_counts.astype(np.float64)
        indicators = [target.values for target in targets if isinstance(target, Levels)]
        values = np.array([codes] if is_numeric(marginal.variable) else indicators, np.float64).T
    tables = map(cohort.tables.get_table, features)
    basis = np.transpose([table.unit * table.integers[codes] if table else 0.0 * codes for table in tables])
    basis, values = (
        (item - np.average(item, axis=0, weights=weights)) * np.sqrt(weights)[:, None]
        for item in (basis, values)
    )
    gram = basis.T @ basis
    ridges = (_RIDGE if grid else 1e-10) * gram.diagonal() + 1e-12
    loadings = np.linalg.solve(gram + np.diag(ridges), basis.T @ values)
    totals, residuals = (np.square(item).sum(axis=0) for item in (values, values - basis @ loadings))
    misfits = np.where(totals > 0, residuals / totals.clip(1e-300), 1.0)
    return loadings * (totals > 0), np.where(misfits > 1e-5, misfits, 0.0) + 1e-9 * bool(grid)


def _reduce_equations(
    full: ScoreEquations, columns: Array, mean_products: Array
) -> tuple[ScoreEquations, float]:
    """Return the equations of the coefficients in `columns`, and the mean square of the removed predictor."""
    is_released = np.isfinite(full.score_variances)
    columns = columns * is_released[:, None]
    gram = columns.T @ mean_products @ columns
    start = np.linalg.solve(
        gram + np.diag(1e-9 * gram.diagonal() + (gram.diagonal() == 0)),
        columns.T @ mean_products @ full.start,
    )
    removed, squares = (full.start - columns @ start) * is_released, columns**2
    is_pair_released = np.isfinite(full.information_variances)
    information_variances = np.where(is_pair_released, full.information_variances, 0.0)
    score_variances = squares.T @ (
        np.where(is_released, full.score_variances, 0.0) + information_variances @ removed**2
    )
    is_used = np.asarray(squares.any(axis=0))
    is_known = (squares.T @ ~is_pair_released @ squares == 0) & np.outer(is_used, is_used)
    predicted = columns.T @ (full.correlations * np.outer(full.scales, full.scales)) @ columns
    scales = np.sqrt(predicted.diagonal().clip(0))
    reduced = ScoreEquations(
        start,
        columns.T @ (full.scores + full.information @ removed),
        np.where(is_used, score_variances, np.inf),
        columns.T @ full.information @ columns,
        np.where(is_known, squares.T @ information_variances @ squares, np.inf),
        scales,
        predicted / np.outer(scales, scales).clip(1e-300),
        full.dispersion,
    )
    return reduced, max(float(removed @ mean_products @ removed), 0.0)
