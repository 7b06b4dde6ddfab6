"""What the sites' moments say about a fit's covariates, before any charge."""

from itertools import combinations
from typing import NamedTuple

import numpy as np

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.models import Scope
from fedcausal.effects.moments import MomentTable, invert_covariances
from fedcausal.protocol.queries import MomentQuery

# Correlations from different records need not be consistent.
_MIN_EIGENVALUE = 0.01


class Confounding(NamedTuple):
    # The strongest confounders are first, so that they get curves and products first.
    covariates: list[str]
    # The share of the exposure's variance that the covariates explain.
    explained_share: float
    # The share that each covariate explains alone.
    own_shares: dict[str, float]


def measure_confounding(scope: Scope) -> Confounding:
    """Use the pooled correlations of the variables' first features."""
    if not scope.covariates:
        return Confounding([], 0.0, {})
    dictionary, answers = (
        scope.consortium.dictionary,
        scope.consortium.read_answers(scope.cohorts, MomentQuery()),
    )
    table = MomentTable(dictionary, [item.cohort for item in scope.cohorts], answers)
    indices = list(map(dictionary.get_index, [*scope.question.names[:2], *scope.covariates]))
    matrix = np.eye(len(indices))
    for row, column in combinations(range(len(indices)), 2):
        moments = table.read_moments(np.arange(len(answers)), [indices[row], indices[column]], [1, 1])
        sums = np.tensordot(moments.record_counts, moments.covariances, 1)
        if min(sums.diagonal()) > 0:
            matrix[row, column] = matrix[column, row] = np.clip(
                sums[0, 1] / np.sqrt(sums.diagonal().prod()), -1, 1
            )
    order = np.argsort(-np.abs(matrix[:2, 2:]).sum(axis=0).round(6), kind="stable")
    values, vectors = np.linalg.eigh(matrix[2:, 2:])
    explained_share = float(((matrix[0, 2:] @ vectors) ** 2 / values.clip(_MIN_EIGENVALUE)).sum())
    own_shares = dict(zip(scope.covariates, np.square(matrix[0, 2:]).tolist(), strict=True))
    for name, index in zip(scope.covariates, indices[2:], strict=True):
        if scope.get_variable(name).type == "categorical":
            own_shares[name] = _measure_explained_share(table, indices[0], index)
    return Confounding([scope.covariates[index] for index in order], explained_share, own_shares)


def bound_complete_counts(scope: Scope) -> Array:
    """Return each cohort's fewest records with two of the question's variables.

    A covariate with a subgroup is left out, since a fit keeps the records outside it.
    """
    consortium, question = scope.consortium, scope.question
    answers = consortium.read_answers(scope.cohorts, MomentQuery())
    table = MomentTable(consortium.dictionary, [item.cohort for item in scope.cohorts], answers)
    names = [
        name
        for name in question.names
        if (name not in question.given or not consortium.list_subgroups(name))
        and any(item.get_marginal(name).missing_count for item in scope.cohorts)
    ]
    counts = np.full(len(answers), np.inf)
    for pair in combinations(map(consortium.dictionary.get_index, names), 2):
        counts = np.minimum(counts, table.read_moments(np.arange(len(answers)), pair, [1, 1]).record_counts)
    return counts


def _measure_explained_share(table: MomentTable, exposure: int, covariate: int) -> float:
    """Regress the exposure's first feature on all of the covariate's."""
    counts = table.feature_counts[:, covariate]
    moments = table.read_moments(
        np.arange(len(counts)), [exposure, covariate], [1, max(int(counts.max()), 1)]
    )
    products = moments.covariances[:, :1, 1:]
    inverses = invert_covariances(moments.covariances[:, 1:, 1:], moments.noise[:, 1:, 1:])
    shares = (products @ inverses @ products.mT)[:, 0, 0] / moments.covariances[:, 0, 0].clip(1e-12)
    return float(moments.record_counts @ shares.clip(0, 1) / max(moments.record_counts.sum(), 1))
