"""The limits on all populations and further studies, and a population's snapshot index in the ledger."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from fedcausal.privacy.accounting import ROUNDING_FACTOR
from fedcausal.privacy.prices import MIN_EXPORT_RHO, PriceTable
from fedcausal.privacy.reservations import (
    Charge,
    Reservation,
    compose_commitments,
    get_account,
    list_commitments,
)
from fedcausal.protocol.epochs import EPOCH_EXPORT_FLOOR_SHARE, Price
from fedcausal.protocol.errors import InputError


def quote_study_price(table: PriceTable, rho: float | None = None) -> Price:
    """Return `table.get_study_price(rho)`, or raise InputError if the account could never pay it."""
    price, account_rho = table.get_study_price(rho), table.limits["studies"]
    if not MIN_EXPORT_RHO <= price.rho <= account_rho:
        raise InputError(
            f"rho must be from {MIN_EXPORT_RHO:g} to the budget for populations and further studies, "
            f"{account_rho:.7g}, not {price.rho:g}"
        )
    return price


def choose_population_index(reservation: Reservation, charges: Iterable[Charge], unused_index: int) -> int:
    """Return a snapshot index whose other cohorts share no patient with those of `reservation`.

    The cohorts of one reservation are disjoint, because those that they select from are.
    """
    reservations = defaultdict[int, set[Reservation | None]](set)
    for charge in charges:
        reservations[charge.snapshot_index].add(charge.reservation)
    shared_indices = [
        (not any(_is_same_release(reservation, other) for other in others), index)
        for index, others in reservations.items()
        if all(_is_same_release(reservation, other) or _is_disjoint(reservation, other) for other in others)
    ]
    # `unused_index` follows one study's charges, and another study can have the same range of indices.
    while unused_index in reservations:
        unused_index += 1
    return min(shared_indices)[1] if shared_indices else unused_index


def find_exceeded_limit(table: PriceTable, charges: Sequence[Charge], active: Sequence[Reservation]) -> str:
    """Describe the limit that the last of `active` would exceed, or return the empty text.

    Every reservation counts with its whole price, so an export that has begun can answer all rounds.
    """
    commitments, epoch = list_commitments(charges, active), active[-1].epoch
    own = {key: price for key, price in commitments.items() if get_account(key) == "studies"}
    default_floor_share, own_floor_share = (
        compose_commitments({key: commitments[key] for key in keys if key.epoch == epoch}).floor_share
        for keys in (commitments.keys() - own.keys(), own.keys())
    )
    rho = compose_commitments(own).rho
    floor_share = own_floor_share + max(default_floor_share, table.default_floor_share)
    if rho / ROUNDING_FACTOR > table.limits["studies"]:
        return (
            f"the rho of all populations and further studies would reach {rho:.4g}, and the limit is "
            f"{table.limits['studies']:.4g}; a higher --lifetime-rho raises it"
        )
    if floor_share / ROUNDING_FACTOR > EPOCH_EXPORT_FLOOR_SHARE:
        return (
            f"the floor share of the export's epoch would reach {floor_share:.4g}, and the limit is "
            f"{EPOCH_EXPORT_FLOOR_SHARE:g}; an export of a later quarter has a new noise floor"
        )
    return ""


def _is_same_release(first: Reservation, second: Reservation | None) -> bool:
    return second is not None and (first.selection, first.price) == (second.selection, second.price)


def _is_disjoint(first: Reservation, second: Reservation | None) -> bool:
    """Populations of different exports can share a patient, whose values may have changed."""
    if not (first.selection and second and second.selection):
        return False
    is_same_export = first.selection.source_index == second.selection.source_index
    return is_same_export and first.selection.population.is_disjoint(second.selection.population)
