"""A product of two common causes, one of which has the weakest main effect of five."""

import pytest

from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case

SLOPES = {"age": 0.4, "first": 0.3, "second": 0.3, "third": 0.3, "weak": 0.15}


@pytest.mark.parametrize("effect_count", [2, 3])
def test_product_of_the_weakest_common_cause_gives_no_false_claim(effect_count):
    def generate_columns(rng, row_count, site_index):
        columns = {name: rng.normal(size=row_count) for name in SLOPES}
        means = sum(slope * columns[name] for name, slope in SLOPES.items())
        means += 0.3 * columns["age"] * columns["weak"]
        for index in range(effect_count):
            columns[f"cause_{index}"] = rng.normal(size=row_count)
            columns[f"effect_{index}"] = add_noise(rng, means + 0.5 * columns[f"cause_{index}"])
        return columns

    edges = (f"{x}>effect_{index}" for index in range(effect_count) for x in (*SLOPES, f"cause_{index}"))
    case = Case(generate_columns, " ".join(edges))

    assert find_errors(case, search_case(case, (100_000,) * 3).graph).keys() <= {"unresolved"}
