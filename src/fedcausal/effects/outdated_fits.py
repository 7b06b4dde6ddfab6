"""Finds the fits of earlier releases that counted suppressed levels as others, or ignored tied times."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.fit_records import FitPlan, ModelCohort
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.family_queries import Levels

_FIRST_FILTERING_CODE_VERSION, _FIRST_TYING_CODE_VERSION = 4, 5


def ignores_tied_times(plan: FitPlan) -> bool:
    """Return whether `plan` estimates a baseline hazard as if no times were tied. No answer shows any."""
    return plan.code_version < _FIRST_TYING_CODE_VERSION and bool(plan.family.time_term_indices)


def list_merged_regressors(plan: FitPlan, dictionary: Dictionary, consortium: Consortium | None) -> list[str]:
    """Return the discrete regressors with a level that a cohort neither filtered nor released.

    Without `consortium`, as for the graph of an earlier release, only the plan can show a released level.
    """
    if plan.code_version >= _FIRST_FILTERING_CODE_VERSION:
        return []

    def has_merged_level(variable: Variable, cohort: ModelCohort) -> bool:
        is_used = _find_used_levels(plan, dictionary, variable)
        if consortium is None:
            # The reference level has no indicator.
            return bool((is_used & ~_find_estimated_levels(plan, cohort, variable)).sum() > 1)
        key = cohort.site, cohort.cohort_id
        released = next(item for item in consortium.cohorts if (item.site, item.cohort.cohort_id) == key)
        return not released.get_marginal(variable.name).level_counts[is_used].all()

    question = plan.estimand.question
    names = {*question.names, *(item.variable for term in plan.family.terms for item in term)} - {
        question.outcome
    }
    variables = filter(None, map(dictionary.find_variable, sorted(names)))
    return [
        variable.name
        for variable in variables
        if variable.is_discrete and any(has_merged_level(variable, cohort) for cohort in plan.cohorts)
    ]


def _find_used_levels(plan: FitPlan, dictionary: Dictionary, variable: Variable) -> NDArray[np.bool_]:
    """Return whether each level passes the plan's filters, and lies in the outcome's subgroups."""
    is_used = np.ones(len(variable.levels), bool)
    for item in plan.family.filters:
        if item.variable == variable.name:
            is_used &= np.array(item.values) > 0
    subgroups, name = {item.name: item for item in dictionary.subgroups}, plan.estimand.question.outcome
    while subgroup := subgroups.get(name):
        if (name := subgroup.selector) == variable.name:
            is_used &= np.isin(variable.levels, subgroup.levels)
    return is_used


def _find_estimated_levels(plan: FitPlan, cohort: ModelCohort, variable: Variable) -> NDArray[np.bool_]:
    """Return whether each level has an indicator that varies in the cohort. A suppressed level has none."""
    is_estimated = np.zeros(len(variable.levels), bool)
    for (feature, *others), scale in zip(plan.family.terms, cohort.scales[1:], strict=False):
        is_own = feature.variable == variable.name and not others
        if is_own and scale and isinstance(feature, Levels) and np.count_nonzero(feature.values) == 1:
            is_estimated |= np.array(feature.values) != 0
    return is_estimated
