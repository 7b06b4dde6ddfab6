"""Ranks a fit's covariates by the sites' moments, so that the strongest confounders get products first."""

import numpy as np

from fedcausal.effects.models import Scope
from fedcausal.effects.moments import MomentTable, create_subgroups
from fedcausal.protocol.queries import MomentQuery


def rank_covariates(scope: Scope) -> list[str]:
    """Sort by the correlations of each covariate's first feature with the exposure's and the outcome's."""
    if len(scope.covariates) < 3:
        return scope.covariates
    dictionary, names = scope.consortium.dictionary, [*scope.question.names[:2], *scope.covariates]
    answers = scope.consortium.read_answers(scope.cohorts, MomentQuery())
    table = MomentTable(dictionary, [item.cohort for item in scope.cohorts], answers)
    moments = table.read_moments(
        np.arange(len(answers)),
        list(map(dictionary.get_index, names)),
        [1] * len(names),
        create_subgroups(len(answers), len(names)),
    )
    deviations = np.sqrt(np.einsum("cii->ci", moments.covariances).clip(1e-12))
    correlations = moments.covariances[:, :2, 2:] / deviations[:, :2, None] / deviations[:, None, 2:]
    strengths = np.abs(np.tensordot(moments.record_counts, correlations.clip(-1, 1), 1)).sum(axis=0)
    return [scope.covariates[index] for index in np.argsort(-strengths, kind="stable")]
