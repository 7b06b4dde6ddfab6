"""U-shaped effects that are too weak to decide the causal order."""

import pytest

from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case

ROW_COUNTS = (40_000,) * 4


@pytest.mark.parametrize("coefficient", [0.06, 0.15])
@pytest.mark.parametrize(("cause", "effect"), ["xy", "yx"])
def test_weak_square_is_adjacent(cause, effect, coefficient):
    def generate_columns(rng, row_count, site_index):
        values = rng.normal(size=row_count)
        return {cause: values, effect: add_noise(rng, coefficient * values**2)}

    case = Case(generate_columns, f"{cause}>{effect}")

    assert find_errors(case, search_case(case, ROW_COUNTS).graph) == {}


@pytest.mark.parametrize("is_product", [True, False])
@pytest.mark.parametrize(("linear", "curved"), ["xy", "yx"])
def test_square_of_a_fellow_effect_gives_no_edge(linear, curved, is_product):
    """The square of the linear effect has the product, or the square, that causes the other effect."""

    def generate_columns(rng, row_count, site_index):
        a, b = rng.normal(size=(2, row_count))
        second = b if is_product else a
        return {"a": a, "b": b, linear: add_noise(rng, a + second), curved: add_noise(rng, 0.14 * a * second)}

    case = Case(generate_columns, "a>x a>y" + " b>x b>y" * is_product)

    assert "false" not in find_errors(case, search_case(case, ROW_COUNTS).graph)
