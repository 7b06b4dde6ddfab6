"""The price at which an export can enter service."""

from collections.abc import Sequence

from fedcausal.privacy.prices import PriceTable
from fedcausal.privacy.reservations import (
    Charge,
    Reservation,
    compose_commitments,
    list_commitments,
    list_released_reservations,
    sum_committed_rhos,
)
from fedcausal.privacy.study_charges import find_exceeded_limit
from fedcausal.protocol.epochs import EPOCH_EXPORT_FLOOR_SHARE, Price
from fedcausal.protocol.study_names import DEFAULT_STUDY
from fedcausal.site.lifecycle.state import SiteConfig

# Below this share of the table's price, an export would have more than twice the noise. It waits instead.
_MIN_PRICE_SHARE = 0.25


def is_refresh_included(table: PriceTable, charges: Sequence[Charge], epoch: int) -> bool:
    """Return whether the period of `epoch` has released no export."""
    released = (
        item
        for item in list_released_reservations(charges)
        if item.study == table.study_name and not item.selection
    )
    return all(table.get_period(item.epoch) != table.get_period(epoch) for item in released)


def list_reservations(config: SiteConfig) -> list[Reservation]:
    """Return those of the export in service."""
    export = config.export
    return [export.reservation, *(item.reservation for item in export.cohorts)] if export else []


def find_study_refusal(
    table: PriceTable, charges: Sequence[Charge], epoch: int, site_config: SiteConfig | None
) -> str:
    """Return why a further study can start no export in `epoch`, or the empty text."""
    unused_index = 1 + max((charge.snapshot_index for charge in charges), default=0)
    reservation = Reservation(unused_index, table.study_name, epoch, table.get_export_price(table.export_rho))
    active = list_reservations(site_config) if site_config else []
    return find_exceeded_limit(table, charges, [*active, reservation])


def quote_export(
    table: PriceTable, charges: Sequence[Charge], epoch: int, site_config: SiteConfig | None
) -> Price | None:
    """Return the price of an export in `epoch`, or None if the budget or the epoch's floor lacks room.

    It is at most the table's price, and takes nothing from the export of a later period.
    A further study passes the default study's configuration, whose export counts in full before any charge.
    """
    if table.study_name != DEFAULT_STUDY:
        is_refused = not table.export_rho or find_study_refusal(table, charges, epoch, site_config)
        return None if is_refused else table.get_export_price(table.export_rho)
    commitments = list_commitments(charges, ()).items()
    used_price = compose_commitments({item: price for item, price in commitments if item.epoch == epoch})
    reserved_rho = max(table.period_count - 1 - table.get_period(epoch), 0) * table.export_rho
    available_rho = table.limits["graph"] - sum_committed_rhos(charges, ())["graph"] - reserved_rho
    price = table.get_export_price(min(table.export_rho, available_rho))
    price = Price(price.rho, min(price.floor_share, EPOCH_EXPORT_FLOOR_SHARE - used_price.floor_share))
    least = table.get_export_price(table.export_rho).scale_by(_MIN_PRICE_SHARE)
    return price if price.rho >= least.rho > 0 and price.floor_share >= least.floor_share else None
