"""Expresses a question's model in the terms of a stored family, for all cohorts at once."""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.cohorts import Consortium, ReleasedCohort
from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.models import Exposure, Scope
from fedcausal.effects.newton_step import ScoreEquations
from fedcausal.effects.results import is_numeric
from fedcausal.effects.terms import get_line_unit
from fedcausal.protocol.family_queries import Family, Feature, Levels, Missing, Term

# A family takes an optional variable as 0 where it is missing, which leaves confounding beyond this share.
MAX_MISSING_SHARE = 0.02
_RIDGE = 1e-4


class Projection(NamedTuple):
    """The question's model in terms of a family's coefficients. The first axis is the cohort."""

    # One column for each of the model's coefficients: the intercept, the exposure's, then the covariates'.
    columns: Array
    # For each contrast: the effect that a coefficient of 1 stands for. It is 0 if there is no estimate.
    units: Array
    misfits: Array


class FunctionFits(NamedTuple):
    """The first axis of the arrays is the cohort."""

    rows: dict[ReleasedCohort, int]
    # By cohort, feature and function.
    loadings: Array
    # The share of each function's variance that the features miss.
    misfits: Array


class FullEquations(NamedTuple):
    """What all reductions of a family's stacked `ScoreEquations` share."""

    start: Array
    scores: Array
    information: Array
    is_released: NDArray[np.bool_]
    # Both are 0 where an entry is not released.
    score_variances: Array
    information_variances: Array
    # 1 where an entry of the information is not released.
    unknown_entries: Array
    predicted_information: Array


def list_main_terms(family: Family, name: str) -> dict[int, Feature]:
    return {
        index: term[0]
        for index, term in enumerate(family.terms, 1)
        if len(term) == 1 and term[0].variable == name and not isinstance(term[0], Missing)
    }


def list_covariate_terms(scope: Scope, family: Family) -> dict[int, Term]:
    return {
        index: term
        for index, term in enumerate(family.terms, 1)
        if all(item.variable in scope.covariates and not isinstance(item, Missing) for item in term)
    }


def list_projectable_rows(scope: Scope, family: Family, cohorts: Sequence[ReleasedCohort]) -> list[int]:
    """Return the indices of the `cohorts` in the scope whose features represent the question's variables."""
    names, selected_cohorts = (scope.question.exposure, *scope.covariates), set(scope.cohorts)
    optional_names = [name for name in names if name in family.optional]
    level_names = [name for name in names if len(scope.get_variable(name).levels) > 2]
    tail_names = [names[0], *([family.response.variable] if family.link == "identity" else [])]
    return [
        row
        for row, cohort in enumerate(cohorts)
        if cohort in selected_cohorts
        and not any(cohort.tables.get_missing_share(name) > MAX_MISSING_SHARE for name in optional_names)
        and not any(map(cohort.has_merged_levels, level_names))
        and not any(map(cohort.has_unresolved_tail, tail_names))
    ]


def project_model(
    scope: Scope,
    exposure: Exposure,
    family: Family,
    cohorts: Sequence[ReleasedCohort],
    get_fits: Callable[[tuple[Feature, ...], tuple[Feature, ...]], FunctionFits],
) -> Projection:
    """`get_fits` is `fit_functions` of the scope's consortium."""

    def select_fits(
        features: Iterable[Feature], targets: Iterable[Feature], name: str
    ) -> tuple[Array, Array]:
        fits = get_fits(tuple(features), () if is_numeric(scope.get_variable(name)) else tuple(targets))
        rows = [fits.rows[cohort] for cohort in cohorts]
        return fits.loadings[rows], fits.misfits[rows]

    main_terms = list_main_terms(family, scope.question.exposure)
    loadings, misfits = select_fits(main_terms.values(), exposure.features, scope.question.exposure)
    kept_indices, exposure_count = list(list_covariate_terms(scope, family)), len(exposure.features)
    columns = np.zeros((len(cohorts), family.size, 1 + exposure_count + len(kept_indices)))
    columns[:, 0, 0] = 1
    columns[:, list(main_terms), 1 : 1 + exposure_count] = loadings
    columns[:, kept_indices, 1 + exposure_count + np.arange(len(kept_indices))] = 1
    if is_numeric(scope.get_variable(scope.question.exposure)):
        units = np.full((len(cohorts), 1), exposure.step * get_line_unit(exposure.features[0]))
        misfits = misfits[:, 0]
    else:
        units, misfits = 1.0 * (misfits < 1e-3), np.zeros(len(cohorts))
    if family.link == "identity":
        slopes, outcome_misfits = select_fits([family.response], [family.response], family.response.variable)
        units, misfits = units * slopes[:, 0], misfits + outcome_misfits[:, 0]
    return Projection(columns, units, misfits)


def fit_functions(
    consortium: Consortium, features: Sequence[Feature], targets: Sequence[Feature]
) -> FunctionFits:
    """Regress functions of one variable on its `features`, under each cohort's marginal.

    The function is the value itself for a numeric variable, and otherwise each of `targets`.
    """
    variable = consortium.dictionary.get_variable(features[0].variable)
    cohorts = [cohort for cohort in consortium.cohorts if variable.name in cohort.tables.marginals]
    points = [consortium.get_points(cohort, variable.name) for cohort in cohorts]
    codes, weights, values = map(np.array, zip(*points, strict=True))
    values = values[:, :, None]
    if not is_numeric(variable):
        indicators = np.array([target.values for target in targets if isinstance(target, Levels)], np.float64)
        values = indicators.T[None]
    basis = np.zeros((*codes.shape, len(features)))
    for row, cohort in enumerate(cohorts):
        for column, table in enumerate(map(cohort.tables.get_table, features)):
            if table:
                basis[row, :, column] = table.unit * table.integers[codes[row]]
    shares, roots = (weights / weights.sum(axis=1, keepdims=True))[:, None, :], np.sqrt(weights)[:, :, None]
    # Subtracting one point first keeps a constant function exactly 0.
    modes = np.arange(len(cohorts)), weights.argmax(axis=1)
    values = np.broadcast_to(values, (*codes.shape, values.shape[2]))
    basis, values = (item - item[modes][:, None] for item in (basis, values))
    basis, values = ((item - shares @ item) * roots for item in (basis, values))
    gram = basis.mT @ basis
    ridges = (1e-10 if variable.is_discrete else _RIDGE) * _get_diagonals(gram) + 1e-12
    loadings = np.linalg.solve(gram + ridges[:, None] * np.eye(len(features)), basis.mT @ values)
    totals, residuals = (np.square(item).sum(axis=1) for item in (values, values - basis @ loadings))
    misfits = np.where(totals > 0, residuals / totals.clip(1e-300), 1.0)
    misfits = np.where(misfits > 1e-5, misfits, 0.0) + 1e-9 * (not variable.is_discrete)
    rows = {cohort: row for row, cohort in enumerate(cohorts)}
    return FunctionFits(rows, loadings * (totals > 0)[:, None], misfits)


def prepare_equations(full: ScoreEquations) -> FullEquations:
    is_released, is_pair_released = np.isfinite(full.score_variances), np.isfinite(full.information_variances)
    return FullEquations(
        full.start,
        full.scores,
        full.information,
        is_released,
        np.where(is_released, full.score_variances, 0.0),
        np.where(is_pair_released, full.information_variances, 0.0),
        1.0 - is_pair_released,
        full.correlations * _multiply_outer(full.scales),
    )


def reduce_equations(
    full: FullEquations, columns: Array, mean_products: Array
) -> tuple[ScoreEquations, Array]:
    """Return the equations of the coefficients in `columns`, and the mean square of the removed predictor.

    The first axis of `full`, of `columns` and of the results is the cohort.
    """
    is_released, information_variances = full.is_released, full.information_variances
    columns = columns * is_released[:, :, None]
    weighted = columns.mT @ mean_products
    diagonals = _get_diagonals(gram := weighted @ columns)
    ridges = (1e-9 * diagonals + (diagonals == 0))[:, None] * np.eye(columns.shape[2])
    start = np.linalg.solve(gram + ridges, weighted @ full.start[:, :, None])[:, :, 0]
    removed, squares = (full.start - _apply_matrices(columns, start)) * is_released, columns**2
    score_variances = full.score_variances + _apply_matrices(information_variances, removed**2)
    is_used = np.asarray(squares.any(axis=1))
    is_known = (squares.mT @ full.unknown_entries @ squares == 0) & _multiply_outer(is_used)
    predicted = columns.mT @ full.predicted_information @ columns
    scales = np.sqrt(_get_diagonals(predicted).clip(0))
    reduced = ScoreEquations(
        start,
        _apply_matrices(columns.mT, full.scores + _apply_matrices(full.information, removed)),
        np.where(is_used, _apply_matrices(squares.mT, score_variances), np.inf),
        columns.mT @ full.information @ columns,
        np.where(is_known, squares.mT @ information_variances @ squares, np.inf),
        scales,
        predicted / _multiply_outer(scales).clip(1e-300),
    )
    return reduced, (removed @ mean_products * removed).sum(axis=1).clip(0)


def measure_removed_effects(
    scope: Scope, family: Family, projection: Projection, starts: Array, mean_products: Array
) -> tuple[Array, Array]:
    """Return what the removed terms add to each contrast: by other regressors, and by the exposure's curve.

    `starts` are those of `reduce_equations`.
    """
    indices, curve = list(list_main_terms(family, scope.question.exposure)), np.zeros(family.size)
    curve[indices] = (np.zeros(family.size) + (family.coefficients or 0.0))[indices]
    contrasts = slice(1, 1 + projection.units.shape[1])
    columns = projection.columns[:, :, contrasts]
    gram = columns.mT @ mean_products @ columns
    inverses = np.asarray(np.linalg.pinv(gram, np.finfo(float).eps * gram.shape[1], hermitian=True))
    direct = _apply_matrices(inverses, columns.mT @ (mean_products @ curve))
    remainder = curve - _apply_matrices(columns, direct)
    squares = (remainder @ mean_products * remainder).sum(axis=1, keepdims=True).clip(0)
    units = np.abs(projection.units)
    return units * np.abs(starts[:, contrasts] - direct), units * np.sqrt(
        squares / _get_diagonals(gram).clip(1e-12)
    )


def _get_diagonals(matrices: Array) -> Array:
    return matrices.diagonal(axis1=1, axis2=2)


def _apply_matrices(matrices: Array, vectors: Array) -> Array:
    return (matrices @ vectors[:, :, None])[:, :, 0]


def _multiply_outer(vectors: np.ndarray) -> np.ndarray:
    return np.asarray(vectors[:, :, None] * vectors[:, None, :])
