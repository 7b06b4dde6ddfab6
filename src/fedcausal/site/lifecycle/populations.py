"""Derives the exports of the approved populations from the export in service. No record is read."""

from collections.abc import Sequence

from msgspec.structs import replace

from fedcausal.api.site_messages import Selection
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.reservations import Charge, Reservation
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population import Population
from fedcausal.protocol.population_definition import apply_population
from fedcausal.site.lifecycle.additions import derive_cohort_id
from fedcausal.site.lifecycle.state import Export, PopulationApproval, SiteConfig


def list_population_exports(config: SiteConfig, keys: SiteKeys) -> list[Export]:
    """Omit a population whose variables the export in service does not release."""
    exports = []
    for source in config.list_offered_exports(keys)[:1]:
        for approval in config.approval.populations if config.approval else ():
            try:
                exports.append(select_population(source, approval, keys))
            except InputError:
                continue
    return exports


def select_population(source: Export, approval: PopulationApproval, keys: SiteKeys) -> Export:
    """Return an export with one cohort for each of `source`, in the same order, or raise InputError.

    A cohort's id follows from that of its source, so it does not show which records the population has.
    Each reservation has its source's snapshot index until the first charge selects another one.
    """
    population, price = approval.population, approval.price
    for name in sorted(set(population.variable_names).difference(source.variable_names)):
        raise InputError(f"population {population.name!r} needs {name!r}, which the site does not release")
    dictionary = apply_population(source.snapshot.dictionary, population)
    export = replace(source, snapshot=replace(source.snapshot, dictionary=dictionary))

    def reserve_price(reservation: Reservation) -> Reservation:
        selection = Selection(reservation.snapshot_index, population)
        return replace(reservation, price=price, selection=selection)

    cohorts = (
        replace(
            cohort,
            cohort_id=derive_cohort_id(
                keys, export, f"population of {cohort.population_source_id or cohort.cohort_id}", price
            ),
            reservation=reserve_price(cohort.reservation),
        )
        for cohort in source.cohorts
    )
    return replace(export, cohorts=tuple(cohorts), reservation=reserve_price(source.reservation))


def find_paid_price(config: SiteConfig, population: Population, charges: Sequence[Charge]) -> Price | None:
    """Return the price at which `population` was last charged for the export in service, if it was."""
    cohorts = config.export.cohorts[:1] if config.export else ()
    source_ids = {key for cohort in cohorts for key in (cohort.cohort_id, cohort.population_source_id)}
    source_indices = {charge.snapshot_index for charge in charges if charge.cohort_id in source_ids}
    for reservation in filter(None, (charge.reservation for charge in reversed(charges))):
        selection = reservation.selection
        if selection and selection.population == population and selection.source_index in source_indices:
            return reservation.price
    return None
