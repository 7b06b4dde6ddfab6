"""Repeats the search on replicates with resampled sites and simulated noise. That costs no budget."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.checks.finding import UnresolvedReason
from fedcausal.discovery.driver import Driver
from fedcausal.discovery.orientation.triples import Adjacencies
from fedcausal.discovery.run import Draft, Run, replicate_draft
from fedcausal.discovery.skeleton.state import Skeleton, Steps
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.parameters import MIN_SUPPORT, REPLICATE_COUNT
from fedcausal.protocol.tester import Tester, Verdict

# Replicates that run together. Their tests are in memory at once.
_WAVE_SIZE = 10


class Support(NamedTuple):
    """Shares of the replicates."""

    # The pair is not separated; and it also shows a dependence given every set.
    listed: Floats
    dependent: Floats
    # That dependence is also beyond the reach of the noise.
    clear: Floats


def measure_support(driver: Driver, tester: Tester, original: Draft) -> Support:
    """A replicate reuses the row-level tests of `original`, and asks for no others."""
    problem = original.skeleton.problem

    def run_replicate(replicate: int) -> Steps[NDArray[np.bool_]]:
        draft = yield from replicate_draft(original, tester.pool_correlations(replicate))
        skeleton = draft.skeleton
        is_dependent = (skeleton.weakest.outcomes.verdict == Verdict.DEPENDENT) & ~skeleton.doubtful.is_set
        is_dependent &= skeleton.is_edge
        is_clear = is_dependent & ~skeleton.find_borderline()
        shown = is_dependent | is_dependent.T, is_clear | is_clear.T
        return np.array([skeleton.is_edge, *shown])

    counts = np.zeros((len(Support._fields), *problem.is_observed.shape))
    for start in range(1, REPLICATE_COUNT + 1, _WAVE_SIZE):
        wave = range(start, min(start + _WAVE_SIZE, REPLICATE_COUNT + 1))
        counts += sum(driver.run_replicates({index: run_replicate(index) for index in wave}).values())
    return Support(*counts / REPLICATE_COUNT)


def describe_adjacencies(run: Run, support: Support) -> Adjacencies:
    """Return the status of each pair. The audit can still make an adjacent pair unresolved."""
    skeleton = run.skeleton
    # A separation is withheld if most replicates lack it, many show a dependence, or any a clear one.
    is_disputed = (support.listed > 0.5) | (1 - support.dependent <= MIN_SUPPORT) | (support.clear > 0)
    is_borderline = skeleton.find_borderline() & skeleton.weakest.is_set
    is_stable = (support.dependent >= MIN_SUPPORT) & ~(is_borderline | is_borderline.T)
    is_dependent = skeleton.weakest.outcomes.verdict == Verdict.DEPENDENT
    return Adjacencies(
        is_edge=skeleton.is_edge | (skeleton.problem.is_observed & is_disputed),
        is_dependent=is_dependent | is_dependent.T | skeleton.is_required,
        is_adjacent=run.is_certain & (is_stable | skeleton.is_required),
        is_biased=_find_biased_pairs(skeleton),
        separations=skeleton.weakest,
    )


def _find_biased_pairs(skeleton: Skeleton) -> NDArray[np.bool_]:
    """Pair each variable on which a cause interacts with every other neighbour of that cause."""
    is_biased = np.zeros_like(skeleton.is_edge)
    for x, y in np.argwhere(skeleton.first_reasons == UnresolvedReason.INTERACTION).tolist():
        is_biased[[x, y]] |= skeleton.is_edge[skeleton.findings[x, y][0].variable]
    return is_biased | is_biased.T
