from types import SimpleNamespace

import pytest

from fedcausal.discovery.skeleton.term_budget import compute_term_budget
from fedcausal.independence.family.parameters import TERM_BUDGETS


@pytest.mark.parametrize(("variable_count", "factor"), [(5, 1), (300, 1), (900, 3)])
def test_budget_grows_in_proportion_to_the_variables_beyond_300(variable_count, factor):
    summary = SimpleNamespace(bases=[None] * variable_count)

    budgets = [compute_term_budget(summary, is_repair) for is_repair in (False, True)]

    assert budgets == [factor * budget for budget in TERM_BUDGETS]
