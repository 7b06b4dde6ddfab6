"""Reservations, charges, and their composition."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

import msgspec

from fedcausal.api.site_messages import ChargePurpose
from fedcausal.api.site_messages import Reservation as Reservation
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.study_names import DEFAULT_STUDY

# "graph" pays for the main study's exports and their corrections, and "studies" for populations and further
# studies. No account can use another's budget.
Account = Literal["graph", "fits", "studies"]

# A lifetime rho of 1 buys five floors, so an average over all epochs keeps min_record_count / sqrt(5).
FLOOR_SHARE_PER_RHO = 5.0
# Raising a count and keeping every total moves records within at most this many disjoint populations.
MAX_STRATA_PER_COUNT = 2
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


def get_account(reservation: Reservation) -> Account:
    return "graph" if reservation.study == DEFAULT_STUDY and not reservation.selection else "studies"


def compose_charges(charges: Iterable[Charge]) -> Price:
    """Return the most that one patient has paid, who can be in one cohort of each snapshot index."""
    groups = defaultdict[int, dict[str, list[Charge]]](lambda: defaultdict(list))
    for charge in charges:
        groups[charge.snapshot_index][charge.cohort_id].append(charge)
    return sum_prices(
        [
            _compose_disjoint_prices(
                (items[0].reservation, sum_prices([item.price for item in items]))
                for items in cohorts.values()
            )
            for cohorts in groups.values()
        ]
    )


def compose_commitments(commitments: Mapping[Reservation, Price]) -> Price:
    """Exports add up. Populations under one snapshot index are disjoint."""
    groups = defaultdict[object, list[tuple[Reservation, Price]]](list)
    for reservation, price in commitments.items():
        groups[reservation.snapshot_index if reservation.selection else reservation].append(
            (reservation, price)
        )
    return sum_prices(list(map(_compose_disjoint_prices, groups.values())))


def _compose_disjoint_prices(prices: Iterable[tuple[Reservation | None, Price]]) -> Price:
    """A patient pays the largest rho. The floor covers a count, which two populations can both show."""
    rho, floor_shares = 0.0, defaultdict[object, float](float)
    for reservation, price in prices:
        selection = reservation and reservation.selection
        rho, floor_shares[selection] = max(rho, price.rho), max(floor_shares[selection], price.floor_share)
    return Price(rho, math.fsum(sorted(floor_shares.values())[-MAX_STRATA_PER_COUNT:]))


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
    main_rhos = [price.rho for reservation, price in commitments if get_account(reservation) == "graph"]
    fits = compose_charges(item for item in charges if item.purpose == "fit")
    return {
        "graph": math.fsum(main_rhos) + compose_charges(item for item in charges if not item.reservation).rho,
        "fits": max(fits.rho, fits.floor_share / FLOOR_SHARE_PER_RHO),
        "studies": compose_commitments(
            {item: price for item, price in commitments if get_account(item) == "studies"}
        ).rho,
    }
