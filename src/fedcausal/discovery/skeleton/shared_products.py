"""The products that families have measured, and the bias that they leave in moment tests.

A moment test is additive. If a product of two conditioners acts on both ends, or on one end and on another
conditioner, it is a hidden common cause for that test. See journal/hard-cases.md.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from fedcausal.independence.family import parameters
from fedcausal.independence.family.terms import Term
from fedcausal.independence.family.verdicts import Test, compute_notable_effect
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.numerics.linear_algebra import multiply, solve
from fedcausal.protocol.tester import Verdict

# Smaller correlations with a product are ignored.
_MIN_LOADING = 0.02
# The loadings are noisy, so conditioners are taken to leave at least this share of a product's variance.
_MIN_RESIDUAL_SHARE = 0.1
# A child of both factors whose family lacks a strong product may have this share of its largest effect.
_UNMEASURED_SHARE = 0.3
# The lack of fit, as a multiple of the predicted bias.
_BIAS_RATIO = 1.5


class SharedProducts:
    def __init__(
        self,
        summary: Summary,
        order: Sequence[int],
        parents: Mapping[int, frozenset[int]],
        effects: Mapping[int, Mapping[Term, float]],
    ) -> None:
        """`effects` has, by child, the `term_effects` of a family given its parents."""
        self._summary = summary
        terms = [
            term
            for own in effects.values()
            for term, value in own.items()
            if len(term) == 2 and abs(value) > _MIN_LOADING
        ]
        rows = {term: row for row, term in enumerate(dict.fromkeys(terms))}
        self._factors = [frozenset(feature.variable for feature in term) for term in rows]
        # Shape (product, variable): the correlation, directly and through the variable's parents.
        self._loadings = np.zeros((len(rows), len(summary.bases)))
        strongest = {term: max(abs(own.get(term, 0.0)) for own in effects.values()) for term in rows}
        for child in order:
            for term, value in effects.get(child, {}).items():
                if term in rows:
                    self._loadings[rows[term], child] += value
                elif len(term) == 1 and term[0].position == 0:
                    self._loadings[:, child] += value * self._loadings[:, term[0].variable]
            for term, row in rows.items():
                is_unmeasured = self._factors[row] <= parents[child] and term not in effects.get(
                    child, {term: 0}
                )
                if is_unmeasured and strongest[term] > parameters.MIN_STRONG_PRODUCT:
                    loading = self._loadings[row, child]
                    self._loadings[row, child] += math.copysign(_UNMEASURED_SHARE * strongest[term], loading)
        self._loadings *= np.abs(self._loadings) > _MIN_LOADING
        self._own_rows = [np.flatnonzero(column).tolist() for column in self._loadings.T]

    def list_fellow_effects(self, x: int, y: int) -> list[int]:
        """Return the other variables that share a product with `x` or `y`."""
        is_affected = self._loadings[self._own_rows[x] + self._own_rows[y]].any(axis=0)
        return [variable for variable in np.flatnonzero(is_affected).tolist() if variable not in (x, y)]

    def predict_bias(self, x: int, y: int, given: frozenset[int]) -> float:
        """Return about how much the products of members of `given` move the partial correlation."""
        rows = [
            row for row in sorted({*self._own_rows[x], *self._own_rows[y]}) if self._factors[row] <= given
        ]
        if not rows:
            return 0.0
        summary, variables = self._summary, sorted(given)
        features, matrix = summary.correlations.starts[[x, y, *variables]], summary.get_matrix(y, x)
        block, loadings = matrix[np.ix_(features, features)], self._loadings[np.ix_(rows, [x, y, *variables])]
        cross: Floats = np.vstack([block[:2, 2:], loadings[:, 2:]])
        explained = multiply(cross, solve(block[2:, 2:], cross.T))
        residuals = (loadings[:, :2] - explained[2:, :2]) / np.sqrt(
            (block.diagonal()[:2] - explained.diagonal()[:2]).clip(1e-3)
        )
        variances = np.maximum(1 - explained.diagonal()[2:], _MIN_RESIDUAL_SHARE)
        return min(abs(float((residuals[:, 0] * residuals[:, 1] / variances).sum())), 1.0)

    def widen_test(self, test: Test) -> Test:
        """Add the predicted bias to a moment test, which loses a verdict that the bias could have caused."""
        x, y, given, regression = test.key
        if (
            regression is not None
            or test.verdict == Verdict.UNTESTABLE
            or not (bias := self.predict_bias(x, y, given))
        ):
            return test
        misfit = test.lack_of_fit + _BIAS_RATIO * bias
        if test.verdict == Verdict.DEPENDENT:
            is_decided = abs(test.effect) > misfit + _BIAS_RATIO * bias + parameters.DEPENDENT_Z * test.error
        else:
            small_effect = parameters.EXCUSED_SHARE * compute_notable_effect(self._summary, x, y)
            is_decided = _BIAS_RATIO * bias < max(small_effect, parameters.INDEPENDENT_Z * test.error)
        return test._replace(lack_of_fit=misfit, verdict=test.verdict if is_decided else Verdict.INCONCLUSIVE)
