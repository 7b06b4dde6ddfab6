"""Widens a separation's bound from the effect given its set to the effect given the true causes."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.columns import TestTable
from fedcausal.independence.family.verdicts import TestKey
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.surrogate import measure_shape_effect
from fedcausal.protocol.tester import Verdict


def compute_bounds(evidence: Evidence, table: TestTable, rows: Indices) -> Floats:
    """Return a bound on the direct effect of each pair at `rows`, whose separating tests are in `table`.

    `table` has the pairs of `evidence.tests`.
    """
    summary, separations = evidence.summary, table.select_rows(rows)
    columns, first = separations.columns, evidence.parent_tests.table.columns
    x, y = evidence.test_columns.x[rows], evidence.test_columns.y[rows]
    bounds = np.maximum(
        columns.uppers + np.maximum(evidence.hidden_effects[y, x] - columns.effects, 0),
        (first.uppers * (first.verdicts != Verdict.UNTESTABLE))[rows],
    )
    variables = range(len(evidence.order))
    has_shapes, is_derived = (
        np.array(list(map(summary.has_shapes, variables))),
        np.isin(variables, list(summary.inputs)),
    )

    def list_keys(is_selected: NDArray[np.bool_]) -> Iterator[tuple[int, int, int, frozenset[int]]]:
        """Yield the index in `rows`, the pair and the set."""
        [indices] = is_selected.nonzero()
        sets = map(table.sets.__getitem__, separations.fields["set_index"][indices].tolist())
        return zip(indices.tolist(), x[indices].tolist(), y[indices].tolist(), sets, strict=True)

    for index, earlier, later, given in list_keys(has_shapes[x] | has_shapes[y]):
        effect, error = measure_shape_effect(summary, earlier, later, given)
        # No profile measures the annual harmonics of a long date, so their error is 1.
        bounds[index] = max(bounds[index], effect + parameters.INDEPENDENT_Z * error * (error < 1))
    # Conditioners that predict x shrink the partial correlation of its edge.
    bounds = _widen_bounds(bounds / np.sqrt(evidence.residual_variances[y, x]))
    undetected_effects = np.maximum(summary.undetected_effects[x, y], summary.undetected_effects[y, x])
    bounds, reversed_keys = np.maximum(bounds, undetected_effects.clip(max=1)), dict[int, TestKey]()
    for index, earlier, derived, given in list_keys(is_derived[y]):
        if summary.is_fixed(derived, given):
            # The inputs separate the pair without any measurement, which says nothing if `y` causes `x`.
            bounds[index] = 0.0
            if not evidence.knowledge.must_precede[earlier, derived]:
                causes = evidence.parents[earlier] - {summary.main_inputs[derived]}
                reversed_keys[index] = TestKey(derived, earlier, causes)
    reversed_tests = evidence.tester.run_tests(list(reversed_keys.values()))
    bounds[list(reversed_keys)] = _widen_bounds(np.array([test.upper for test in reversed_tests]))
    return np.asarray(bounds)


def _widen_bounds(bounds: Floats) -> Floats:
    """Multiply the slope r / sqrt(1 - r^2) of each bound r by WRONG_SET_FACTOR. Only 1 or more gives 1."""
    bounds, factor = bounds.clip(max=1), parameters.WRONG_SET_FACTOR
    return np.asarray(factor * bounds / np.sqrt(1 + (factor**2 - 1) * bounds**2))
