from types import SimpleNamespace

import numpy as np
import pytest

from fedcausal.discovery.skeleton.families import build_family
from fedcausal.discovery.skeleton.plan import plan_regressions
from fedcausal.discovery.skeleton.term_budget import compute_term_budget
from fedcausal.independence.family.parameters import TERM_BUDGETS
from fedcausal.independence.family.terms import FeatureId
from fedcausal.independence.family.verdicts import Test, TestKey
from fedcausal.protocol.family_queries import build_family_query, validate_family_query
from fedcausal.protocol.tester import Verdict
from testbed.moment_studies import Study


@pytest.mark.parametrize(("variable_count", "factor"), [(5, 1), (300, 1), (900, 3)])
def test_budget_grows_in_proportion_to_the_variables_beyond_300(variable_count, factor):
    summary = SimpleNamespace(bases=[None] * variable_count)

    budgets = [compute_term_budget(summary, is_repair) for is_repair in (False, True)]

    assert budgets == [factor * budget for budget in TERM_BUDGETS]


@pytest.mark.parametrize(("member_count", "tested_count"), [(20, 45), (45, 0)])
def test_every_variable_of_a_regression_has_a_term(member_count, tested_count):
    """45 incomplete variables and their masks would need 90 terms, and a family has 64."""
    rng = np.random.default_rng(1)
    columns = {f"v{index:02}": rng.normal(size=5000) for index in range(46)}
    for values in list(columns.values())[:45]:
        values[rng.random(5000) < 0.05] = np.nan
    study, child, members = Study([columns], noise_seed=None), 45, frozenset(range(member_count))
    summary = study.engine.summary
    tests = {x: Test(TestKey(x, child, members - {x}), Verdict.DEPENDENT, 0.5, 0.01) for x in range(45)}

    regressions = plan_regressions(summary, child, members, tests)

    assert sum(len(item.tested) for item in regressions) == tested_count
    for item in regressions:
        family = build_family(summary, item, FeatureId(child, 0), [], set(), 1.0)
        assert {(FeatureId(variable, 0),) for variable in item.variables} <= set(family.terms)
        validate_family_query(study.dictionary, build_family_query([family.query], "families", None))
