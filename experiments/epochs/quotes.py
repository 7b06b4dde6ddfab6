"""The price at which an export can enter service today."""

import math

from experiments.epochs.accounting import (
    MAIN_STUDY,
    list_commitments,
    list_released_reservations,
    sum_committed_rhos,
)
from experiments.epochs.prices import EPOCH_EXPORT_FLOOR_SHARE, PriceTable
from experiments.epochs.state import Context, SiteState
from fedcausal.protocol.epochs import Price, get_epoch

# Below this share of the requested price, an export would have more than twice the noise. It waits instead.
_MIN_PRICE_SHARE = 0.25


def is_refresh_included(table: PriceTable, context: Context) -> bool:
    """Return whether the main study has released no export in the current period."""
    released = (item for item in list_released_reservations(context.charges) if item.study == MAIN_STUDY)
    return all(
        table.get_period(item.epoch) != table.get_period(get_epoch(context.today)) for item in released
    )


def quote_export(state: SiteState, study: str, context: Context, rho: float | None = None) -> Price | None:
    """Return the price of the next export of `study`, or None if the budget or the epoch's floor lacks room.

    It is at most the table's price, or another study's `rho`. It takes nothing from an included refresh.
    """
    if (table := state.table) is None:
        return None
    epoch = get_epoch(context.today)
    others = [reservation for reservation in state.list_reservations() if reservation.study != study]
    committed_rhos = sum_committed_rhos(context.charges, others)
    commitments = list_commitments(context.charges, others)
    used_floor_share = math.fsum(
        price.floor_share for item, price in commitments.items() if item.epoch == epoch
    )
    period = table.get_period(epoch)
    if study == MAIN_STUDY:
        reserved_rho = max(table.period_count - 1 - period, 0) * table.export_rho
        available_rho = table.limits["graph"] - committed_rhos["graph"] - reserved_rho
    else:
        available_rho = table.limits["studies"] - committed_rhos["studies"]
        if not any(item.study == MAIN_STUDY and table.get_period(item.epoch) == period for item in others):
            used_floor_share += table.get_export_price(table.export_rho).floor_share
    requested = table.get_export_price(table.export_rho if rho is None else rho)
    price = table.get_export_price(min(requested.rho, available_rho))
    price = Price(price.rho, min(price.floor_share, EPOCH_EXPORT_FLOOR_SHARE - used_floor_share))
    least = requested.scale_by(_MIN_PRICE_SHARE)
    return price if price.rho >= least.rho > 0 and price.floor_share >= least.floor_share else None
