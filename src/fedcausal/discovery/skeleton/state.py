"""The problem that the orientation works on, and its requests for tests."""

from collections.abc import Generator
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.sets import Sets, SiteCoverage, convert_to_rows, create_singletons
from fedcausal.graph.bitsets import count_words
from fedcausal.independence.moment.covariances import Indices
from fedcausal.protocol.tester import (
    Correlations,
    Method,
    TestBatch,
    TestOutcomes,
    Verdict,
    create_batch,
)

Result = TypeVar("Result")


class Request(NamedTuple):
    batch: TestBatch
    phase: str


# A part of a search. It yields each batch that it needs and is sent the outcomes, so it never blocks.
Steps = Generator[Request, TestOutcomes, Result]


@dataclass(frozen=True)
class Problem:
    """What all replicates of a search share. Matrices span the dictionary."""

    variables: Indices
    coverage: SiteCoverage
    knowledge: IndexedKnowledge
    correlations: Correlations
    # The pairs of `variables` whose unconditional test is defined, and that test.
    is_observed: NDArray[np.bool_]
    marginals: TestOutcomes
    is_irregular: NDArray[np.bool_]
    max_depth: int
    allows_confounding: bool
    # Its threads have no effect on any result.
    pool: Executor | None = None

    @property
    def word_count(self) -> int:
        return count_words(len(self.is_observed))

    def find_determined(self, variables: Indices, sets: Sets) -> NDArray[np.bool_]:
        """Return whether each set holds all the declared inputs of the variable of its row."""
        is_determined = np.zeros(len(sets), np.bool_)
        for variable, inputs in self.knowledge.inputs.items():
            rows = np.flatnonzero(variables == variable)
            words = np.bitwise_or.reduce(create_singletons(inputs, sets.shape[1]))
            is_determined[rows] = (sets[rows] & words == words).all(axis=1)
        return is_determined


def request_tests(
    x: Indices,
    y: Indices,
    sets: Sets,
    phase: str,
    restriction: Indices | None = None,
    method: Method = Method.MOMENT,
) -> Request:
    """`restriction` has one variable or NO_VARIABLE for each test."""
    columns = None if restriction is None else restriction.astype(np.int16)[:, None]
    return Request(create_batch(x, y, convert_to_rows(sets), columns, method), phase)


def create_outcomes(*shape: int) -> TestOutcomes:
    verdicts = np.full(shape, Verdict.UNTESTABLE, np.uint8)
    return TestOutcomes._make(
        [verdicts, *np.zeros((6, *shape), np.float32), *np.zeros((2, *shape), np.bool_)]
    )


class PairTests:
    """One test for each pair. Arrays are indexed by [x, y] with x < y."""

    def __init__(self, problem: Problem) -> None:
        shape = problem.is_observed.shape
        self.is_set = np.zeros(shape, np.bool_)
        self.sets = np.zeros((*shape, problem.word_count), np.uint64)
        self.methods = np.zeros(shape, np.uint8)
        self.outcomes = create_outcomes(*shape)

    def get_tests(self, x: Indices, y: Indices) -> tuple[Sets, TestOutcomes]:
        indices = np.ravel_multi_index(order_pairs(x, y), self.is_set.shape)
        sets = self.sets.reshape(self.is_set.size, -1).take(indices, axis=0)
        return sets, TestOutcomes._make(column.take(indices) for column in self.outcomes)


def order_pairs(x: Indices, y: Indices) -> tuple[Indices, Indices]:
    return np.minimum(x, y), np.maximum(x, y)


def list_pairs(is_pair: NDArray[np.bool_]) -> tuple[Indices, Indices]:
    """Return x < y for a symmetric matrix."""
    x, y = np.nonzero(is_pair)
    return x[x < y], y[x < y]


def select_least_in_groups(groups: Indices, values: NDArray[np.floating]) -> Indices:
    if (groups[1:] > groups[:-1]).all():
        return np.arange(len(groups))
    rows = np.lexsort((values, groups))
    return rows[np.diff(groups[rows], prepend=-1) > 0]
