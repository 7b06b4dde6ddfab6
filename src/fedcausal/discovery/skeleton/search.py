"""Applies the plan's rounds: one tests the proposed parents, and one repairs and challenges them."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.orders import Orders
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.omitted_terms import OmittedTerms
from fedcausal.discovery.skeleton.parent_selection import propose_parents, select_parents
from fedcausal.independence.family.design import Regression
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.family.verdicts import TestKey
from fedcausal.independence.moment.surrogate import compute_shifts


def gather_evidence(tester: Tester, knowledge: IndexedKnowledge, orders: Orders) -> Evidence:
    """Select the parents by moment tests, and then within the families of each round that the plan has."""
    declared = {y: _list_declared(knowledge, y) for y in orders.consensus}
    evidence = Evidence(tester, knowledge, orders, propose_parents(tester, orders, declared))
    for indices in tester.rounds:
        evidence = _apply_round(evidence, {index: tester.regressions[index] for index in indices})
    return evidence


def _list_declared(knowledge: IndexedKnowledge, y: int) -> frozenset[int]:
    return frozenset(np.flatnonzero(knowledge.is_required[:, y]).tolist())


def _apply_round(evidence: Evidence, regressions: Mapping[int, Regression]) -> Evidence:
    """`regressions` are by index. A search with another order or roster than the plan's can use only some."""
    positions = {variable: position for position, variable in enumerate(evidence.order)}
    regression_indices, challenge_keys = defaultdict[int, dict[int, int]](dict), list(evidence.challenge_keys)
    for index, regression in regressions.items():
        y = regression.child
        tested = [x for x in sorted(regression.tested) if positions[x] < positions[y]]
        if regression.is_challenge:
            challenge_keys += [
                TestKey(x, y, regression.members - {x}, index) for x in sorted(regression.tested)
            ]
        elif all(positions[member] < positions[y] for member in regression.members):
            regression_indices[y] |= {x: index for x in tested if _has_parents(evidence, regression, x)}
    parents, parent_keys = dict(evidence.parents), list(evidence.parent_keys)
    omitted_terms = OmittedTerms(
        evidence.tester,
        evidence.order,
        [index for own in regression_indices.values() for index in own.values()],
    )
    selections = {
        y: select_parents(
            evidence.tester, y, own_indices, parents[y], _list_declared(evidence.knowledge, y), omitted_terms
        )
        for y, own_indices in regression_indices.items()
        if own_indices
    }
    for y, (own_parents, tests) in evidence.tester.run_steps(selections).items():
        parents[y] = own_parents
        parent_keys += [test.key for test in tests]
    return replace(evidence, parents=parents, parent_keys=parent_keys, challenge_keys=challenge_keys)


def _has_parents(evidence: Evidence, regression: Regression, x: int) -> bool:
    """Return whether `regression` has all parents that move the test of `x` by more than its error."""
    y, summary = regression.child, evidence.summary
    given = evidence.parents[y] - {x}
    if not (omitted := sorted(given - regression.variables)):
        return True
    starts, _, errors = summary.correlations
    return bool(np.abs(compute_shifts(summary, x, y, given)[omitted]).sum() < errors[starts[x], starts[y]])
