"""Finds the variables that others nearly determine without a declared derivation, and checks their edges."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.separations import find_separating_challenge
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.state import Problem
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import TestKey
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.parameters import MAX_DETERMINED_VARIANCE
from fedcausal.protocol.tester import Verdict

_MAX_INPUT_COUNT = 4
# Of `_compute_shared_variances`: one variable may fix the other; its interactions may imitate an edge.
_MIN_FIXING_VARIANCE, _MIN_DOMINANT_VARIANCE = 0.6, 0.15
# Noise can leave a fixed variable some variance. Its test then has this many times the error of the pair's
# own test, and can reach this z-score.
_MAX_ERROR_RATIO, _MAX_NOISE_Z = 10.0, 12.0


def check_determined_ends(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """With a close correlate in the set, one end has no variance left, so no test can refute the edge.

    The pooled matrix predicts no such separation: its ridges leave every variable some variance.
    """
    summary, is_excluded = evidence.summary, evidence.neighbourhoods.is_excluded
    is_close, keys = _compute_shared_variances(summary) > _MIN_FIXING_VARIANCE, []
    for (x, y), test in evidence.tests.dependent_tests.items():
        is_candidate = (is_close[x] | is_close[y]) & ~(is_excluded[:, x] & is_excluded[:, y])
        variables = test.key.given | {x, y}
        for rival in sorted(set(np.flatnonzero(is_candidate).tolist()) - variables):
            # A lack of records also makes a test undefined. The coverage checks handle that case.
            row_count = summary.estimate_row_count(variables | {rival})
            if row_count > parameters.MIN_ROW_SHARE * summary.estimate_row_count({x, y}):
                keys.append(TestKey(x, y, test.key.given | {rival}))
    for test in evidence.tester.run_tests(keys):
        pair = test.key.pair
        is_determined = test.verdict == Verdict.UNTESTABLE or (
            test.error > _MAX_ERROR_RATIO * evidence.moment_tests[pair].error and test.net_z < _MAX_NOISE_Z
        )
        if not is_determined or find_separating_challenge(evidence, pair):
            continue
        edge_key = evidence.tests[pair].key
        [rival] = test.key.given - edge_key.given
        yield Finding(pair, UnresolvedReason.SUBSTITUTE, (edge_key, test.key), rival)
        for end, other in (pair, pair[::-1]):
            # If `rival` has the edge instead, a set with `end` hides it.
            separation = evidence.tests[evidence.sort_pair(rival, other)]
            is_hidden = separation.verdict == Verdict.INDEPENDENT and end in separation.key.given
            if is_hidden and is_close[end, rival]:
                yield Finding(
                    separation.key.pair, UnresolvedReason.SUBSTITUTE, (separation.key, test.key), end
                )


def check_dominant_conditioners(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A discrete conditioner explains much of two categorical ends, and the study has no tables.

    Any other cause can change which level it gives them, without a main effect that would show that cause.
    The interaction then stays in both residuals, and no additive test of any set removes it.
    """
    summary = evidence.summary
    if evidence.tester.has_tables:
        return
    variables, shared_variances = summary.dictionary.variables, _compute_shared_variances(summary)
    for (x, y), test in evidence.tests.dependent_tests.items():
        if not all(map(summary.is_categorical, (x, y))):
            continue
        dominant_conditioners = [
            item
            for item in sorted(test.key.given)
            if variables[item].is_discrete and shared_variances[[x, y], item].min() > _MIN_DOMINANT_VARIANCE
        ]
        if dominant_conditioners and not find_separating_challenge(evidence, (x, y)):
            yield Finding((x, y), UnresolvedReason.INTERACTION, (test.key,), dominant_conditioners[0])


def _compute_shared_variances(summary: Summary) -> Floats:
    """Return for each pair of variables the sum of the squared correlations of their features.

    It is 0 for a declared derived variable, which has its own checks.
    """
    starts, matrix, _ = summary.correlations
    squares = np.add.reduceat(np.add.reduceat(matrix**2, starts[:-1]), starts[:-1], axis=1)
    is_undeclared = ~np.isin(np.arange(len(squares)), list(summary.inputs))
    return np.asarray(squares * np.outer(is_undeclared, is_undeclared))


def list_determined_groups(problem: Problem, is_edge: NDArray[np.bool_]) -> list[tuple[int, ...]]:
    """Regress each variable on its neighbours, by forward selection. Return each group of variables once."""
    starts, matrix, _ = problem.correlations
    owners = np.repeat(np.arange(len(starts) - 1), np.diff(starts))
    is_undeclared = ~np.isin(owners, list(problem.knowledge.inputs))
    groups = set()
    for target in np.flatnonzero(is_undeclared & (np.diff(starts) == 1)[owners]):
        features = np.append(target, np.flatnonzero(is_edge[owners[target], owners] & is_undeclared))
        residuals, group = matrix[np.ix_(features, features)], {int(owners[target])}
        # The pooled diagonal includes ridges.
        np.fill_diagonal(residuals, 1)
        for _ in range(min(_MAX_INPUT_COUNT, len(features) - 1)):
            variances = residuals.diagonal()
            pivots = np.where(variances > MAX_DETERMINED_VARIANCE, variances, np.inf)
            best = 1 + int((residuals[0] ** 2 / pivots)[1:].argmax())
            residuals = residuals - np.outer(residuals[best], residuals[best] / pivots[best])
            group.add(int(owners[features[best]]))
            if residuals[0, 0] < MAX_DETERMINED_VARIANCE:
                # Correlations from different records can contradict each other, and leave less than nothing.
                if residuals[0, 0] > -MAX_DETERMINED_VARIANCE:
                    groups.add(frozenset(group))
                break
    return sorted(tuple(sorted(group)) for group in groups if not any(other < group for other in groups))
