"""A mediator that only a small site records has an imprecise test, which does not refute it."""

import pytest

from testbed.accuracy_harness import Case, find_errors, search_case


def generate_chain(rng, row_count, site_index):
    diagnosis = rng.normal(size=row_count)
    assay = 0.6 * diagnosis + 0.8 * rng.normal(size=row_count)
    columns = {"diagnosis": diagnosis, "outcome": 0.04 * assay + rng.normal(size=row_count)}
    return columns | {"assay": assay} if site_index == 0 else columns


@pytest.mark.parametrize("seed", range(1, 7))
def test_mediator_at_a_small_site_gives_no_false_claim(seed):
    case = Case(generate_chain, "diagnosis>assay assay>outcome")

    errors = find_errors(case, search_case(case, (6_000, 150_000, 150_000), seed).graph)

    assert errors.keys() <= {"unresolved"}
