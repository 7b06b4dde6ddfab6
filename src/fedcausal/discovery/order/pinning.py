"""A search reuses the orders that its plan was derived from, because the plan's families fit only those."""

from collections.abc import Callable, Sequence
from concurrent.futures import Executor

import numpy as np

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.orders import Orders, build_orders, find_orders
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
    pinned: PinnedOrders | None,
    pool: Executor | None = None,
    side_tasks: Sequence[Callable[[], object]] = (),
) -> Orders:
    """Restrict `pinned` to `variables`. If it lacks one, or contradicts `knowledge`, sample new orders."""
    if pinned and set(variables) <= set(pinned.consensus):
        if not pinned.positions or len(pinned.positions) % (2 * len(pinned.consensus)):
            raise InputError(
                f"the plan's orders have {len(pinned.positions)} bytes, which is no whole sample"
            )
        columns = np.array([pinned.consensus.index(variable) for variable in variables])
        positions = np.frombuffer(pinned.positions, "<i2").reshape(-1, len(pinned.consensus))[:, columns]
        # [a, b]: a precedes b in the consensus and in every sample.
        is_earlier = columns[:, None] < columns
        for row in positions:
            is_earlier &= row[:, None] < row
        if not (knowledge.must_precede & ~is_earlier).any():
            ranks = positions.argsort(axis=1, kind="stable").argsort(axis=1, kind="stable").astype(np.int16)
            return build_orders(summary, ranks, columns.argsort(kind="stable").tolist(), pool)
    return find_orders(summary, knowledge, pool, side_tasks)
