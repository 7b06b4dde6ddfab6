"""An interaction of age and sex acts on a treatment and on its outcome."""

import numpy as np
import pytest

from testbed.accuracy_harness import Case, find_errors, search_case

ROW_COUNTS = (400_000,) * 4
EDGES = (
    "age>treatment female>treatment distance>treatment income>treatment "
    "age>density female>density treatment>density"
)


def draw_extra_coefficients(extra_count):
    """Return the coefficients, by effect and cause, of further effects of age and sex."""
    rng, coefficients = np.random.default_rng(42900), {}
    for index in range(extra_count):
        causes = list(rng.choice(list(coefficients), min(2, index), replace=False)) if index else []
        causes += ["age"] * (rng.random() < 0.6) + ["female"] * (rng.random() < 0.4)
        coefficients[f"v{index:03}"] = {name: rng.uniform(0.2, 0.6) * rng.choice([-1, 1]) for name in causes}
    return coefficients


def create_case(male_slope=0.0, treatment_slope=0.125, distance_slope=0.0, is_binary=False, extra_count=0):
    coefficients = draw_extra_coefficients(extra_count)

    def generate_columns(rng, row_count, site_index):
        (age, distance, income), female = rng.normal(size=(3, row_count)), rng.random(row_count) < 0.5
        risk = age * np.where(female, 1, male_slope) + 0.5 * female
        treatment = rng.logistic(size=row_count) < -1 + 1.2 * risk - 0.6 * distance + 0.6 * income
        mean = treatment_slope * treatment + distance_slope * distance - risk
        noise = rng.logistic(size=row_count) if is_binary else rng.normal(size=row_count)
        columns = {"age": age, "female": female, "distance": distance, "income": income}
        columns |= {"treatment": treatment, "density": noise < 1.6 * mean - 1 if is_binary else mean + noise}
        for index, (name, slopes) in enumerate(coefficients.items()):
            mean = sum(
                slope * (columns[cause] - columns[cause].mean()) / columns[cause].std()
                for cause, slope in slopes.items()
            )
            noise = rng.logistic(size=row_count) if index % 2 else rng.normal(size=row_count)
            columns[name] = noise < 1.5 * mean - 1 if index % 2 else mean + noise
        return columns

    edges = [f"{cause}>{name}" for name, slopes in coefficients.items() for cause in slopes]
    return Case(generate_columns, " ".join([EDGES, *edges, "distance>density" * bool(distance_slope)]))


def find_case_errors(seed, row_counts=ROW_COUNTS, **options):
    case = create_case(**options)
    return find_errors(case, search_case(case, row_counts, seed).graph)


@pytest.mark.parametrize(
    "options",
    [{}, {"male_slope": -0.5}, {"male_slope": 0.3}, {"is_binary": True, "treatment_slope": 0.25}],
    ids=["one_sex", "opposite_slopes", "cancelled_treatment_edge", "binary_outcome"],
)
def test_other_causes_of_the_treatment_are_not_adjacent_to_the_outcome(options):
    assert "false" not in find_case_errors(42400, **options)


def test_induced_edges_are_separated():
    assert find_case_errors(42401) == {}


def test_induced_edges_are_not_adjacent_among_120_variables():
    errors = find_case_errors(42215, treatment_slope=0.5, extra_count=114)
    assert not {"density-distance", "density-income"} & set(errors.get("false", ()))


def test_family_confirms_a_true_edge_as_weak_as_an_induced_one():
    assert find_case_errors(42402, male_slope=1, treatment_slope=0.5, distance_slope=-0.04) == {}


def test_treatment_edge_that_the_interaction_cancels_is_not_separated():
    assert "missed" not in find_case_errors(42108, male_slope=0.3)


@pytest.mark.parametrize("seed", [42101, 335])
def test_interaction_gives_no_arrowhead_at_a_treatment_with_a_weak_effect(seed):
    assert "wrong_marks" not in find_case_errors(seed, (40_000,) * 4, treatment_slope=-0.125)


def test_interaction_gives_no_false_edge_beside_a_treatment_with_a_weak_effect():
    assert "false" not in find_case_errors(503, (40_000,) * 4, treatment_slope=-0.125)


def test_interaction_does_not_join_a_treatment_without_an_effect_to_the_outcome():
    case = Case(create_case(treatment_slope=0).generate, EDGES.replace("treatment>density", ""))
    for seed in range(1, 7):
        assert find_errors(case, search_case(case, (40_000,) * 4, seed).graph).keys() <= {"unresolved"}


@pytest.mark.parametrize("seed", [45006, 45012])
def test_set_with_a_common_effect_separates_no_edge(seed):
    rng, size = np.random.default_rng(seed), 12
    is_edge = np.tril(rng.random((size, size)) < np.where(np.arange(size) < 2, 0.8, 0.33), -1)
    weights = is_edge * rng.uniform(0.05, 0.6, (size, size))

    def generate_columns(rng, row_count, site_index):
        scores, columns = np.zeros((size, row_count)), {}
        for index in range(size):
            mean = sum(weights[index, cause] * scores[cause] for cause in range(size))
            if index % 3 == 2:
                values = np.exp(0.4 * rng.normal(mean))
            else:
                values = rng.logistic(size=row_count) < 1.5 * mean - 1
            columns[f"v{index:02}"], scores[index] = values, (values - values.mean()) / values.std()
        return columns

    case = Case(generate_columns, " ".join(f"v{a:02}>v{b:02}" for b, a in np.argwhere(is_edge)))
    graph = search_case(case, ROW_COUNTS, seed).graph

    assert not any((is_edge | is_edge.T)[int(item.x[1:]), int(item.y[1:])] for item in graph.separated)


def test_exactly_opposite_slopes_give_no_false_edge():
    assert "false" not in find_case_errors(3, male_slope=-1.0, treatment_slope=0.5)
