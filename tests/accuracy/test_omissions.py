"""Common causes that a moment test adjusts for only in part."""

import numpy as np
import pytest

from testbed.accuracy_cases import CASES, add_noise, draw_binary, hide_values
from testbed.accuracy_harness import Case, find_errors, search_case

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


def test_chain_that_is_missing_at_random_has_no_error():
    case = CASES["missing_at_random_30"]
    assert find_errors(case, search_case(case, ROW_COUNTS).graph) == {}


def test_suppressed_levels_of_a_cause_give_no_false_edge():
    case = CASES["categorical_50_levels"]
    assert "false" not in find_errors(case, search_case(case, (5_000, 8_000, 12_000), seed=5002).graph)


@pytest.mark.parametrize("limit", [1.5, 2.1])
def test_effects_of_a_cause_whose_few_extreme_values_are_missing_are_not_adjacent(limit):
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        effects = {name: draw_binary(rng, 1.5 * z - 1) for name in EFFECTS}
        return effects | {"z": hide_values(z, np.abs(z) > limit)}

    case = Case(generate_columns, " ".join(f"z>{name}" for name in EFFECTS))
    assert "false" not in find_errors(case, search_case(case, ROW_COUNTS).graph)


@pytest.mark.parametrize("seed", [7100, 7101, 7102, 7103])
def test_cause_that_is_missing_by_its_own_value_is_not_separated_by_its_other_effects(seed):
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        columns = {"z": hide_values(z, draw_binary(rng, -2 * z))}
        for name, slope in zip(EFFECTS, 0.4 * np.random.default_rng(12).uniform(0.6, 1.2, 12), strict=True):
            columns[name] = add_noise(rng, slope * z + (0.5 * columns["y00"] if name == "y01" else 0))
        return columns

    case = Case(generate_columns, " ".join(f"z>{name}" for name in EFFECTS) + " y00>y01")
    assert "missed" not in find_errors(case, search_case(case, ROW_COUNTS, seed).graph)


def create_interaction_case(is_binary, weight, draw_effect=add_noise):
    def generate_columns(rng, row_count, site_index):
        causes = [rng.random(row_count) < 0.5 if item else rng.normal(size=row_count) for item in is_binary]
        a, b = ((values - values.mean()) / values.std() for values in causes)
        columns = dict(zip("ab", causes, strict=True))
        for index, scale in enumerate(0.8 * np.random.default_rng(9).uniform(0.6, 1.2, 9)):
            mean = scale * (a + (index % 2 * 1.5 - 0.5) * b + weight * a * b)
            columns[EFFECTS[index]] = draw_effect(rng, mean + 0.5 * columns["y00"] if index == 1 else mean)
        return columns

    return Case(generate_columns, " ".join(f"{a}>{b}" for a in "ab" for b in EFFECTS[:9]) + " y00>y01")


@pytest.mark.parametrize(
    ("is_binary", "weight", "seed"),
    [
        ((False, False), 0.4, 7101),
        ((True, True), 0.4, 7100),
        ((False, True), 1, 7101),
        ((True, True), 1, 7102),
    ],
)
def test_interaction_that_nine_effects_share_gives_no_false_claim(is_binary, weight, seed):
    case = create_interaction_case(is_binary, weight)
    assert set(find_errors(case, search_case(case, ROW_COUNTS, seed).graph)) <= {"unresolved"}


def create_risk_score_case(cause_count, slope, intercept):
    causes = [f"z{index:02}" for index in range(cause_count)]

    def generate_columns(rng, row_count, site_index):
        columns = {
            name: rng.random(row_count) < 0.1 if index % 3 else rng.normal(size=row_count)
            for index, name in enumerate(causes)
        }
        score = sum((values - values.mean()) / values.std() for values in columns.values())
        score *= slope / cause_count**0.5
        visits = rng.poisson(np.exp(0.4 * score)).astype(float)
        return columns | {"death": draw_binary(rng, score + intercept), "visits": visits}

    return Case(generate_columns, " ".join(f"{cause}>death {cause}>visits" for cause in causes))


@pytest.mark.parametrize(("cause_count", "slope", "intercept"), [(12, 1.3, -5), (8, 2, -3.5)])
def test_rare_outcome_and_count_of_one_risk_score_are_not_adjacent(cause_count, slope, intercept):
    case = create_risk_score_case(cause_count, slope, intercept)
    errors = find_errors(case, search_case(case, (250_000,) * 4).graph)
    assert set(errors) <= {"unresolved"} and len(errors.get("unresolved", ())) <= 3


def create_symmetric_mask_case(is_center_missing, slope, effect_count, is_binary=True):
    """The cause is missing by its absolute value, so its records hardly shift the mean of an effect."""
    names = EFFECTS[:effect_count]

    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        missing_log_odds = 1.5 - 2 * np.abs(z) if is_center_missing else 3 * np.abs(z) - 3
        columns = {"z": hide_values(z, draw_binary(rng, missing_log_odds))}
        for name, scale in zip(names, slope * np.random.default_rng(12).uniform(0.6, 1.2, 12), strict=False):
            mean = scale * z + (0.5 * columns["y00"] if name == "y01" else 0)
            columns[name] = draw_binary(rng, mean - 1) if is_binary else add_noise(rng, mean)
        return columns

    return Case(generate_columns, " ".join(f"z>{name}" for name in names) + " y00>y01")


@pytest.mark.parametrize(
    ("slope", "effect_count"), [(0.4, 12), (1, 4)], ids=["false_edges", "cancelled_edge"]
)
def test_bias_of_an_incomplete_cause_that_regressions_show_gives_no_false_claim(slope, effect_count):
    case = create_symmetric_mask_case(True, slope, effect_count)
    assert set(find_errors(case, search_case(case, ROW_COUNTS, 8300).graph)) <= {"unresolved"}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("selector", ["female", "age"])
def test_cause_that_is_recorded_for_one_sex_or_above_an_age_gives_no_false_claim(selector, seed):
    def generate_columns(rng, row_count, site_index):
        columns = {"age": rng.normal(size=row_count), "female": rng.random(row_count) < 0.5}
        z = add_noise(rng, 0.3 * columns["age"] + 0.6 * columns["female"])
        columns |= {name: add_noise(rng, 0.4 * z) for name in EFFECTS[:5]}
        return columns | {"z": hide_values(z, columns[selector] <= 0)}

    case = Case(generate_columns, "age>z female>z " + " ".join(f"z>{name}" for name in EFFECTS[:5]))
    assert set(find_errors(case, search_case(case, ROW_COUNTS, seed).graph)) <= {"unresolved"}


@pytest.mark.parametrize("seed", [8, 1, 2])
def test_cause_without_its_central_values_gives_no_false_edge_if_it_looks_like_a_collider(seed):
    # For each effect.
    slopes = {
        "z": (0.25, 0.38, 0.44, 0.3, 0.37, 0.42, 0.29),
        "age": (0, 0.2, 0, 0, 0, 0.38, 0.13),
        "female": (0, 0, 0.25, 0, 0, 0.34, 0),
    }

    def generate_columns(rng, row_count, site_index):
        columns = {"age": rng.normal(size=row_count), "female": rng.random(row_count) < 0.5}
        z = columns["z"] = add_noise(rng, 0.3 * columns["age"] + 0.5 * (columns["female"] - 0.5)) / 1.07
        for index, name in enumerate(EFFECTS[:7]):
            columns[name] = add_noise(rng, sum(slopes[cause][index] * columns[cause] for cause in slopes))
        return columns | {"z": hide_values(z, draw_binary(rng, 1.5 - 2 * np.abs(z) + 0.3 * columns["age"]))}

    edges = [f"{cause}>{EFFECTS[index]}" for cause in slopes for index in np.flatnonzero(slopes[cause])]
    case = Case(generate_columns, "age>z female>z " + " ".join(edges))
    assert "false" not in find_errors(case, search_case(case, (200_000,) * 3, seed).graph)
