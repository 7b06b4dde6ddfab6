"""Finds the plans that were derived from other relations than those of the roster's records.

The start coefficients of a plan's first round are the slopes in its sources' records. A refresh from the same
population keeps them, and the correction of a wrong export does not. See journal/plans-that-no-longer-fit.md.
"""

import math
from collections.abc import Iterator, Mapping
from concurrent.futures import Executor
from typing import cast

import numpy as np

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.pinning import resolve_orders
from fedcausal.discovery.skeleton.parent_selection import propose_parents
from fedcausal.discovery.skeleton.start_values import estimate_coefficients
from fedcausal.independence.family import parameters
from fedcausal.independence.family.answered_rounds import PlanOrders
from fedcausal.independence.family.design import RoundDesign
from fedcausal.independence.family.terms import FeatureId, IndexedFamily
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.moment.bases import Basis
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.parameters import MIN_PROPOSED_EFFECT
from fedcausal.numerics.linear_algebra import compute_norm, multiply, solve
from fedcausal.protocol.family_queries import Levels

# Of the deviation of a family's change in prediction, relative to that of its response.
_MIN_CHANGE = 0.02
# A member's slope has changed if it differs by this share of the larger one, as with a reversed coding in a
# fifth of the records. The plan chooses products by the slopes' ranks, which a smaller drift barely moves.
_MIN_RELATIVE_CHANGE = 0.4
# Of two contrasts whose products with another variable remove about the same confounding.
_MIN_CONTRAST_CORRELATION = 0.95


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


def has_changed_contrast(tester: Tester, regression_index: int, variable: int) -> bool:
    """Return whether a categorical member's first contrast, which its products have, is not the roster's."""
    if not tester.summary.is_categorical(variable):
        return False
    index, design = int(tester.variables[variable]), tester.coverage.rounds[regression_index].design
    bases = (family.bases[index] for group in design.families for family in group if index in family.bases)
    if (basis := next(bases, None)) is None:
        return False
    correlations = _regress_contrasts(tester.summary.bases[variable], basis)
    return bool(abs(correlations[0, 0]) < _MIN_CONTRAST_CORRELATION)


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
        visible = {item: positions[item] for item in (regression.child, *regression.members)}
        for item in families if members else ():
            if changed := _list_changed_members(tester.summary, item, visible, members):
                yield from (child, *changed)


def _list_changed_members(
    summary: Summary, family: IndexedFamily, positions: Mapping[int, int], members: frozenset[int]
) -> list[int]:
    """`positions` has the summary's index of the family's child and of its members."""
    child = positions[family.response.variable]
    bases = {positions[item]: basis for item, basis in family.bases.items() if item in positions}
    slopes = {
        FeatureId(positions[term[0].variable], term[0].position): value
        for term, value in zip(family.terms, family.coefficients.tolist(), strict=True)
        if len(term) == 1 and term[0].variable in positions
    }
    # Each summary has its own contrasts of a categorical variable.
    loadings = [1.0]
    if summary.is_categorical(child):
        loadings = _regress_contrasts(summary.bases[child], bases[child])[
            :, family.response.position
        ].tolist()
    estimates = [
        (loading, estimate_coefficients(summary, FeatureId(child, position), members, ()))
        for position, loading in enumerate(loadings[: len(summary.list_rows([child]))])
    ]

    def estimate_slope(feature: FeatureId) -> float:
        return math.fsum(loading * coefficients[feature,] for loading, coefficients in estimates)

    starts, matrix, errors = summary.correlations
    rows, changes, changed, deviation = list[int](), list[float](), list[int](), summary.deviations[child]
    for member in sorted(members):
        is_categorical = summary.is_categorical(member)
        own_rows = summary.list_rows([member])[: None if is_categorical else 1]
        new = np.array([estimate_slope(FeatureId(member, position)) for position in range(len(own_rows))])
        old = np.array([slopes.get(FeatureId(member, 0), 0.0)])
        if is_categorical and member in bases:
            correlations = _regress_contrasts(summary.bases[member], bases[member])
            features = (FeatureId(member, position) for position in range(correlations.shape[1]))
            old = multiply(correlations, np.array([slopes.get(feature, 0.0) for feature in features]))
        difference = new - old[: len(new)]
        # Whether a derivation proposes a weak parent is a matter of noise.
        min_change = _MIN_CHANGE if FeatureId(member, 0) in slopes else MIN_PROPOSED_EFFECT
        min_change = max(min_change / deviation, _MIN_RELATIVE_CHANGE * max(map(compute_norm, (new, old))))
        if compute_norm(difference) > min_change:
            changed.append(member)
        changes += difference.tolist()
        rows += own_rows
    vector = np.array(changes)
    variance = math.fsum(vector * multiply(matrix[np.ix_(rows, rows)], vector)) * deviation * deviation
    # The sources' estimates had about the same errors.
    noise_variance = 2 * math.fsum(errors[starts[child], rows] ** 2)
    return changed if variance > _MIN_CHANGE**2 + parameters.INDEPENDENT_Z**2 * noise_variance else []


def _regress_contrasts(new: Basis, old: Basis) -> Floats:
    """Regress each contrast of `old`, in columns, on those of `new`."""
    new_values, old_values = (
        np.array([cast(Levels, feature).values for feature in basis.features]) for basis in (new, old)
    )
    # These are the levels' shares, if the orthonormal basis is complete.
    weights = 1 / (1 + (new_values * new_values).sum(axis=0))
    rows = np.vstack([np.ones(len(weights)), new_values])
    weighted = rows * weights
    gram = multiply(weighted, rows.T) + 1e-9 * np.eye(len(rows))
    return np.transpose([solve(gram, multiply(weighted, values))[1:] for values in old_values])
