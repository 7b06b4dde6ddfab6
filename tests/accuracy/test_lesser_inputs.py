"""An outcome of both a derived variable and its main input, which the lesser inputs do not cause."""

import numpy as np
import pytest

from fedcausal.protocol.dictionary import Derivation
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case


def list_false_edges(egfr_slope, creatinine_slope, seed):
    """The slopes are per standard deviation."""

    def generate_columns(rng, row_count, site_index):
        ages, is_male = rng.normal(60, 14, row_count).clip(18, 100), rng.random(row_count) < 0.5
        creatinine = np.exp(0.2 * is_male + 0.005 * (ages - 60) + 0.28 * rng.normal(size=row_count))
        egfr = 175 * creatinine**-1.154 * ages**-0.203 * np.where(is_male, 1, 0.742)
        outcomes = add_noise(rng, egfr_slope * egfr / 23 + creatinine_slope * creatinine / 0.36)
        return {"age": ages, "sex": is_male, "creat": creatinine, "egfr": egfr, "y0": outcomes}

    case = Case(
        generate_columns,
        "sex>creat age>creat creat>egfr age>egfr sex>egfr egfr>y0 creat>y0",
        derivations=(Derivation("egfr", ("age", "creat", "sex")),),
    )
    return find_errors(case, search_case(case, (80_000,) * 4, seed).graph).get("false", [])


@pytest.mark.parametrize("seed", [1015, 1024, 1036])
def test_moment_test_of_an_input_does_not_overrule_the_sampled_graphs(seed):
    assert list_false_edges(0.058, -0.39, seed) == []


@pytest.mark.parametrize("slopes", [(0.14, 0.25), (0.295, 0.291), (0.073, 0.218)])
def test_effect_of_egfr_and_creatinine_is_not_adjacent_to_sex(slopes):
    assert list_false_edges(*slopes, 1) == []
