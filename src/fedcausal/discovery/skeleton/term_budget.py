"""Bounds the size of a round. A site's time is proportional to the number of terms in all its families."""

from collections.abc import Mapping

from fedcausal.discovery.skeleton.families import list_responses
from fedcausal.independence.family import parameters
from fedcausal.independence.family.design import Regression
from fedcausal.independence.moment.summary import Summary
from fedcausal.protocol.family_queries import MAX_TERM_COUNT

# TERM_BUDGETS are for up to this many variables. A larger study gets as many terms for each variable.
_BASE_VARIABLE_COUNT = 300


def compute_term_budget(summary: Summary, is_repair: bool) -> int:
    variable_count = max(len(summary.bases), _BASE_VARIABLE_COUNT)
    return parameters.TERM_BUDGETS[is_repair] * variable_count // _BASE_VARIABLE_COUNT


def select_regressions(
    summary: Summary, values: Mapping[Regression, float], term_budget: int
) -> set[Regression]:
    """Return the regressions with the most value for each term, within about `term_budget` terms."""
    costs = {item: estimate_term_count(summary, item) for item in values}
    selected = set()
    for item in sorted(values, key=lambda item: -values[item] / costs[item]):
        if values[item] > 0 and costs[item] <= term_budget:
            selected.add(item)
            term_budget -= costs[item]
    return selected


def estimate_term_count(summary: Summary, regression: Regression) -> int:
    """Count the terms of the regression's families, as if they had every curve and product."""
    member_count = len(regression.members)
    count = 1 + min(member_count * (member_count - 1) // 2, parameters.PRODUCT_COUNT)
    count += len(regression.variables - regression.required) // 2 + len(regression.screened_products)
    for variable in regression.variables:
        basis, row_count = summary.bases[variable], len(summary.list_rows([variable]))
        if variable not in regression.members:
            count += max(row_count, basis.main_count)
        else:
            count += min(len(basis.features), MAX_TERM_COUNT if row_count > 1 else basis.tested_count + 1)
    return min(count, MAX_TERM_COUNT) * len(list_responses(summary, regression.child))
