"""Paths that cancel by chance."""

import numpy as np
import pytest

from testbed.search.cases import (
    create_random_dag,
    get_marks,
    list_wrong_marks,
    run_search,
)
from testbed.search.gaussian import create_gaussian_tester, create_weights, draw_weights


@pytest.mark.parametrize("seed", [182, 249], ids=["opposite_fact", "edge_of_a_rival"])
def test_disputed_fact_gives_no_wrong_mark(seed):
    rng = np.random.default_rng(seed)
    dag = create_random_dag(rng, 7, 0, 3.5)

    result = run_search(create_gaussian_tester(draw_weights(rng, dag, low=0.1), margin=0.02))

    assert list_wrong_marks(get_marks(result.edges), dag) == []


def test_weak_edges_reveal_that_a_common_effect_cancels_an_edge():
    """Given c, a and b are independent. With c before b, the edges from u and v to c are under 0.04."""
    effects = {"ab": 0.15, "ac": 0.6, "bc": 0.27, "ub": 0.12, "vb": 0.12}

    result = run_search(create_gaussian_tester(create_weights("abcuv", effects)), list("abcuv"))

    assert ("a", "b") not in {(test.x, test.y) for test in result.separated}


@pytest.mark.parametrize(
    "seed",
    [
        223,
        236,
        pytest.param(
            291,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="paths that nearly cancel mislead the sampled orders",
            ),
        ),
    ],
)
def test_weak_edges_decide_between_orders_that_are_several_moves_apart(seed):
    rng = np.random.default_rng(seed)
    dag = create_random_dag(rng, 8, 0, 4)

    result = run_search(create_gaussian_tester(draw_weights(rng, dag, low=0.1)))

    assert list_wrong_marks(get_marks(result.edges), dag) == []


@pytest.mark.parametrize("seed", [65, 115, 144])
def test_mark_that_another_order_reverses_is_withheld(seed):
    """In these models the best order is wrong, and every replicate that starts from it repeats its marks."""
    rng = np.random.default_rng(seed)
    dag = create_random_dag(rng, 8, 0, 3.5)
    is_ancestor = np.linalg.matrix_power(np.eye(8) + dag, 8) > 0

    marks = get_marks(run_search(create_gaussian_tester(draw_weights(rng, dag), margin=0.02)).edges)

    assert all((mark == "tail") == is_ancestor[b, a] for (a, b), mark in marks.items() if mark != "circle")
