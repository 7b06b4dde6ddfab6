"""Finds the variables that a few others nearly determine, although the dictionary declares no derivation."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.skeleton.state import Problem
from fedcausal.independence.parameters import MAX_DETERMINED_VARIANCE

_MAX_INPUT_COUNT = 4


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
