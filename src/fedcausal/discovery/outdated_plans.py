"""Finds the plans that were derived from other relations than those of the roster's records.

The start coefficients of a plan's first round are the slopes in its sources' records. A refresh from the same
population keeps them, and the correction of a wrong export does not. See journal/plans-that-no-longer-fit.md.
"""

import math
from collections.abc import Iterator, Mapping
from concurrent.futures import Executor

import numpy as np

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.pinning import resolve_orders
from fedcausal.discovery.skeleton.parent_selection import propose_parents
from fedcausal.discovery.skeleton.start_values import estimate_coefficients
from fedcausal.independence.family import parameters
from fedcausal.independence.family.answered_rounds import PlanOrders
from fedcausal.independence.family.design import RoundDesign
from fedcausal.independence.family.terms import FeatureId
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.moment.summary import Summary
from fedcausal.numerics.linear_algebra import multiply

# Of the deviation of a family's change in prediction, relative to that of its response.
_MIN_CHANGE = 0.04


def find_changed_variables(
    tester: Tester, knowledge: IndexedKnowledge, pool: Executor | None
) -> dict[int, frozenset[int]]:
    """Return the `AnsweredRound.changed_variables` of each plan that has any, by its index."""
    designs = {
        item.plan_index: item.design
        for item in tester.coverage.rounds.values()
        if item.has_replaced_sources and not item.has_lost_sources and not item.round_index
    }
    return {
        index: variables
        for index, design in designs.items()
        if (variables := frozenset(_list_changed_variables(tester, knowledge, design, pool)))
    }


def _list_changed_variables(
    tester: Tester, knowledge: IndexedKnowledge, design: RoundDesign, pool: Executor | None
) -> Iterator[int]:
    """`design` is a first round. A further parent that its derivation would now choose had no slope."""
    if design.orders is None:
        return
    variables = tester.variables.tolist()
    orders = resolve_orders(tester.summary, knowledge, variables, [PlanOrders(design.orders, 0, True)], pool)
    parents = propose_parents(tester, orders, dict.fromkeys(orders.consensus, frozenset()))
    positions = {variable: index for index, variable in enumerate(variables)}
    order = [positions[item] for item in design.orders.consensus if item in positions]
    for regression, families in zip(design.regressions, design.families, strict=True):
        if not families or not positions.keys() >= {regression.child, *regression.members}:
            continue
        child, family = positions[regression.child], families[0]
        members = frozenset(positions[item] for item in regression.members & family.variables)
        if not regression.is_challenge:
            earlier = parents[child].intersection(order[: order.index(child)])
            members |= earlier.difference(map(positions.get, regression.members))
        slopes = {
            positions[term[0].variable]: value
            for term, value in zip(family.terms, family.coefficients.tolist(), strict=True)
            if len(term) == 1 and term[0].position == 0 and term[0].variable in regression.members
        }
        if _has_changed(tester.summary, child, members, slopes):
            yield from (child, *members)


def _has_changed(summary: Summary, child: int, members: frozenset[int], slopes: Mapping[int, float]) -> bool:
    """`slopes` are of first features. The contrasts of a categorical variable differ between summaries."""
    compared = [item for item in sorted(members) if not summary.is_categorical(item)]
    if summary.is_categorical(child) or not compared:
        return False
    current = estimate_coefficients(summary, FeatureId(child, 0), members, ())
    changes = np.array([current[FeatureId(item, 0),] - slopes.get(item, 0.0) for item in compared])
    starts, matrix, errors = summary.correlations
    rows, deviation = starts[compared], summary.deviations[child]
    variance = math.fsum(changes * multiply(matrix[np.ix_(rows, rows)], changes)) * deviation * deviation
    # The sources' estimates had about the same errors.
    noise_variance = 2 * math.fsum(errors[starts[child], rows] ** 2)
    return bool(variance > _MIN_CHANGE**2 + parameters.INDEPENDENT_Z**2 * noise_variance)
