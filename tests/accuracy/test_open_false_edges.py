"""Simulated studies with false `adjacent` edges. README.md describes each expected failure.

Each listed seed gives a false edge, so that a change of one draw does not make a test pass.
"""

import numpy as np

from fedcausal.protocol.dictionary import Derivation
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case
from tests.accuracy.test_derived_rivals import create_score_case
from tests.accuracy.test_unheld_sets import create_overlap_case
from tests.support.open_bugs import check_promise, mark_open_bug


def check_no_false_edge(case, row_counts, seeds):
    for seed in seeds:
        false_edges = find_errors(case, search_case(case, row_counts, seed).graph).get("false")
        check_promise(not false_edges, f"seed {seed} gives the false edges {false_edges}")


def create_bmi_case():
    """The slopes of y are 0.25 per standard deviation of bmi, and -0.2 per standard deviation of weight."""

    def generate_columns(rng, row_count, site_index):
        is_male = rng.random(row_count) < 0.5
        heights = 1.64 + 0.13 * is_male + 0.07 * rng.normal(size=row_count)
        weights = np.exp(4.25 + 1.1 * (heights - 1.7) + 0.16 * rng.normal(size=row_count))
        bmi = weights / heights**2
        outcomes = add_noise(rng, 0.25 * bmi / 4.1 - 0.2 * weights / 13.8)
        return {"sex": is_male, "height": heights, "weight": weights, "bmi": bmi, "y": outcomes}

    return Case(
        generate_columns,
        "sex>height height>weight height>bmi weight>bmi bmi>y weight>y",
        derivations=(Derivation("bmi", ("height", "weight")),),
    )


def create_product_case():
    """Four effects share six causes, two of which are binary, and the product of c3 and c4."""
    slopes = np.array(
        [
            (0.31, 0.38, 0.32, 0.13, 0.34, 0.22),
            (0.38, 0.25, 0.15, 0.13, 0.34, 0.27),
            (0.14, 0.21, 0.15, 0.21, 0.17, 0.27),
            (0.31, 0.29, 0.30, 0.18, 0.16, 0.23),
        ]
    )

    def generate_columns(rng, row_count, site_index):
        causes = [
            values > 0.3 if index % 3 == 0 else values
            for index, values in enumerate(rng.normal(size=(6, row_count)))
        ]
        columns = {f"c{index}": values for index, values in enumerate(causes)}
        for index, means in enumerate(slopes @ causes + 0.4 * causes[3] * causes[4]):
            columns[f"x{index}"] = rng.normal(size=row_count)
            columns[f"y{index}"] = add_noise(rng, means + 0.4 * columns[f"x{index}"])
        return columns

    common_causes = [f"c{index}" for index in range(6)]
    edges = (f"{cause}>y{index}" for index in range(4) for cause in (*common_causes, f"x{index}"))
    return Case(generate_columns, " ".join(edges))


def create_recoded_cause_case():
    """Sites 1 and 3 permute the levels of `group`, whose product with `bmi` causes all four effects."""
    level_effects, recoded_levels = np.array([0.13, -0.42, -0.48, 0.76]), np.array([2, 0, 3, 1])
    # For each effect: the slopes of age, bmi and the level's effect.
    slopes = [(0.35, 0.43, 0.54), (0.23, 0.4, 0.94), (0.42, 0.28, 0.61), (0.38, 0.42, 0.5)]

    def generate_columns(rng, row_count, site_index):
        ages = rng.normal(size=row_count)
        bmi = add_noise(rng, 0.3 * ages)
        levels = rng.choice(4, row_count, p=(0.14, 0.32, 0.21, 0.33))
        columns = {"age": ages, "bmi": bmi, "group": recoded_levels[levels] if site_index % 2 else levels}
        for index, (age_slope, bmi_slope, level_slope) in enumerate(slopes):
            means = age_slope * ages + bmi_slope * bmi + (level_slope + 0.6 * bmi) * level_effects[levels]
            columns[f"y{index}"] = add_noise(rng, means)
        return columns

    edges = (f"{cause}>y{index}" for index in range(len(slopes)) for cause in ("age", "bmi", "group"))
    return Case(generate_columns, " ".join(["age>bmi", *edges]), {"group": ("categorical", 4)})


@mark_open_bug("the slopes of bmi and weight nearly cancel given height")
def test_effect_of_bmi_and_weight_is_not_adjacent_to_height():
    check_no_false_edge(create_bmi_case(), (70_000,) * 4, (1, 2, 3, 5, 6, 7))


@mark_open_bug("the effects of the recoded cause's product stay adjacent")
def test_cause_with_permuted_levels_at_two_sites_gives_no_false_edge():
    check_no_false_edge(create_recoded_cause_case(), (120_000, 70_000, 60_000, 50_000), range(2, 7))


@mark_open_bug("a family has at most 10 products of its common causes")
def test_product_among_six_common_causes_gives_no_false_edge():
    check_no_false_edge(create_product_case(), (80_000,) * 4, range(1, 5))


@mark_open_bug("an input of the score can get the score's weak edge")
def test_weak_effect_of_a_score_gives_its_lesser_inputs_no_edge():
    for model_seed, seeds in {213: (213, 7), 243: (243,), 248: (248, 3, 10, 11)}.items():
        check_no_false_edge(create_score_case(model_seed), (60_000,) * 3, seeds)


@mark_open_bug("no site holds a separating set, and the sites' populations differ")
def test_pair_whose_separating_set_no_site_holds_is_not_adjacent():
    check_no_false_edge(create_overlap_case(3), (80_000,) * 6, (3, 4, 5, 7))
    check_no_false_edge(create_overlap_case(20), (80_000,) * 6, (20,))
