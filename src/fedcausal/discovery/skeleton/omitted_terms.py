"""The terms that some family has measured and another test omits, and the bias that they leave in that test.

Such a term is a product of two conditioners, or a contrast of an irregular ordinal one. If it acts on both
ends, or on one end and on another conditioner, it is a hidden common cause for a test without it.
See journal/hard-cases.md.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cache

import numpy as np

from fedcausal.independence.family import parameters
from fedcausal.independence.family.terms import Term
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.family.verdicts import Test, compute_notable_effect
from fedcausal.independence.moment.bases import TESTED_DEGREE
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.numerics.linear_algebra import solve_stacks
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
        self._get_term_effects = cache(tester.get_term_effects)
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
        self._list_given_rows = cache(
            lambda given: [row for row, factors in enumerate(self._factors) if factors <= given]
        )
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

    def predict_bias(self, x: int, y: int, given: frozenset[int], regression: int | None = None) -> float:
        """Return about how much the terms of members of `given` move the partial correlation.

        A test in the family of `regression` adjusts for that family's own terms.
        """
        if not (given_rows := self._list_given_rows(given)):
            return 0.0
        rows = [row for row in given_rows if row in self._own_rows[x] or row in self._own_rows[y]]
        if rows and regression is not None:
            if self._regressions[regression].is_table:
                return 0.0
            rows = [row for row in rows if self._terms[row] not in self._get_term_effects(regression)]
        if not rows:
            return 0.0
        starts, matrix = self._summary.correlations.starts, self._summary.get_matrix(y, x)
        variables = np.array([*sorted(given), x, y])
        return min(_sum_biases(matrix, starts, self._loadings, np.array(rows), variables), 1.0)

    def explains_effect(self, test: Test) -> bool:
        """Return whether the predicted bias could be the effect of a test from `widen_test`."""
        bias = _BIAS_RATIO * self.predict_bias(*test.key)
        return test.verdict != Verdict.DEPENDENT and bias > max(abs(test.effect) / 2, test.error)

    def widen_test(self, test: Test) -> Test:
        """Add the predicted bias to a test, which loses a verdict that the bias could have caused."""
        x, y, given, regression = test.key
        if test.verdict == Verdict.UNTESTABLE or not (bias := self.predict_bias(x, y, given, regression)):
            return test
        misfit = test.lack_of_fit + _BIAS_RATIO * bias
        if test.verdict == Verdict.DEPENDENT:
            is_decided = abs(test.effect) > misfit + _BIAS_RATIO * bias + parameters.DEPENDENT_Z * test.error
        else:
            small_effect = parameters.EXCUSED_SHARE * compute_notable_effect(self._summary, x, y)
            is_decided = _BIAS_RATIO * bias < max(small_effect, parameters.INDEPENDENT_Z * test.error)
        return test._replace(lack_of_fit=misfit, verdict=test.verdict if is_decided else Verdict.INCONCLUSIVE)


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


@compile_kernel
def _sum_biases(
    matrix: Floats, starts: Indices, loadings: Floats, rows: Indices, variables: Indices
) -> float:
    """Sum over the terms at `rows` of `loadings`. `variables` are the conditioners and then the pair."""
    count, features, width = len(variables) - 2, starts[variables], 2 + len(rows)
    # With each conditioner: the correlations of the pair, and then those of the terms.
    block, cross, slopes = np.empty((1, count, count)), np.empty((width, count)), np.empty((1, count, width))
    for member in range(count):
        for other in range(count):
            block[0, member, other] = matrix[features[member], features[other]]
        for index in range(width):
            cross[index, member] = slopes[0, member, index] = (
                matrix[features[count + index], features[member]]
                if index < 2
                else loadings[rows[index - 2], variables[member]]
            )
    solve_stacks(block, slopes)
    explained, total = np.zeros((width, width)), 0.0
    for first in range(width):
        for member in range(count):
            for second in range(width):
                explained[first, second] += cross[first, member] * slopes[0, member, second]
    for term, row in enumerate(rows, 2):
        product = 1.0
        for end, feature in enumerate(features[count:]):
            variance = max(matrix[feature, feature] - explained[end, end], 1e-3)
            product *= (loadings[row, variables[count + end]] - explained[term, end]) / math.sqrt(variance)
        total += abs(product / max(1 - explained[term, term], _MIN_RESIDUAL_SHARE))
    return total
