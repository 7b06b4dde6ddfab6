"""The other starts of the order search dispute the claims of the best one."""

import numpy as np
import pytest

from testbed.search.cases import create_random_dag, get_marks, run_search
from testbed.search.gaussian import create_gaussian_tester, draw_weights


@pytest.mark.parametrize("seed", [65, 115, 144])
def test_mark_that_another_order_reverses_is_withheld(seed):
    """In these models the best order is wrong, and every replicate that starts from it repeats its marks."""
    rng = np.random.default_rng(seed)
    dag = create_random_dag(rng, 8, 0, 3.5)
    is_ancestor = np.linalg.matrix_power(np.eye(8) + dag, 8) > 0

    marks = get_marks(run_search(create_gaussian_tester(draw_weights(rng, dag), margin=0.02)).edges)

    assert all((mark == "tail") == is_ancestor[b, a] for (a, b), mark in marks.items() if mark != "circle")
