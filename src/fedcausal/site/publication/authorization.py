"""Decides which charges a site may commit. Every release passes through here, whatever its query kind."""

import dataclasses
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fedcausal.api.site_messages import OfferStatus, RefusalReason
from fedcausal.privacy.accounting import ROUNDING_FACTOR
from fedcausal.privacy.fit_limits import FitLimits
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.prices import PriceTable
from fedcausal.privacy.reservations import (
    Charge,
    Reservation,
    compose_charges,
    list_released_reservations,
)
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.privacy.study_charges import choose_population_index, find_exceeded_limit
from fedcausal.protocol.epochs import MAX_FIT_QUERY_COUNT, QUERY_ROUNDS, Price, Purpose
from fedcausal.site.lifecycle.populations import list_population_exports
from fedcausal.site.lifecycle.quotes import list_reservations
from fedcausal.site.lifecycle.state import Export, SealedCohort, SiteConfig


class RefusalError(Exception):
    """`detail` is sent to the coordinator, so it must not depend on records."""

    def __init__(self, reason: RefusalReason, detail: str = "") -> None:
        super().__init__(reason, detail)
        self.reason = reason
        self.detail = detail


@dataclass(frozen=True)
class Request:
    cohort_id: str
    # The site derives the remaining fields from the query's content.
    purpose: Purpose
    query_id: str
    # Only a fit states its price. That of a round follows from the cohort's reservation.
    price: Price | None = None


@dataclass(frozen=True)
class Authority:
    """What the steward's commands permit."""

    config: SiteConfig
    # `config.list_offered_exports`: the export in service, and then the previous one.
    exports: Sequence[Export]
    # Then `exports` is empty.
    has_missing_records: bool = False
    # `list_population_exports`: one for each approved population of the export in service.
    populations: Sequence[Export] = ()
    # Only for a further study: the default study's configuration. `config` is already limited to it.
    site_config: SiteConfig | None = None

    @property
    def site_table(self) -> PriceTable:
        """It has the limits that all studies share."""
        table = (self.site_config or self.config).table
        assert table, "an export enters service only under a price table"
        return table

    @property
    def fit_limits(self) -> FitLimits:
        table, approval = self.site_table, self.config.approval
        return FitLimits(
            table.fit_allowance, table.limits["fits"], approval.options.lifetime_rho if approval else 0.0
        )

    def get_cohort(self, cohort_id: str) -> tuple[Export, SealedCohort]:
        """Raise RefusalError unless the cohort is offered."""
        if (status := self.status) != "approved":
            raise RefusalError(status)
        for export in (*self.exports, *self.populations):
            for cohort in export.list_valid_cohorts():
                if cohort.cohort_id == cohort_id:
                    return export, cohort
        raise RefusalError("unknown_cohort", f"the site does not offer cohort {cohort_id}")

    def list_cohort_ids(self) -> set[str]:
        exports = (*self.exports, *self.populations)
        return {cohort.cohort_id for export in exports for cohort in export.list_valid_cohorts()}

    def is_replaced(self, export: Export) -> bool:
        return any(export is item for item in self.exports[1:])

    @property
    def status(self) -> OfferStatus:
        if self.exports:
            return "approved"
        if self.config.is_withdrawn:
            return "withdrawn"
        is_approved = self.config.approval and not self.config.has_conflict and not self.has_missing_records
        return "no_export" if is_approved else "not_approved"


def build_authority(config: SiteConfig, keys: SiteKeys, site_config: SiteConfig | None = None) -> Authority:
    """`site_config` is the default study's, if `config` is that of a further one."""
    config = config.limit_to_site(site_config) if site_config else config
    populations = list_population_exports(config, keys)
    return Authority(config, config.list_offered_exports(keys), False, populations, site_config)


def can_pay_cohort(authority: Authority, charges: Sequence[Charge], cohort: SealedCohort) -> bool:
    """Return whether the lifetime budget has room for all rounds of `cohort`, of the export in service."""
    reservation, approval = cohort.reservation, authority.config.approval
    other_rho = compose_charges(
        item for item in charges if item.snapshot_index != reservation.snapshot_index
    ).rho
    lifetime_rho = approval.options.lifetime_rho if approval else 0.0
    return (other_rho + reservation.price.rho) / ROUNDING_FACTOR <= lifetime_rho


def exclude_unaffordable_additions(authority: Authority, charges: Sequence[Charge]) -> Authority:
    """Omit the additions that a lowered budget cannot pay, so that the other cohorts stay in service."""
    if not authority.exports:
        return authority
    cohorts, paid_keys = authority.exports[0].cohorts, {(item.cohort_id, item.purpose) for item in charges}
    # An addition that has paid these needs no more than the full export does.
    rounds = {"count", *(name for name in QUERY_ROUNDS if (cohorts[0].cohort_id, name) in paid_keys)}
    indices = {
        index
        for index, cohort in enumerate(cohorts[1:], 1)
        if any((cohort.cohort_id, name) not in paid_keys for name in rounds)
    }
    # All additions have the same reservation.
    if not indices or can_pay_cohort(authority, charges, cohorts[-1]):
        return authority

    def exclude_cohorts(export: Export) -> Export:
        kept = tuple(item for index, item in enumerate(export.cohorts) if index not in indices)
        excluded_count = sum(export.cohorts[index].noisy_record_count for index in indices)
        return replace(export, cohorts=kept, noisy_record_count=export.noisy_record_count - excluded_count)

    return dataclasses.replace(
        authority,
        exports=[exclude_cohorts(authority.exports[0]), *authority.exports[1:]],
        populations=list(map(exclude_cohorts, authority.populations)),
    )


def authorize_offers(authority: Authority, charges: Sequence[Charge]) -> list[Charge]:
    """Return the unpaid charges for the noisy counts that the offer depends on, or raise RefusalError.

    The full export's schedule charge also covers the waiting patients, who are disjoint from it.
    """
    if not authority.exports:
        return []
    export = exclude_unaffordable_additions(authority, charges).exports[0]
    size_charge = authority.config.size_charge
    reservation = export.reservation
    price = get_round_price(reservation.price, "schedule", export.min_record_count)
    query_id = f"schedule {reservation.snapshot_index}"
    required = [size_charge] if size_charge else []
    required += (
        Charge(reservation.snapshot_index, cohort.cohort_id, query_id, "schedule", price, reservation)
        for cohort in export.cohorts
    )
    paid_keys = {(charge.cohort_id, charge.query_id) for charge in charges}
    if unpaid := [charge for charge in required if (charge.cohort_id, charge.query_id) not in paid_keys]:
        _check_ledger_limits(authority, charges, unpaid)
    return unpaid


def authorize_request(authority: Authority, charges: Sequence[Charge], request: Request) -> Charge | None:
    """Return the charge for the answer, or None if `charges` has paid for it. Raise RefusalError."""
    export, cohort = authority.get_cohort(cohort_id := request.cohort_id)
    paid = [charge for charge in charges if charge.cohort_id == cohort_id]
    if any(charge.query_id == request.query_id for charge in paid):
        return None
    if authority.is_replaced(export):
        raise RefusalError(
            "unknown_cohort", f"cohort {cohort_id} was replaced, and repeats only paid answers"
        )
    reservation, purpose = cohort.reservation, request.purpose
    if reservation.selection:
        _check_source_is_charged(authority, charges, export, cohort)
        reservation = _reserve_population(authority, charges, cohort)
    elif authority.site_config and reservation not in list_released_reservations(charges):
        _check_study_limits(authority, charges, reservation)
    answered_count = sum(charge.purpose == purpose for charge in paid)
    if purpose == "fit":
        price = _get_fit_price(request, answered_count)
    elif answered_count:
        raise RefusalError("invalid_query", f"cohort {cohort_id} has answered another {purpose} query")
    else:
        price = get_round_price(reservation.price, purpose, export.min_record_count)
    charge = Charge(reservation.snapshot_index, cohort_id, request.query_id, purpose, price, reservation)
    if purpose == "fit":
        for description, total, limit in authority.fit_limits.list_totals(
            [*charges, charge], reservation.epoch
        ):
            _check_limit(f"the rho of {description}", total.rho, limit.rho)
            _check_limit(f"the floor share of {description}", total.floor_share, limit.floor_share)
    _check_ledger_limits(authority, charges, [charge])
    return charge


def authorize_requests(
    authority: Authority, charges: Sequence[Charge], requests: Iterable[Request]
) -> list[Charge]:
    """Return the charges for the unpaid `requests`. Raise RefusalError unless all are permitted together."""
    combined = list(charges)
    for request in requests:
        combined += filter(None, [authorize_request(authority, combined, request)])
    return combined[len(charges) :]


def _check_source_is_charged(
    authority: Authority, charges: Sequence[Charge], export: Export, cohort: SealedCohort
) -> None:
    """A population's cohorts are disjoint only if their sources are, which the source's index shows."""
    source = authority.exports[0].cohorts[export.cohorts.index(cohort)]
    source_key = source.reservation.snapshot_index, source.cohort_id
    if not any((item.snapshot_index, item.cohort_id) == source_key for item in charges):
        raise RefusalError("site_error", f"the source of cohort {cohort.cohort_id} is not in the ledger yet")


def _reserve_population(authority: Authority, charges: Sequence[Charge], cohort: SealedCohort) -> Reservation:
    """Return the reservation for a charge to a population's cohort, or raise RefusalError.

    The ledger is its only record, so a restored or cloned site selects the same one.
    """
    reservation = cohort.reservation
    for charge in charges:
        if charge.cohort_id == cohort.cohort_id and charge.reservation:
            return charge.reservation
    unused_index = authority.config.find_unused_index(charges)
    reservation = replace(
        reservation, snapshot_index=choose_population_index(reservation, charges, unused_index)
    )
    _check_study_limits(authority, charges, reservation)
    return reservation


def _check_study_limits(authority: Authority, charges: Sequence[Charge], reservation: Reservation) -> None:
    """The default study's export counts in full, also if it has answered nothing yet."""
    active = list_reservations(authority.site_config or authority.config)
    if detail := find_exceeded_limit(authority.site_table, charges, [*active, reservation]):
        raise RefusalError("over_budget", detail)


def find_population_refusal(authority: Authority, charges: Sequence[Charge], export: Export) -> str:
    """Return why the budget has no room for the population `export`, or the empty text."""
    try:
        _reserve_population(authority, charges, export.cohorts[0])
    except RefusalError as refusal:
        return refusal.detail
    return ""


def compute_remaining_fit_price(authority: Authority, charges: Sequence[Charge]) -> Price:
    """Return the most that further fits may cost, if each cohort in service answers them."""
    reservations = {cohort.reservation for cohort in authority.exports[0].list_valid_cohorts()}
    return authority.fit_limits.compute_remaining_price(charges, reservations)


def _get_fit_price(request: Request, answered_count: int) -> Price:
    if (price := request.price) is None or not (price.rho > 0 and price.floor_share > 0):
        raise RefusalError("invalid_query", f"a fit needs a positive rho and floor_share, not {price}")
    if answered_count >= MAX_FIT_QUERY_COUNT:
        raise RefusalError(
            "over_budget",
            f"cohort {request.cohort_id} has answered the limit of {answered_count} fit queries",
        )
    return price


def _check_ledger_limits(authority: Authority, charges: Sequence[Charge], unpaid: Sequence[Charge]) -> None:
    """Check the guarantees against the ledger, which also has the charges of any other copy of the site.

    Reservations keep a single copy within them, unless the steward has lowered the budget since.
    """
    combined, lifetime_rho = [*charges, *unpaid], authority.fit_limits.lifetime_rho
    # Under a lowered budget, the patients of another cohort may have paid more already.
    if compose_charges(combined).rho / ROUNDING_FACTOR > lifetime_rho:
        for index, cohort_id in {(charge.snapshot_index, charge.cohort_id) for charge in unpaid}:
            own = (item for item in combined if item.snapshot_index != index or item.cohort_id == cohort_id)
            _check_limit("the lifetime rho", compose_charges(own).rho, lifetime_rho)
    for epoch in {charge.reservation.epoch for charge in unpaid if charge.reservation}:
        total = compose_charges(
            item for item in combined if item.reservation and item.reservation.epoch == epoch
        )
        _check_limit("the epoch's floor share", total.floor_share, 1.0)
    export = authority.exports[0]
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
