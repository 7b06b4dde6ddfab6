"""Repeats the search on replicates with resampled sites and simulated noise. That costs no budget."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.driver import Driver
from fedcausal.discovery.orientation.fixpoint import Orientation, restrict_orientation
from fedcausal.discovery.orientation.marks import ARROW, KNOWLEDGE_REQUIRED, TAIL
from fedcausal.discovery.run import Draft, finish_graph, replicate_draft
from fedcausal.discovery.skeleton.state import Steps
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.parameters import MIN_SUPPORT
from fedcausal.protocol.tester import Tester, Verdict

REPLICATE_COUNT = 20
# Replicates that run together. Their tests are in memory at once.
_WAVE_SIZE = 10


class Support(NamedTuple):
    """Shares of the replicates. A mark is at b for [a, b]."""

    # The pair is not separated; and it also shows a dependence given every set.
    listed: Floats
    dependent: Floats
    # That dependence is also beyond the reach of the noise.
    clear: Floats
    arrows: Floats
    tails: Floats


def measure_support(driver: Driver, tester: Tester, original: Draft) -> Support:
    """A replicate reuses the row-level tests of `original`, and asks for no others."""
    problem = original.skeleton.problem

    def run_replicate(replicate: int) -> Steps[NDArray[np.bool_]]:
        draft = yield from replicate_draft(original, tester.pool_correlations(replicate))
        skeleton, orientation, _, _ = yield from finish_graph(draft)
        is_dependent = (skeleton.weakest.outcomes.verdict == Verdict.DEPENDENT) & ~skeleton.doubtful.is_set
        is_dependent &= skeleton.is_edge
        is_clear = is_dependent & ~skeleton.find_borderline()
        shown = is_dependent | is_dependent.T, is_clear | is_clear.T
        marks = orientation.graph.marks
        return np.array([skeleton.is_edge, *shown, marks == ARROW, marks == TAIL])

    counts = np.zeros((len(Support._fields), *problem.is_observed.shape))
    for start in range(1, REPLICATE_COUNT + 1, _WAVE_SIZE):
        wave = range(start, min(start + _WAVE_SIZE, REPLICATE_COUNT + 1))
        counts += sum(driver.run_replicates({index: run_replicate(index) for index in wave}).values())
    return Support(*counts / REPLICATE_COUNT)


def dispute_marks(support: Support, rivals: Sequence[Draft]) -> Support:
    """Remove the support of each mark whose opposite the graphs of other orders have."""

    def remove_disputed(shares: Floats, opposite: int) -> Floats:
        objections = [rival.graph.marks == opposite for rival in rivals]
        return np.where(np.any(objections, axis=0), 0, shares)

    return support._replace(
        arrows=remove_disputed(support.arrows, TAIL), tails=remove_disputed(support.tails, ARROW)
    )


def select_marks(orientation: Orientation, support: Support) -> Orientation:
    """Keep each mark that is knowledge, or has enough support and follows from such marks."""
    graph, reasons, *_ = orientation
    ends = graph.sources, graph.heads
    shares = np.where(graph.marks[ends] == ARROW, support.arrows[ends], support.tails[ends])
    is_knowledge = reasons.entries[:, 0] >= KNOWLEDGE_REQUIRED
    return restrict_orientation(orientation, (shares >= MIN_SUPPORT) | is_knowledge)
