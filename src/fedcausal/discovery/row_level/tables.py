"""Chooses contingency tables, and searches each for the sets that separate its pairs.

Moments miss the interactions of a discrete variable's parents. A table of the variable and its neighbours has
them all, and one answer serves every test among its variables. See journal/family-tables.md.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.orientation.marks import ARROW, Graph
from fedcausal.discovery.row_level.allowance import Allowance
from fedcausal.discovery.row_level.outcomes import RowLevelKey, list_set_members
from fedcausal.discovery.sets import find_members
from fedcausal.discovery.skeleton.state import Skeleton, list_pairs
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import MIN_PROPOSED_EFFECT, TABLE_NOISE_RATIO
from fedcausal.protocol.rowlevel_queries import MAX_CONDITIONER_COUNT, MAX_TABLE_CELL_COUNT, get_allowance
from fedcausal.protocol.tester import Method, TestOutcomes, Verdict

# The time of a test grows with the cube of X's and Y's level counts.
_MAX_END_LEVEL_COUNT = 64
# The next two limits keep a snapshot's searches above the sites' noise floor, which bounds the tables that
# share variables. See journal/bugs/searches-exhaust-noise-floor.md.
# An end with more neighbours than this conditions only on those that can explain the edge.
_MAX_UNFILTERED_NEIGHBOR_COUNT = 12
# The separation trials that condition on one variable may use this share of the allowance, and as much
# again for each edge that they restore, since moments then probably miss others too.
_MEMBER_ALLOWANCE_SHARE = 0.2


class Trial(NamedTuple):
    """A pair, and the members of a table among which its separator is sought."""

    x: int
    y: int
    members: frozenset[int]
    table: frozenset[int] = frozenset()

    def create_key(self, given: frozenset[int]) -> RowLevelKey:
        return RowLevelKey(self.x, self.y, given, self.table - given - {self.x, self.y})

    def list_first_keys(self, skeleton: Skeleton) -> list[RowLevelKey]:
        """Return the tests given all members, given each two, and given the set of a doubtful test."""
        pair = min(self.x, self.y), max(self.x, self.y)
        sets = [self.members, *map(frozenset, combinations(sorted(self.members), 2))]
        if skeleton.doubtful.is_set[pair]:
            sets.append(list_set_members(skeleton.doubtful.sets[pair]) & self.members)
        return list(map(self.create_key, sets))

    def list_next_keys(self, given: frozenset[int]) -> list[RowLevelKey]:
        return [self.create_key(given ^ {member}) for member in sorted(self.members)]


class TablePlanner:
    def __init__(self, level_counts: Indices, site_variables: NDArray[np.bool_], precisions: Floats) -> None:
        """`precisions` has, for each site, the inverse variance that one cell's noise adds to an effect."""
        self._level_counts, self._site_variables, self._precisions = level_counts, site_variables, precisions
        # For each trial's pair: the least upper bound of its last tests, or 0 if one showed no dependence.
        self._bounds: dict[tuple[int, int], float] = {}
        self._planned: set[Trial] = set()
        self._separation_trials: list[Trial] = []

    def plan_trials(
        self, skeleton: Skeleton, graph: Graph, allowance: Allowance, share: float
    ) -> list[Trial]:
        """Return new trials, the most urgent first, while `share` of the allowance covers their tables."""
        candidates = [*self._list_edge_trials(skeleton, graph)]
        if share < 1:
            # A restored edge needs a later round, in which its ends' tables can refute it.
            candidates += self._select_separation_trials(skeleton)
        trials = []
        for _, trial in sorted(candidates, key=lambda candidate: candidate[0]):
            variables = trial.members | {trial.x, trial.y}
            if trial in self._planned or self._level_counts[[trial.x, trial.y]].max() > _MAX_END_LEVEL_COUNT:
                continue
            tables = [table for table in allowance.tables if table >= variables]
            table = min(tables, key=self._compute_variance, default=variables)
            if not tables or self._compute_variance(table) > max(
                self._compute_variance(variables), self._get_variance_limit(skeleton, trial.x, trial.y)
            ):
                if not allowance.add_table(variables, share):
                    continue
                table = variables
            self._planned.add(trial)
            if not skeleton.is_edge[trial.x, trial.y]:
                self._separation_trials.append(trial)
            trials.append(trial._replace(table=table))
        return trials

    def record_outcomes(self, keys: Sequence[RowLevelKey], outcomes: TestOutcomes) -> None:
        """Tables can show a larger effect than moments do, which then allows a larger table."""
        bounds = (outcomes.effect_upper * (outcomes.verdict == Verdict.DEPENDENT)).tolist()
        self._bounds.update(
            (key[:2], bound)
            for bound, key in sorted(zip(bounds, keys, strict=True), key=lambda item: -item[0])
        )

    def _compute_variance(self, variables: frozenset[int] | Sequence[int]) -> float:
        """Return the variance that a table's noise adds to an effect, or infinity without such a table."""
        indices = list(variables)
        cell_count = math.prod(self._level_counts[indices].tolist())
        precision = math.fsum(self._precisions[self._site_variables[:, indices].all(axis=1)])
        # With a continuous variable, `cell_count` is 0.
        return cell_count / precision if precision and 0 < cell_count <= MAX_TABLE_CELL_COUNT else math.inf

    def _get_variance_limit(self, skeleton: Skeleton, x: int, y: int) -> float:
        pair = min(x, y), max(x, y)
        return (
            max(float(skeleton.weakest.outcomes.effect_upper[pair]), self._bounds.get((x, y), 0))
            / TABLE_NOISE_RATIO
        ) ** 2

    def _list_edge_trials(self, skeleton: Skeleton, graph: Graph) -> Iterator[tuple[float, Trial]]:
        """Yield each end's most relevant neighbours. An effect that is small beside theirs is urgent."""
        problem, weakest, is_discrete = skeleton.problem, skeleton.weakest, self._level_counts > 0
        associations, effects = problem.marginals.effect, weakest.outcomes.effect + weakest.outcomes.effect.T
        is_edge = skeleton.is_edge & np.outer(is_discrete, is_discrete)
        max_count = min(MAX_CONDITIONER_COUNT, problem.max_depth)
        for y, x in np.argwhere(is_edge & ~skeleton.is_required).tolist():
            is_allowed = is_edge[y] & problem.knowledge.may_precede[:, y] & (np.arange(len(is_edge)) != x)
            neighbors = np.flatnonzero(is_allowed)
            if len(neighbors) > _MAX_UNFILTERED_NEIGHBOR_COUNT:
                neighbors = neighbors[~_find_screened_neighbors(skeleton, graph, x, y, neighbors)]
            paths = np.sqrt(effects[y, neighbors] * (associations[x, neighbors] + MIN_PROPOSED_EFFECT))
            paths *= np.where(graph.marks[y, neighbors] == ARROW, 0.5, 1)
            members: list[int] = []
            explained, limit = 0.0, self._get_variance_limit(skeleton, x, y)
            for index in np.argsort(-paths, kind="stable").tolist():
                variance = self._compute_variance([x, y, *members, neighbors[index]])
                if len(members) < max_count and variance < (limit if len(members) >= 2 else math.inf):
                    members.append(int(neighbors[index]))
                    explained += float(paths[index])
            # Given one discrete variable, moments are exact.
            is_restored = skeleton.is_restored[min(x, y), max(x, y)]
            if len(members) >= 2 or (is_restored and self._compute_variance([x, y]) < math.inf):
                urgency = float(effects[x, y]) / (explained**2 + MIN_PROPOSED_EFFECT)
                yield urgency, Trial(x, y, frozenset(members))

    def _select_separation_trials(self, skeleton: Skeleton) -> Iterator[tuple[float, Trial]]:
        """Of the pairs that share a member, yield those whose effect is largest beside its bias and error."""
        outcomes = skeleton.weakest.outcomes
        max_count = round(_MEMBER_ALLOWANCE_SHARE * get_allowance(self._site_variables.sum(axis=1).max()))
        remaining_counts = np.full(len(self._level_counts), max_count)
        for x, y, members, _ in self._separation_trials:
            # A confounded trial has no outcome, and no site was asked for its table.
            if (x, y) in self._bounds:
                remaining_counts[list(members)] += max_count if skeleton.is_restored[x, y] else -1

        def compute_rank(candidate: tuple[float, Trial]) -> float:
            pair = candidate[1][:2]
            return -float(outcomes.effect[pair] / outcomes.effect_upper[pair])

        for urgency, trial in sorted(self._list_separation_trials(skeleton), key=compute_rank):
            if trial not in self._planned and remaining_counts[list(trial.members)].min() > 0:
                remaining_counts[list(trial.members)] -= 1
                yield urgency, trial

    def _list_separation_trials(self, skeleton: Skeleton) -> Iterator[tuple[float, Trial]]:
        """An effect that differs in sign between strata leaves a trace, and weak false edges near it."""
        weakest, is_discrete = skeleton.weakest, self._level_counts > 0
        is_weak = np.triu(skeleton.is_edge) & (weakest.outcomes.effect < MIN_PROPOSED_EFFECT)
        is_near = (is_weak | is_weak.T).astype(np.float32) @ skeleton.is_edge.astype(np.float32) > 0
        is_near = (is_near | is_near.T) & skeleton.problem.marginals.is_significant
        is_open = (is_near | weakest.outcomes.is_significant) & np.outer(is_discrete, is_discrete)
        # A bound of 0 means that the set fixes a derived end, so no table could show a dependence.
        is_open &= weakest.outcomes.effect_upper > 0
        is_open &= skeleton.is_separated & (weakest.methods == Method.MOMENT)
        for x, y in np.column_stack(list_pairs(is_open)).tolist():
            members = list_set_members(weakest.sets[x, y])
            if self._compute_variance([x, y, *members]) == math.inf or len(members) > MAX_CONDITIONER_COUNT:
                members = frozenset(member for member in members if skeleton.is_edge[member, [x, y]].any())
            if (
                0 < len(members) <= MAX_CONDITIONER_COUNT
                and self._compute_variance([x, y, *members]) < math.inf
            ):
                effect, upper = weakest.outcomes.effect[x, y], weakest.outcomes.effect_upper[x, y]
                urgency = -effect if weakest.outcomes.is_significant[x, y] else 1 - effect / upper
                yield float(urgency), Trial(x, y, members)


def _find_screened_neighbors(
    skeleton: Skeleton, graph: Graph, x: int, y: int, neighbors: Indices
) -> NDArray[np.bool_]:
    """Return which `neighbors` of y are separated from x, with y as a non-collider between the two.

    Such a variable depends on x through y, so it is no mediator or common cause of x and y.
    """
    separators = skeleton.weakest.sets[np.minimum(x, neighbors), np.maximum(x, neighbors)]
    is_noncollider = find_members(separators, np.full_like(neighbors, y)) | (
        graph.marks[y, neighbors] == ARROW
    )
    return np.asarray(skeleton.is_separated[x, neighbors] & is_noncollider)
