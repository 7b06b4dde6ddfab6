"""Chooses the edges whose tests are repeated as regressions at the sites."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.checks.colliders import ColliderProbe, list_collider_probes
from fedcausal.discovery.checks.interactions import list_interaction_probes
from fedcausal.discovery.orientation.marks import ARROW, Graph
from fedcausal.discovery.row_level.allowance import Allowance
from fedcausal.discovery.row_level.outcomes import RowLevelKey, convert_keys, request_keys
from fedcausal.discovery.sets import convert_to_rows
from fedcausal.discovery.skeleton.state import Skeleton, Steps, list_pairs
from fedcausal.independence.parameters import MIN_CURVED_CORRELATION, MIN_PROPOSED_EFFECT
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.rowlevel_queries import (
    MAX_CONDITIONER_COUNT,
    RowLevelQuery,
    is_table_query,
    is_within_limits,
)
from fedcausal.protocol.tester import Method, Verdict

# In each round trip, this many collider probes precede the other regressions.
_MAX_COLLIDER_COUNT = 2


class RegressionPlanner:
    def __init__(self, dictionary: Dictionary) -> None:
        self._dictionary = dictionary
        self._planned: list[RowLevelKey] = []

    def plan_keys(
        self,
        skeleton: Skeleton,
        is_parent: NDArray[np.bool_],
        graph: Graph,
        allowance: Allowance,
        share: float,
    ) -> Steps[list[RowLevelKey]]:
        """Return new tests of the edges whose effect is small beside what their conditioners explain."""
        problem, size = skeleton.problem, len(skeleton.is_edge)
        probes = [] if self._planned else list_interaction_probes(skeleton)
        colliders = self._select_new_probes((yield from list_collider_probes(skeleton, is_parent, graph)))
        probes += [probe.key for probe in colliders if probe.is_plausible][:_MAX_COLLIDER_COUNT]
        keys = list(_list_keys(skeleton, is_parent, graph))
        skeleton.doubting_tests |= {probe.key[:3] for probe in colliders} - {key[:3] for key in keys}
        keys = [*probes, *keys, *(probe.key for probe in colliders)]
        keys = list(filter(self._is_new_regression, dict.fromkeys(keys)))
        x, y, sets = convert_keys(keys, size)
        is_valid = ~(skeleton.find_determined(x, sets) | skeleton.find_determined(y, sets))
        rows = np.flatnonzero(is_valid & (problem.coverage.count_holders(x, y, sets) > 0))
        keys, x, y, given = [keys[row] for row in rows], x[rows], y[rows], convert_to_rows(sets[rows])
        moments = yield request_keys(keys, size, Method.MOMENT)
        skeleton.record_tests(x, y, sets[rows], moments)
        # Interactions and selection create an effect only through conditioners that both ends depend on.
        associations = problem.marginals.effect.astype(np.float64)
        paths = np.sqrt(associations[x[:, None], given] * associations[y[:, None], given]) * (given >= 0)
        explained = np.cumsum(np.pad(paths, ((0, 0), (1, 0))), axis=1)[:, -1] ** 2
        ratios = moments.effect / (explained + MIN_PROPOSED_EFFECT)
        ratios[[key in probes for key in keys]] = 0
        # Where moments find an end fixed, a regression would only compare its own errors.
        is_useful = (
            skeleton.is_edge[x, y] & (moments.verdict != Verdict.UNTESTABLE) & (moments.effect_upper < 1)
        )
        is_useful &= (explained > 0) | (moments.verdict == Verdict.INDEPENDENT)
        # A regression has too little power against a U-shape to contradict one.
        is_useful &= ~(
            moments.is_nonlinear & (moments.effect_lower > 0) & (moments.effect > MIN_CURVED_CORRELATION)
        )
        # Moments lack a conditioner's variance within a subgroup, so they can fail where a regression works.
        for _, is_member in problem.knowledge.subgroups:
            is_useful |= is_member[x] & is_member[y] & skeleton.is_edge[x, y] & (explained > 0)
        rows = np.flatnonzero(is_useful)[np.argsort(ratios[is_useful], kind="stable")]
        for row in rows.tolist():
            allowance.add_regression(keys[row], share)
        keys = [
            key for key in allowance.regressions if skeleton.is_edge[key[:2]] and key not in self._planned
        ]
        self._planned += keys
        return keys

    def _select_new_probes(self, probes: list[ColliderProbe]) -> list[ColliderProbe]:
        """Return each edge's first probe that is a new regression."""
        selected: dict[tuple[int, int], ColliderProbe] = {}
        for probe in probes:
            if self._is_new_regression(probe.key):
                selected.setdefault(probe.key[:2], probe)
        return list(selected.values())

    def _is_new_regression(self, key: RowLevelKey) -> bool:
        x, y, *given = (self._dictionary.names[variable] for variable in (key.x, key.y, *key.given))
        query = RowLevelQuery(x, y, tuple(given))
        is_regression = is_within_limits(self._dictionary, query) and not is_table_query(
            self._dictionary, query
        )
        return is_regression and key not in self._planned


def _list_keys(skeleton: Skeleton, is_parent: NDArray[np.bool_], graph: Graph) -> Iterator[RowLevelKey]:
    """Yield each edge with its weakest test's set, and with each end's possible parents."""
    associations = skeleton.problem.marginals.effect
    may_be_parent = skeleton.is_edge & (graph.marks != ARROW)
    # Many neighbours with circles may all be children, which as proxies would hide their parent's edge.
    has_few = may_be_parent.sum(axis=1, keepdims=True) <= 3
    is_member = may_be_parent & (has_few | is_parent | (graph.marks.T == ARROW))
    pairs = list_pairs(skeleton.is_edge & ~skeleton.is_required)
    max_count = min(MAX_CONDITIONER_COUNT, skeleton.problem.max_depth)
    for x, y, tested in zip(*pairs, convert_to_rows(skeleton.weakest.sets[pairs]), strict=True):
        pools = [np.flatnonzero(is_member[b]) for a, b in ((x, y), (y, x)) if may_be_parent[b, a]]
        for pool in (tested[tested >= 0], *pools):
            pool = pool[(pool != x) & (pool != y)]
            given = pool[np.argsort(-associations[x, pool] * associations[y, pool], kind="stable")]
            yield RowLevelKey(int(x), int(y), frozenset(given[:max_count].tolist()))
