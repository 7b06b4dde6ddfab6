"""Reservations, charges, and their composition."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec

from fedcausal.api.site_messages import ChargePurpose
from fedcausal.api.site_messages import Reservation as Reservation
from fedcausal.protocol.epochs import Price

# "graph" pays for the main study's exports and their corrections, and "studies" for populations and further
# studies. No account can use another's budget.
Account = Literal["graph", "fits", "studies"]

MAIN_STUDY = "default"
# A lifetime rho of 1 buys five floors, so an average over all epochs keeps min_record_count / sqrt(5).
FLOOR_SHARE_PER_RHO = 5.0
# An export that answered no query has paid only for its schedule round, which is at most this share of its
# rho, of its floor, and of its precision on a total.
_UNRELEASED_SHARE = 0.05


class Charge(msgspec.Struct, frozen=True):
    # Cohorts that are charged under one index are mutually disjoint.
    snapshot_index: int
    cohort_id: str
    query_id: str
    purpose: ChargePurpose
    price: Price
    # None for "size" and "legacy".
    reservation: Reservation | None = None


def compose_charges(charges: Iterable[Charge]) -> Price:
    """Return the most that one patient has paid, who can be in one cohort of each snapshot index."""
    prices = defaultdict[int, dict[str, list[Price]]](lambda: defaultdict(list))
    for charge in charges:
        prices[charge.snapshot_index][charge.cohort_id].append(charge.price)
    totals = [[sum_prices(items) for items in cohorts.values()] for cohorts in prices.values()]
    return sum_prices(
        [Price(max(item.rho for item in items), max(item.floor_share for item in items)) for items in totals]
    )


def sum_prices(prices: Sequence[Price]) -> Price:
    return Price(math.fsum(item.rho for item in prices), math.fsum(item.floor_share for item in prices))


def list_released_reservations(charges: Iterable[Charge]) -> set[Reservation]:
    return {charge.reservation for charge in charges if charge.reservation and charge.purpose != "schedule"}


def list_commitments(charges: Sequence[Charge], active: Iterable[Reservation]) -> dict[Reservation, Price]:
    """Return the cost of each export. It does not depend on which of its rounds the coordinator requests."""
    complete = list_released_reservations(charges).union(active)
    return {
        reservation: reservation.price.scale_by(1 if reservation in complete else _UNRELEASED_SHARE)
        for reservation in complete.union(filter(None, (charge.reservation for charge in charges)))
    }


def sum_committed_rhos(charges: Sequence[Charge], active: Iterable[Reservation]) -> dict[Account, float]:
    """Fits count as at least the rho that buys their floor share, so a new table cannot sell that again."""
    commitments = list_commitments(charges, active).items()
    main_rhos = [price.rho for reservation, price in commitments if reservation.study == MAIN_STUDY]
    fits = compose_charges(item for item in charges if item.purpose == "fit")
    return {
        "graph": math.fsum(main_rhos) + compose_charges(item for item in charges if not item.reservation).rho,
        "fits": max(fits.rho, fits.floor_share / FLOOR_SHARE_PER_RHO),
        "studies": math.fsum(price.rho for item, price in commitments if item.study != MAIN_STUDY),
    }
