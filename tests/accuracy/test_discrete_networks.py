"""In a study of discrete variables, contingency tables test the sets whose members interact."""

import numpy as np
import pytest

from fedcausal.protocol.graph_document import TestKey as Key
from fedcausal.protocol.settings import Thresholds
from testbed.accuracy_cases import CASES
from testbed.accuracy_harness import Case, find_errors, search_case

ROW_COUNTS = (100_000, 20_000, 50_000)


def create_three_cause_case(direct_effect):
    def generate_columns(rng, row_count, site_index):
        a, b, c = rng.random((3, row_count)) < 0.6 + 0.05 * site_index
        x = rng.random(row_count) < np.where(a & b & c, 0.8, 0.2)
        return {
            "a": a,
            "b": b,
            "c": c,
            "x": x,
            "y": rng.random(row_count) < np.where(a & b & c, 0.7, 0.1) + direct_effect * x,
        }

    return Case(generate_columns, "a>x b>x c>x a>y b>y c>y" + " x>y" * bool(direct_effect))


@pytest.mark.parametrize("direct_effect", [0.0, 0.1])
def test_table_decides_a_pair_whose_three_causes_interact(direct_effect):
    case = create_three_cause_case(direct_effect)
    result = search_case(case, ROW_COUNTS)
    key = result.inspector.resolve_key(Key("x", "y", ("a", "b", "c"), method="family"))
    [test] = result.inspector.decide_tests([key], Thresholds())

    assert test.summary.verdict == ("dependent" if direct_effect else "independent")
    assert find_errors(case, result.graph) == {}


def test_table_test_is_calibrated_under_independence():
    case, z_scores = create_three_cause_case(0.0), []
    for seed in range(1, 21):
        inspector = search_case(case, ROW_COUNTS, seed).inspector
        get_index, engine = inspector.roster.dictionary.get_index, inspector.load_engine().families
        table = next(
            item.table for item in engine.regressions if item.table and len(item.regression.variables) == 4
        )
        [(_, estimate)] = table.estimate_effects(
            get_index("x"), get_index("y"), frozenset(map(get_index, "abc"))
        )
        z_scores += (estimate.site_effects / estimate.site_errors).tolist()
    assert abs(np.mean(z_scores)) < 0.4 and 0.75 < np.std(z_scores) < 1.25


@pytest.mark.parametrize("seed", [2, 4])
def test_random_tables_give_no_false_claim(seed):
    case = CASES["random_tables_30_5"]
    assert find_errors(case, search_case(case, ROW_COUNTS, seed).graph).keys() <= {"unresolved"}
