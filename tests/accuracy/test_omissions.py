"""Common causes that a moment test adjusts for only in part."""

import numpy as np
import pytest

from tests.accuracy.cases import CASES, add_noise, draw_binary, hide_values
from tests.accuracy.harness import Case, find_errors, search_case

ROW_COUNTS = (100_000, 20_000, 50_000)
EFFECTS = [f"y{index:02}" for index in range(12)]


@pytest.mark.parametrize(
    ("draw_effect", "compute_missing_log_odds"),
    [
        (lambda rng, z: draw_binary(rng, 1.5 * z - 1), lambda z: -2 * z),
        (lambda rng, z: add_noise(rng, 0.4 * z), lambda z: 1.5 - 2 * np.abs(z)),
    ],
    ids=["low_values", "central_values"],
)
def test_effects_of_a_selectively_recorded_cause_are_not_adjacent(draw_effect, compute_missing_log_odds):
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        effects = {name: draw_effect(rng, z) for name in EFFECTS}
        return effects | {"z": hide_values(z, draw_binary(rng, compute_missing_log_odds(z)))}

    case = Case(generate_columns, " ".join(f"z>{name}" for name in EFFECTS))
    assert "false" not in find_errors(case, search_case(case, ROW_COUNTS).graph)


def test_cause_that_is_missing_at_random_leaves_no_share_of_its_paths():
    result = search_case(CASES["missing_at_random_30"], ROW_COUNTS)
    assert not result.inspector.load_engine().omissions.path_shares.any()


def test_suppressed_levels_of_a_cause_give_no_false_edge():
    case = CASES["categorical_50_levels"]
    assert "false" not in find_errors(case, search_case(case, (5_000, 8_000, 12_000), seed=5002).graph)
