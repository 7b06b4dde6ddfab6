"""The terms that some family has measured and another test omits, and the bias that they leave in that test.

Such a term is a product of two conditioners, or a contrast of an irregular ordinal one. If it acts on both
ends, or on one end and on another conditioner, it is a hidden common cause for a test without it.
See journal/hard-cases.md.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cache
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family import parameters
from fedcausal.independence.family.columns import NO_REGRESSION, TestTable, stack_tests
from fedcausal.independence.family.terms import Term
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.family.verdicts import Test, compute_notable_effects
from fedcausal.independence.moment.bases import TESTED_DEGREE
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.numerics.compilation import compile_short_kernel, compile_subroutine
from fedcausal.numerics.linear_algebra import solve_stacks
from fedcausal.numerics.structured import copy_items
from fedcausal.protocol.tester import Verdict

# Smaller correlations with a term are ignored.
_MIN_LOADING = 0.02
# The loadings are noisy, so conditioners are taken to leave at least this share of a term's variance.
_MIN_RESIDUAL_SHARE = 0.1
# A child of both factors whose family lacks a strong product may have this share of its largest effect.
_UNMEASURED_SHARE = 0.3
# The lack of fit, as a multiple of the predicted bias.
_BIAS_RATIO = 1.5


class OmittedTerms:
    def __init__(self, tester: Tester, order: Sequence[int], regression_indices: Iterable[int]) -> None:
        """Of the regressions at `regression_indices`, each child's latest with the most members counts in
        each plan.
        """
        self._summary, regressions = tester.summary, tester.regressions
        self._get_term_effects = tester.get_term_effects
        self._regressions, indices = regressions, set(regression_indices)
        # A table measures no term. The families of its child do.
        tabulated = {regressions[index].child for index in indices if regressions[index].is_table}
        indices |= {
            index for index, item in regressions.items() if item.child in tabulated and not item.is_challenge
        }
        indices -= {index for index in indices if regressions[index].is_table}
        ranked = sorted(indices, key=lambda index: (len(regressions[index].members), index))
        latest = {regressions[index].child: index for index in ranked}
        effects = _collect_effects(tester, order, ranked, self._get_term_effects)
        strongest = defaultdict[Term, float](float)
        for term, value in (item for own in effects.values() for item in own.items()):
            is_contrast = (
                self._summary.bases[term[0].variable].is_irregular and term[0].position >= TESTED_DEGREE
            )
            if (len(term) == 2 or is_contrast) and abs(value) > _MIN_LOADING:
                strongest[term] = max(strongest[term], abs(value))
        # For each (factor, child) of a strong product: the other factor.
        self.partners = {
            (first.variable, child): second.variable
            for child, own in effects.items()
            for term, value in own.items()
            if len(term) == 2 and abs(value) > parameters.MIN_STRONG_PRODUCT
            for first, second in (term, term[::-1])
        }
        # By child: the standard deviation of all its significant products.
        self.product_deviations = {
            child: math.sqrt(math.fsum(value**2 for term, value in own.items() if len(term) == 2))
            for child, own in effects.items()
        }
        self._terms = list(strongest)
        self._factors = [frozenset(feature.variable for feature in term) for term in strongest]
        # Shape (term, variable): the correlation, directly and through the variable's parents.
        self._loadings = np.zeros((len(strongest), len(order)))
        for child in (item for item in order if item in effects):
            own, loadings = effects[child], self._loadings[:, child]
            for term, value in own.items():
                if len(term) == 1 and term[0].position == 0:
                    loadings += value * self._loadings[:, term[0].variable]
            for row, (term, largest) in enumerate(strongest.items()):
                if term in own:
                    loadings[row] += own[term]
                elif (
                    largest > parameters.MIN_STRONG_PRODUCT
                    and self._factors[row] <= regressions[latest[child]].members
                ):
                    loadings[row] += math.copysign(_UNMEASURED_SHARE * largest, loadings[row])
        self._loadings *= np.abs(self._loadings) > _MIN_LOADING
        self._rows_by_factor = defaultdict[int, list[int]](list)
        for row, factors in enumerate(self._factors):
            self._rows_by_factor[min(factors)].append(row)
        self._list_omitted_rows = cache(self._find_omitted_rows)
        self._own_rows = [np.flatnonzero(column).tolist() for column in self._loadings.T]

    def list_fellow_effects(self, x: int, y: int) -> dict[int, frozenset[int]]:
        """Return each other variable that shares a term with `x` or `y`, with the strongest one's factors."""
        rows = [row for row in self._own_rows[x] + self._own_rows[y] if self._factors[row].isdisjoint((x, y))]
        loadings = np.abs(self._loadings[rows])
        paths = loadings * loadings[:, [x, y]].max(axis=1, keepdims=True)
        return {
            variable: self._factors[rows[int(paths[:, variable].argmax())]]
            for variable in np.flatnonzero(paths.any(axis=0)).tolist()
            if variable not in (x, y)
        }

    def predict_bias(self, x: int, y: int, given: frozenset[int]) -> float:
        """Return about how much the terms of members of `given` move the effect of a moment test."""
        if not len(rows := self._list_omitted_rows(given, NO_REGRESSION)):
            return 0.0
        return float(self._predict_group(np.array([x]), y, given, rows)[0])

    def explain_effects(self, table: TestTable) -> NDArray[np.bool_]:
        """Return whether the predicted bias could be the effect of each test of a `widen_table`."""
        columns, biases = table.columns, _BIAS_RATIO * self._predict_biases(table)
        return (columns.verdicts != Verdict.DEPENDENT) & (
            biases > np.maximum(columns.effects / 2, columns.errors)
        )

    def widen_tests(self, tests: list[Test]) -> list[Test]:
        rows = [
            row
            for row, (x, y, given, _) in enumerate(test.key for test in tests)
            if (self._own_rows[x] or self._own_rows[y]) and len(self._list_omitted_rows(given, NO_REGRESSION))
        ]
        widened = self.widen_table(stack_tests([tests[row] for row in rows])).list_tests() if rows else []
        changes = dict(zip(rows, widened, strict=True))
        return [changes.get(row, test) for row, test in enumerate(tests)]

    def widen_table(self, table: TestTable) -> TestTable:
        """Add the predicted bias to each test, which loses a verdict that the bias could have caused."""
        biases = _BIAS_RATIO * self._predict_biases(table)
        rows = np.flatnonzero((biases != 0) & (table.fields["verdict"] != Verdict.UNTESTABLE))
        (x, y, verdicts, effects, errors, _, misfits), biases = table.select_rows(rows).columns, biases[rows]
        small_effects = parameters.EXCUSED_SHARE * compute_notable_effects(self._summary, x, y)
        is_decided = np.where(
            verdicts == Verdict.DEPENDENT,
            effects > misfits + biases + biases + parameters.DEPENDENT_Z * errors,
            biases < np.maximum(small_effects, parameters.INDEPENDENT_Z * errors),
        )
        fields = copy_items(table.fields)
        fields["lack_of_fit"][rows] += biases
        fields["verdict"][rows[~is_decided]] = Verdict.INCONCLUSIVE
        return TestTable(fields, table.sets)

    def _find_omitted_rows(self, given: frozenset[int], regression: int) -> Indices:
        """Return the terms of members of `given`. A test in a family adjusts for that family's own terms."""
        rows = [
            row
            for item in given & self._rows_by_factor.keys()
            for row in self._rows_by_factor[item]
            if self._factors[row] <= given
        ]
        if rows and regression != NO_REGRESSION:
            is_table = self._regressions[regression].is_table
            rows = (
                []
                if is_table
                else [row for row in rows if self._terms[row] not in self._get_term_effects(regression)]
            )
        return np.array(sorted(rows), np.int64)

    def _predict_biases(self, table: TestTable) -> Floats:
        """The tests that differ only in x share one regression on their set."""
        fields, biases = table.fields, np.zeros(len(table.fields))
        x, y = fields["x"].astype(np.int64), fields["y"].astype(np.int64)
        # An x with a subgroup has its own matrix.
        subgroups = np.where(np.isin(x, list(self._summary.selectors)), x, -1)
        columns = np.array([subgroups, fields["regression"], fields["set_index"], y])
        order = np.lexsort(columns)
        starts = np.flatnonzero(np.diff(columns[:, order], prepend=-2, append=-2).any(axis=0))
        groups = zip(pairwise(starts.tolist()), columns[1:, order[starts[:-1]]].T.tolist(), strict=True)
        for (start, stop), (regression, set_index, child) in groups:
            if len(rows := self._list_omitted_rows(given := table.sets[set_index], regression)):
                biases[order[start:stop]] = self._predict_group(x[order[start:stop]], child, given, rows)
        return biases

    def _predict_group(self, x: Indices, y: int, given: frozenset[int], rows: Indices) -> Floats:
        starts, matrix = self._summary.correlations.starts, self._summary.get_matrix(y, x[0])
        return _sum_biases(matrix, starts, self._loadings, rows, np.array([*sorted(given), y]), x)


def _collect_effects(
    tester: Tester,
    order: Sequence[int],
    ranked: Sequence[int],
    get_effects: Callable[[int], Mapping[Term, float]],
) -> dict[int, dict[Term, float]]:
    """Return by child the effect of each term of earlier variables: the largest that a plan has measured."""
    positions, rounds = np.argsort(order, kind="stable").tolist(), tester.coverage.rounds
    latest = {
        (tester.regressions[index].child, rounds[index].plan_index): index
        for index in ranked
        if tester.coverage.has_answers(index)
    }
    effects: dict[int, dict[Term, float]] = {}
    for (child, _), index in sorted(latest.items()):
        own = effects.setdefault(child, {})
        for term, value in get_effects(index).items():
            is_earlier = all(positions[variable] < positions[child] for variable, _ in term)
            if is_earlier and abs(value) >= abs(own.get(term, 0.0)):
                own[term] = value
    return effects


@compile_short_kernel
def _sum_biases(
    matrix: Floats, starts: Indices, loadings: Floats, rows: Indices, variables: Indices, x: Indices
) -> Floats:
    """For each of `x`, sum over the terms at `rows` of `loadings` that act on it or on y.

    `variables` are the conditioners and then y.
    """
    count, y, first_end = len(variables) - 1, variables[-1], len(rows)
    width = first_end + 1 + len(x)
    # With each conditioner: the correlations of the terms, of y, and of each of `x`.
    block, cross, slopes = np.empty((1, count, count)), np.empty((width, count)), np.empty((1, count, width))
    for member in range(count):
        feature = starts[variables[member]]
        for other in range(count):
            block[0, member, other] = matrix[feature, starts[variables[other]]]
        for index in range(width):
            cross[index, member] = slopes[0, member, index] = (
                loadings[rows[index], variables[member]]
                if index < first_end
                else matrix[starts[y if index == first_end else x[index - first_end - 1]], feature]
            )
    solve_stacks(block, slopes)
    totals = np.zeros(len(x))
    for test in range(len(x)):
        for term, row in enumerate(rows):
            if loadings[row, x[test]] == 0 and loadings[row, y] == 0:
                continue
            product = 1.0
            for end, variable in ((first_end + 1 + test, x[test]), (first_end, y)):
                variance = matrix[starts[variable], starts[variable]] - _sum_products(cross, slopes, end, end)
                covariance = loadings[row, variable] - _sum_products(cross, slopes, term, end)
                product *= covariance / math.sqrt(max(variance, 1e-3))
            share = max(1 - _sum_products(cross, slopes, term, term), _MIN_RESIDUAL_SHARE)
            totals[test] += abs(product / share)
        totals[test] = min(totals[test], 1.0)
    return totals


@compile_subroutine
def _sum_products(cross: Floats, slopes: Floats, first: int, second: int) -> float:
    """Return the covariance of two columns that the conditioners explain."""
    total = 0.0
    for member in range(cross.shape[1]):
        total += cross[first, member] * slopes[0, member, second]
    return total
