"""An amount that exists only in a subgroup, and whose detected slope has a discrete effect."""

import numpy as np

from fedcausal.protocol.dictionary import Subgroup
from testbed.accuracy_harness import Case, find_errors, search_case
from tests.support.open_bugs import check_promise, mark_open_bug


@mark_open_bug("the selector's margin is linear, but the subgroup's effect is near the end of its scale")
def test_selector_gets_no_edge_to_an_ordinal_effect_of_its_amount():
    def generate_columns(rng, row_count, site_index):
        is_treated, doses = rng.random(row_count) < 0.4, rng.normal(6.5, 1, row_count)
        scores = 0.23 * is_treated * doses + rng.normal(size=row_count)
        grades = np.digitize(scores, [-1, 0, 1])
        return {"treated": is_treated, "dose": np.where(is_treated, doses, np.nan), "grade": grades}

    case = Case(
        generate_columns,
        "treated>dose dose>grade",
        {"grade": ("ordinal", 4)},
        subgroups=(Subgroup("dose", "treated", ("1",)),),
    )

    errors = find_errors(case, search_case(case, (60_000,) * 3).graph)

    assert errors.keys() <= {"false"}
    check_promise(not errors, str(errors))
