"""A search reuses the orders that its plan was derived from, because the plan's families fit those best."""

from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import replace
from functools import cache

import numpy as np

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.anchoring import OrderAdjuster
from fedcausal.discovery.order.orders import Orders, build_orders, find_orders
from fedcausal.independence.family.answered_rounds import PlanOrders
from fedcausal.independence.family.design import PinnedOrders
from fedcausal.independence.moment.summary import Summary
from fedcausal.protocol.errors import InputError


def pin_orders(orders: Orders, variables: Sequence[int]) -> PinnedOrders:
    """`variables` has the dictionary index of each variable of `orders`."""
    positions = orders.all_positions[:, orders.consensus].astype("<i2")
    return PinnedOrders([variables[item] for item in orders.consensus], positions.tobytes())


def resolve_orders(
    summary: Summary,
    knowledge: IndexedKnowledge,
    variables: Sequence[int],
    plans: Sequence[PlanOrders],
    pool: Executor | None = None,
) -> Orders:
    """Return the orders of the plan that most records have answered, restricted to `variables`.

    If those lack a variable, contradict `knowledge` or fit the roster worse than newer orders do, the newer
    ones serve, with a consensus that stays close to that plan's. `plans` are the newest first.
    """
    if not plans:
        return find_orders(summary, knowledge, pool)

    @cache
    def restrict_plan(index: int) -> Orders | None:
        return _restrict_orders(summary, knowledge, variables, plans[index].pinned, pool)

    main_index = max(range(len(plans)), key=lambda index: plans[index].record_count)
    representative = (restrict_plan(index) for index, item in enumerate(plans) if item.is_representative)
    newest = next(filter(None, representative), None) or find_orders(summary, knowledge, pool)
    if (main := restrict_plan(main_index)) is newest:
        return newest
    adjuster = OrderAdjuster(summary, knowledge, newest, pool)
    if main and adjuster.fits_as_well(main.consensus):
        return main
    positions = {variable: position for position, variable in enumerate(variables)}
    preferred = [positions[item] for item in plans[main_index].pinned.consensus if item in positions]
    return replace(newest, consensus=adjuster.approach_order(preferred))


def _restrict_orders(
    summary: Summary,
    knowledge: IndexedKnowledge,
    variables: Sequence[int],
    pinned: PinnedOrders,
    pool: Executor | None,
) -> Orders | None:
    """Return None if `pinned` lacks one of `variables`, or contradicts `knowledge`."""
    if not set(variables) <= set(pinned.consensus):
        return None
    if not pinned.positions or len(pinned.positions) % (2 * len(pinned.consensus)):
        raise InputError(f"the plan's orders have {len(pinned.positions)} bytes, which is no whole sample")
    columns = np.array([pinned.consensus.index(variable) for variable in variables])
    positions = np.frombuffer(pinned.positions, "<i2").reshape(-1, len(pinned.consensus))[:, columns]
    # [a, b]: a precedes b in the consensus and in every sample.
    is_earlier = columns[:, None] < columns
    for row in positions:
        is_earlier &= row[:, None] < row
    if (knowledge.must_precede & ~is_earlier).any():
        return None
    ranks = positions.argsort(axis=1, kind="stable").argsort(axis=1, kind="stable").astype(np.int16)
    return build_orders(summary, ranks, columns.argsort(kind="stable").tolist(), pool)
