"""Decides which charges a site may commit. Every release passes through here, whatever its query kind."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

from experiments.epochs.accounting import Charge, Reservation, compose_charges
from experiments.epochs.offers import build_offer
from experiments.epochs.prices import EPOCH_FIT_FLOOR_SHARE, FLOOR_SHARE_PER_RHO, PriceTable
from experiments.epochs.state import SiteState
from fedcausal.privacy.accounting import ROUNDING_FACTOR
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.epochs import Price, Round
from fedcausal.site.publication.offer import RefusalError


@dataclass(frozen=True)
class Request:
    study: str
    cohort_id: str
    # The site derives the remaining fields from the query's content.
    purpose: Round | Literal["fit"]
    query_id: str
    # What a fit takes of its period's allowance.
    fit_price: Price | None = None


def authorize_offers(state: SiteState, charges: Sequence[Charge]) -> list[Charge]:
    """Return the unpaid charges for the noisy counts that the offers depend on.

    The full export's schedule charge also covers the waiting patients, who are disjoint from it.
    """
    required = [state.size_charge] if state.size_charge and state.list_exports() else []
    for export in state.list_exports():
        reservation = export.reservation
        price = get_round_price(reservation.price, "schedule", export.min_record_count)
        query_id = f"schedule {reservation.snapshot_index}"
        required += (
            Charge(reservation.snapshot_index, cohort.cohort_id, query_id, "schedule", price, reservation)
            for cohort in export.cohorts
        )
    if unpaid := [charge for charge in required if charge not in charges]:
        _check_ledger_limits(state, charges, unpaid)
    return unpaid


def authorize_request(state: SiteState, charges: Sequence[Charge], request: Request) -> Charge:
    """Return the charge for the answer, which is in `charges` if it has been paid, or raise RefusalError."""
    offer, cohort_id = build_offer(state, request.study), request.cohort_id
    if offer.status == "withdrawn" or offer.status == "not_approved":
        raise RefusalError(offer.status)
    if not any(cohort_id in export.cohort_prices for export in offer.exports):
        raise RefusalError("unknown_cohort", f"study {request.study!r} does not offer cohort {cohort_id}")
    paid = {charge.query_id: charge for charge in charges if charge.cohort_id == cohort_id}
    if request.query_id in paid:
        return paid[request.query_id]
    export, table = state.studies[request.study].export, state.table
    if export is None or table is None or cohort_id not in offer.exports[0].cohort_prices:
        raise RefusalError(
            "unknown_cohort", f"cohort {cohort_id} was replaced, and repeats only paid answers"
        )
    reservation = next(cohort.reservation for cohort in export.cohorts if cohort.cohort_id == cohort_id)
    if request.purpose == "fit":
        if (
            price := request.fit_price
        ) is None or not 0 < price.floor_share <= FLOOR_SHARE_PER_RHO * price.rho * ROUNDING_FACTOR:
            raise RefusalError(
                "invalid_query", f"a fit needs 0 < floor_share <= {FLOOR_SHARE_PER_RHO:g} * rho, not {price}"
            )
    elif any(charge.purpose == request.purpose for charge in paid.values()):
        raise RefusalError(
            "invalid_query", f"cohort {cohort_id} has answered another {request.purpose} query"
        )
    else:
        price = get_round_price(reservation.price, request.purpose, export.min_record_count)
    charge = Charge(
        reservation.snapshot_index, cohort_id, request.query_id, request.purpose, price, reservation
    )
    if request.purpose == "fit":
        _check_fit_limits(table, [item for item in (*charges, charge) if item.purpose == "fit"], reservation)
    _check_ledger_limits(state, charges, [charge])
    return charge


def _check_fit_limits(table: PriceTable, fits: Sequence[Charge], reservation: Reservation) -> None:
    period = table.get_period(reservation.epoch)
    epochs = range(table.get_first_epoch(period), table.get_first_epoch(period + 1))
    total = compose_charges(item for item in fits if item.reservation and item.reservation.epoch in epochs)
    _check_limit("the rho of the period's fits", total.rho, table.fit_allowance.rho)
    _check_limit("the floor share of the period's fits", total.floor_share, EPOCH_FIT_FLOOR_SHARE)
    _check_limit("the rho of all fits", compose_charges(fits).rho, table.limits["fits"])


def _check_ledger_limits(state: SiteState, charges: Sequence[Charge], unpaid: Sequence[Charge]) -> None:
    """Check the guarantees against the ledger, which also has the charges of any other copy of the site.

    Reservations keep a single copy within them, unless the steward has lowered the budget since.
    """
    combined = [*charges, *unpaid]
    lifetime_rho = state.table.options.lifetime_rho if state.table else 0.0
    _check_limit("the lifetime rho", compose_charges(combined).rho, lifetime_rho)
    for epoch in {charge.reservation.epoch for charge in unpaid if charge.reservation}:
        total = compose_charges(
            item for item in combined if item.reservation and item.reservation.epoch == epoch
        )
        _check_limit("the epoch's floor share", total.floor_share, 1.0)
    for export in state.list_exports():
        index = export.reservation.snapshot_index
        old_ids, new_ids = (
            {item.cohort_id for item in items if item.snapshot_index == index} for items in (charges, unpaid)
        )
        if new_ids - old_ids and old_ids - {cohort.cohort_id for cohort in export.cohorts}:
            detail = f"snapshot {index} has a charged cohort that the manifest lacks; freeze a full export"
            raise RefusalError("site_error", detail)


def _check_limit(description: str, value: float, limit: float) -> None:
    # The ledger and the noise both use a price's rho divided by ROUNDING_FACTOR.
    if value / ROUNDING_FACTOR > limit:
        raise RefusalError("over_budget", f"{description} would reach {value:.6g}; the limit is {limit:.6g}")
