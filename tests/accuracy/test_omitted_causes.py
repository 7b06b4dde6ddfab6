"""Causes that a pair's set lacks, because they are hidden or only a small site records them."""

import pytest

from testbed.accuracy_harness import Case, find_errors, search_case
from tests.support.open_bugs import check_promise, mark_open_bug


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


def count_separated_effects(seed):
    """The hidden cause joins all 276 pairs."""
    loadings = {f"v{index:02}": 0.6 + index / 30 for index in range(24)}

    def generate_effects(rng, row_count, site_index):
        hidden = rng.normal(size=row_count)
        return {name: loading * hidden + rng.normal(size=row_count) for name, loading in loadings.items()}

    case = Case(generate_effects, " ".join(f"hidden>{name}" for name in loadings))

    return len(search_case(case, (8000,) * 3, seed).graph.separated)


def test_many_effects_of_a_hidden_cause_separate_few_further_ones():
    """Release 0.11.0 separates 5 pairs on average."""
    assert sum(map(count_separated_effects, range(1, 7))) / 6 < 8


@mark_open_bug("other effects stand in for the hidden cause")
def test_many_effects_of_a_hidden_cause_do_not_separate_two_further_ones():
    check_promise(not (count := count_separated_effects(1)), f"{count} pairs are separated")
