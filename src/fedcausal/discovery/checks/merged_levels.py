"""A level that fails the count gate or lies within the noise has no feature, so it is a hidden cause."""

from collections.abc import Iterator

import numpy as np

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.separations import find_separating_challenge
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family.verdicts import TestKey

# A merged level may move a continuous variable by this many residual deviations, and a discrete one by less.
_CONTINUOUS_SHIFT, _DISCRETE_SHIFT = 3.0, 1.5
# The levels of a large merged share would not all have such an effect.
_MAX_MERGED_SHARE = 0.04


def check_merged_levels(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The merged levels of a common neighbour could give the whole effect.

    Levels with the share p that shift the two ends by a and b give them the covariance p a b. The released
    levels say nothing about a and b, since a rare level is often the severe one.
    """
    summary, (is_linked, _, is_excluded) = evidence.summary, evidence.neighbourhoods
    is_discrete = np.array([item.is_discrete for item in summary.dictionary.variables])
    shares = np.minimum([item.omitted_share for item in summary.bases], _MAX_MERGED_SHARE) * is_discrete
    shifts = np.where(is_discrete, _DISCRETE_SHIFT, _CONTINUOUS_SHIFT)
    for (x, y), test in evidence.tests.dependent_tests.items() if shares.any() else ():
        own_shares = shares * (is_linked[x] & is_linked[y] & ~is_excluded[:, x] & ~is_excluded[:, y])
        variable = int(own_shares.argmax())
        x_variance, y_variance = (own_shares[variable] * shifts[[x, y]] ** 2).tolist()
        bound = np.sqrt(x_variance * y_variance / ((1 + x_variance) * (1 + y_variance)))
        if abs(test.effect) < bound and not find_separating_challenge(evidence, (x, y)):
            yield Finding((x, y), UnresolvedReason.MERGED_LEVELS, (test.key,), variable)
