"""Ranks a fit's covariates by the sites' moments, so that the strongest confounders get products first."""

import math

import numpy as np

from fedcausal.effects.models import Scope
from fedcausal.effects.moments import MomentTable
from fedcausal.protocol.queries import MomentQuery


def rank_covariates(scope: Scope) -> list[str]:
    """Sort by the correlations of each covariate's first feature with the exposure's and the outcome's."""
    if len(scope.covariates) < 3:
        return scope.covariates
    dictionary, answers = (
        scope.consortium.dictionary,
        scope.consortium.read_answers(scope.cohorts, MomentQuery()),
    )
    table = MomentTable(dictionary, [item.cohort for item in scope.cohorts], answers)

    def measure_correlation(*names: str) -> float:
        moments = table.read_moments(np.arange(len(answers)), list(map(dictionary.get_index, names)), [1, 1])
        sums = np.tensordot(moments.record_counts, moments.covariances, 1)
        return abs(float(sums[0, 1])) / math.sqrt(max(sums[0, 0] * sums[1, 1], 1e-12))

    ends = scope.question.exposure, scope.question.outcome
    return sorted(scope.covariates, key=lambda name: -sum(measure_correlation(name, end) for end in ends))
