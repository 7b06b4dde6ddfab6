"""The adjacencies of a search, with the tests behind them."""

from collections import defaultdict
from collections.abc import Generator
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.search import Proposal
from fedcausal.discovery.sets import Sets, SiteCoverage, convert_to_rows, create_singletons
from fedcausal.graph.bitsets import count_words
from fedcausal.independence.moment.covariances import Indices
from fedcausal.independence.parameters import (
    MAX_CHANCE_CANCELLATION,
    MAX_PROPOSED_BOUND,
    MIN_PROPOSED_EFFECT,
    NOTABLE_Z,
    POWER_LOSS_RATIO,
)
from fedcausal.protocol.tester import (
    NO_VARIABLE,
    Correlations,
    Method,
    Omissions,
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
    # By total association. Ties between orders or sites follow these, so that names decide nothing.
    ranks: Indices
    coverage: SiteCoverage
    knowledge: IndexedKnowledge
    # Those of replicate 0.
    correlations: Correlations
    # The pairs of `variables` whose unconditional test is defined, and that test.
    is_observed: NDArray[np.bool_]
    marginals: TestOutcomes
    is_discrete: NDArray[np.bool_]
    # As declared, so 0 for a continuous variable.
    level_counts: NDArray[np.int64]
    # See `Tester`.
    deviations: NDArray[np.float64]
    is_irregular: NDArray[np.bool_]
    omissions: Omissions
    min_effect: float
    max_depth: int
    allows_confounding: bool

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
        # Of the pairs whose method is ROW_LEVEL.
        self.restrictions: dict[tuple[int, int], frozenset[int]] = {}

    def store_tests(
        self, x: Indices, y: Indices, sets: Sets, outcomes: TestOutcomes, method: Method = Method.MOMENT
    ) -> None:
        """Each pair may occur once."""
        pairs = order_pairs(x, y)
        self.is_set[pairs], self.sets[pairs], self.methods[pairs] = True, sets, method
        self.outcomes.store_rows(pairs, outcomes)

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


def select_least(x: Indices, y: Indices, values: NDArray[np.floating]) -> Indices:
    """Return the row of each pair's least value."""
    low, high = order_pairs(x, y)
    return select_least_in_groups(low << 16 | high, values)


def select_least_in_groups(groups: Indices, values: NDArray[np.floating]) -> Indices:
    if (groups[1:] > groups[:-1]).all():
        return np.arange(len(groups))
    rows = np.lexsort((values, groups))
    return rows[np.diff(groups[rows], prepend=-1) > 0]


class Skeleton:
    def __init__(self, problem: Problem, proposal: Proposal) -> None:
        self.problem, self.is_proposed = problem, proposal.is_parent | proposal.is_parent.T
        # [effect, cause]: the proposed parents that `test_parents` keeps.
        self.is_confirmed = proposal.is_parent
        # Each variable's index in the proposed order.
        self.positions = np.zeros(len(problem.is_observed), np.int64)
        self.positions[proposal.order] = np.arange(len(proposal.order))
        is_selected = np.isin(np.arange(len(problem.is_observed)), problem.variables)
        self.is_required = problem.knowledge.is_required | problem.knowledge.is_required.T
        self.is_required &= np.outer(is_selected, is_selected)
        self.is_edge = problem.is_observed | self.is_required
        # The test that separated the pair, or else its weakest.
        self.weakest = PairTests(problem)
        # A test without a verdict whose set could separate the edge.
        self.doubtful = PairTests(problem)
        # For x < y: a table shows a dependence that moments miss, so no moment test can refute it.
        self.is_restored = np.zeros_like(self.is_edge)
        # A row-level test that could have separated the pair was skipped for lack of quota.
        self.has_skipped_test = np.zeros_like(self.is_edge)
        # For x < y: every finding of the checks. Each cites the pair's weakest test, by x, y and its set.
        self.findings = defaultdict[tuple[int, int], list[Finding[tuple[int, int, frozenset[int]]]]](list)
        # The code of each pair's first finding, which the graph publishes.
        self.first_reasons = np.zeros(self.is_edge.shape, np.int16)
        # For x < y: the members of the sets given which a row-level test shows a dependence.
        self.confirming_sets = np.zeros_like(self.weakest.sets)
        # Those sets, by x and y.
        self.confirming_tests = defaultdict[tuple[int, int], list[frozenset[int]]](list)
        # These row-level tests remove no edge, since their sets may hold a common effect that cancels it.
        self.doubting_tests: set[tuple[int, int, frozenset[int]]] = set()
        # The effect of each row-level test, plus two standard errors, by x, y and the set.
        self.row_level_effects: dict[tuple[int, int, frozenset[int]], float] = {}

    @property
    def is_separated(self) -> NDArray[np.bool_]:
        return self.problem.is_observed & ~self.is_edge

    def add_findings(
        self, x: Indices, y: Indices, code: UnresolvedReason, variables: Indices | int = NO_VARIABLE
    ) -> None:
        """Record a finding for each pair that is not a required edge."""
        rows = ~self.is_required[x, y]
        pairs = order_pairs(x[rows], y[rows])
        columns = *pairs, np.broadcast_to(variables, x.shape)[rows], convert_to_rows(self.weakest.sets[pairs])
        # Of the rows of one pair, the last has priority.
        for low, high, variable, given in zip(*(column[::-1].tolist() for column in columns), strict=True):
            key = low, high, frozenset(given) - {NO_VARIABLE}
            finding = Finding((low, high), code, (key,), None if variable == NO_VARIABLE else variable)
            self.findings[low, high].append(finding)
            self.first_reasons[low, high] = self.findings[low, high][0].code

    def clear_findings(self) -> None:
        self.findings.clear()
        self.first_reasons[:] = UnresolvedReason.NONE

    def restore_doubted_pairs(self) -> None:
        self.is_edge |= (self.first_reasons + self.first_reasons.T) != UnresolvedReason.NONE

    def find_remainders(self, x: Indices, y: Indices, outcomes: TestOutcomes) -> NDArray[np.bool_]:
        """Return which tests of a proposed edge leave an effect that only their margin excuses."""
        floors = np.maximum(MIN_PROPOSED_EFFECT / 2, self.problem.marginals.effect[x, y] / 10)
        return self.is_proposed[x, y] & (outcomes.effect > np.maximum(2 * outcomes.error, floors))

    def find_borderline(self) -> NDArray[np.bool_]:
        """Return, for x < y, whether another draw of the noise could make the weakest test independent."""
        weakest = self.weakest.outcomes
        return weakest.effect_lower - self.problem.min_effect < NOTABLE_Z * weakest.noise_error

    def record_tests(self, x: Indices, y: Indices, sets: Sets, outcomes: TestOutcomes) -> None:
        """Remove the edges that a moment test separates, unless required. All pairs must be edges."""
        rows = np.flatnonzero(~self.is_restored[order_pairs(x, y)])
        x, y, sets, outcomes = x[rows], y[rows], sets[rows], outcomes.select_rows(rows)
        previous = self.weakest.get_tests(x, y)[1]
        shown = np.where(previous.verdict == Verdict.DEPENDENT, previous.effect, np.inf)
        # A separation needs the power to see the dependence that the pair has shown. A proposed edge needs
        # more: one of its sets lands near 0 by chance with a probability of about the bound over the effect.
        is_proposed = self.is_proposed[x, y]
        limits = shown * np.where(is_proposed, MAX_CHANCE_CANCELLATION, POWER_LOSS_RATIO)
        # The empty set is not the best of several, so it has fewer chances.
        limits[is_proposed & ~sets.any(axis=1)] *= 2
        limits[is_proposed & (shown == np.inf)] = MAX_PROPOSED_BOUND
        is_weak = (outcomes.effect_upper > limits) | self.find_remainders(x, y, outcomes)
        # Leaving out a site does not refute a dependence that the sites share given another set.
        is_weak |= outcomes.site_specific & (shown < np.inf)
        is_weak &= outcomes.verdict == Verdict.INDEPENDENT
        verdicts = np.where(is_weak, np.uint8(Verdict.INCONCLUSIVE), outcomes.verdict)
        weighed = outcomes._replace(verdict=verdicts)
        ranks = _rank_outcomes(weighed)
        rows = select_least(x, y, ranks)
        is_weaker = ranks[rows] < _rank_outcomes(previous.select_rows(rows))
        rows = rows[is_weaker | ~self.weakest.is_set[order_pairs(x[rows], y[rows])]]
        self.weakest.store_tests(x[rows], y[rows], sets[rows], weighed.select_rows(rows))
        rows = rows[(verdicts[rows] == Verdict.INDEPENDENT) & ~self.is_required[x[rows], y[rows]]]
        self.is_edge[x[rows], y[rows]] = self.is_edge[y[rows], x[rows]] = False
        # After a dependence, only a test with under half of it is a reason for doubt.
        is_contrary = 2 * outcomes.effect < shown
        is_doubtful = (verdicts >= Verdict.INCONCLUSIVE) & (is_contrary | (shown == np.inf))
        rows = np.flatnonzero(is_doubtful & self.is_edge[x, y])
        pairs = order_pairs(x[rows], y[rows])
        is_tighter = outcomes.effect_upper[rows] < self.doubtful.outcomes.effect_upper[pairs]
        rows = rows[is_tighter | ~self.doubtful.is_set[pairs]]
        rows = rows[select_least(x[rows], y[rows], outcomes.effect_upper[rows])]
        self.doubtful.store_tests(x[rows], y[rows], sets[rows], outcomes.select_rows(rows))

    def record_separations(self, x: Indices, y: Indices, sets: Sets, outcomes: TestOutcomes) -> None:
        """Record only the independent tests, of sets that say nothing by leaving a dependence."""
        rows = np.flatnonzero(outcomes.verdict == Verdict.INDEPENDENT)
        self.record_tests(x[rows], y[rows], sets[rows], outcomes.select_rows(rows))

    def find_determined(self, variables: Indices, sets: Sets) -> NDArray[np.bool_]:
        return self.problem.find_determined(variables, sets)


def _rank_outcomes(outcomes: TestOutcomes) -> NDArray[np.float32]:
    """Independent tests come first, by their upper bound. Then dependent ones by their lower bound."""
    is_dependent = outcomes.verdict == Verdict.DEPENDENT
    bounds = np.where(is_dependent, outcomes.effect_lower, outcomes.effect_upper)
    return bounds + 2 * outcomes.verdict.astype(np.float32)
