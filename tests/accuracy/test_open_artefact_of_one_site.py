"""A nonlinear artefact of one site that still gives an `adjacent` edge."""

import pytest

from testbed.accuracy_harness import Case, find_errors, search_case
from tests.support.open_bugs import check_promise, mark_open_bug


@pytest.mark.parametrize(
    "offset",
    [0, 1, pytest.param(4, marks=mark_open_bug("a large temporary offset at one site counts as replicated"))],
)
def test_temporary_offset_at_one_site_gives_no_edge(offset):
    def generate_columns(rng, row_count, site_index):
        days = rng.uniform(0, 3000, row_count)
        is_affected = (site_index == 0) & (abs(days - 1500) < 400)
        return {"day": days, "y": rng.normal(50, 1, row_count) + offset * is_affected}

    case = Case(generate_columns, "", dates=("day",))

    errors = find_errors(case, search_case(case, (80_000,) * 8).graph)

    check_promise("false" not in errors, str(errors))
