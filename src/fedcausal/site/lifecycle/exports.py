"""The effect of AdvanceDate: it builds the price table, starts a waiting export, and counts additions."""

import math
from collections.abc import Sequence
from datetime import date
from functools import cache, partial

from msgspec.structs import replace

from fedcausal.api.site_messages import compute_dictionary_digest
from fedcausal.privacy.prices import BudgetOptions, PriceTable, build_price_table, build_study_table
from fedcausal.privacy.reservations import (
    Charge,
    Reservation,
    list_released_reservations,
    sum_committed_rhos,
)
from fedcausal.privacy.study_charges import find_exceeded_limit
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.epochs import PLAN_ROUNDS, Price, get_epoch
from fedcausal.protocol.study_names import DEFAULT_STUDY
from fedcausal.site.lifecycle import additions
from fedcausal.site.lifecycle.commands import AdvanceDate, Projection
from fedcausal.site.lifecycle.quotes import is_refresh_included, list_reservations, quote_export
from fedcausal.site.lifecycle.state import (
    Approval,
    Export,
    SealedCohort,
    SiteConfig,
    Snapshot,
    WaitingAdditions,
    list_columns,
)

# The count that selects the default calendar has this share of a floor: a deviation of 1,000 by default.
_SIZE_FLOOR_SHARE = 1e-4


def advance_calendar(config: SiteConfig, command: AdvanceDate) -> SiteConfig:
    site_config = command.site_config
    config = replace(
        config,
        advanced_on=command.today,
        has_pending_decision=False,
        site_limit_digest=site_config.compute_limit_digest() if site_config else "",
    )
    export, approval = config.export, config.limit_approval(site_config)
    if export and config.waiting_snapshot is None and _is_outdated(export, approval, command):
        config = replace(config, waiting_snapshot=export.valid_snapshot)
    if approval is None or config.effective_approval is None:
        return config
    if config.study_name != DEFAULT_STUDY:
        config = _update_study_table(config, config.effective_approval.options, command)
    elif config.table is None or config.table.options != approval.options:
        config = _rebuild_table(config, approval.options, command)
    waiting = config.waiting_snapshot
    if config.table and waiting and not config.list_changed_variables(waiting.dictionary):
        config = _start_waiting_export(approve_dictionary(config, waiting.dictionary), approval, command)
    if export and config.waiting_snapshot:
        config = _release_export_again(config, export, approval, command)
    if config.waiting_snapshot is None:
        config = replace(config, replacement_price=None)
    if config.export is None or approval.permits_export(config.export):
        config = replace(config, restriction_price=None)
    if export := additions.get_extensible_export(config):
        return replace(config, export=additions.process_count_date(export, command.today, command.keys))
    return config


def approve_dictionary(config: SiteConfig, dictionary: Dictionary) -> SiteConfig:
    """Let the site serve under `dictionary`, unless that defines an approved variable otherwise."""
    if config.list_changed_variables(dictionary):
        return config
    digests = {*config.dictionary_digests, compute_dictionary_digest(dictionary)}
    return replace(config, dictionary_digests=tuple(sorted(digests)))


def _is_outdated(export: Export, approval: Approval | None, command: AdvanceDate) -> bool:
    """Return whether its records may now give other cohort ids. They then wait as a refresh."""
    return (
        export.is_closed
        or export.answer_scope != command.keys.answer_scope
        or (
            approval is not None
            and (export.approved_names, export.min_record_count)
            != (approval.variable_names, approval.options.min_record_count)
        )
    )


def quote_first_export(options: BudgetOptions, record_count: int, epoch: int) -> Price:
    """Return the price of the export of a site that has spent nothing, and is approved in `epoch`."""
    committed_rhos = sum_committed_rhos([Charge(0, "size", "", "size", _get_size_price(options))], ())
    table = build_price_table(options, committed_rhos, record_count, epoch)
    return table.get_export_price(table.export_rho)


def _get_size_price(options: BudgetOptions) -> Price:
    return Price(_SIZE_FLOOR_SHARE / (2 * options.min_record_count**2), 0.0)


def _update_study_table(config: SiteConfig, options: BudgetOptions, command: AdvanceDate) -> SiteConfig:
    """Follow the site's limits. The price changes only with the study's own `options`."""
    if command.site_config is None or (site_table := command.site_config.table) is None:
        return config
    kept_rho = config.table.export_rho if config.table and config.table.options == options else 0.0
    epoch = get_epoch(command.today)
    table = build_study_table(site_table, config.study_name, options, kept_rho or options.export_rho, epoch)
    # Another study can take the rest of the floor before this export has answered.
    if config.export and (
        (not kept_rho and not _keeps_population_price(config.export, options, command))
        or find_exceeded_limit(
            table, command.charges, [*list_reservations(command.site_config), config.export.reservation]
        )
    ):
        config = _restart_unreleased_export(config, command)
    return replace(config, table=table)


def _keeps_population_price(export: Export, options: BudgetOptions, command: AdvanceDate) -> bool:
    """Return whether a population has been charged for `export`, and `options` still permit its price.

    Under a new reservation, its additions would get other ids, and the population would pay for them again.
    """
    reservation = export.reservation
    committed_rho = math.fsum(sum_committed_rhos(command.charges, [reservation]).values())
    return (
        reservation.snapshot_index in _list_population_sources(command.charges)
        and reservation.price.rho <= (options.export_rho or math.inf)
        and committed_rho <= options.lifetime_rho
    )


def _list_population_sources(charges: Sequence[Charge]) -> set[int]:
    selections = (charge.reservation.selection for charge in charges if charge.reservation)
    return {selection.source_index for selection in selections if selection}


def _restart_unreleased_export(config: SiteConfig, command: AdvanceDate) -> SiteConfig:
    """An export that has answered nothing waits again, for the price of the new table."""
    export = config.export
    if export and export.reservation not in list_released_reservations(command.charges):
        if config.waiting_snapshot is None:
            price = export.reservation.price
            config = replace(config, waiting_snapshot=export.valid_snapshot, replacement_price=price)
        config = replace(config, export=None)
    return config


def _rebuild_table(config: SiteConfig, options: BudgetOptions, command: AdvanceDate) -> SiteConfig:
    if not (config.export and _keeps_population_price(config.export, options, command)):
        config = _restart_unreleased_export(config, command)
    if config.size_charge is None:
        snapshot = config.newest_snapshot
        if not (projection := snapshot and command.project_entry(snapshot.cohorts[0], ())):
            return config
        price = _get_size_price(options)
        index = config.find_unused_index(command.charges)
        noise_key = command.keys.derive_noise_key("size", query_id := f"size {index}")
        config = replace(
            config,
            noisy_record_count=additions.draw_noisy_count(noise_key, projection.row_count, price.rho),
            size_charge=Charge(index, "size", query_id, "size", price),
        )
    return divide_budget(config, options, command.charges, command.today)


def divide_budget(
    config: SiteConfig, options: BudgetOptions, charges: Sequence[Charge], today: date
) -> SiteConfig:
    """Return `config` with the table of `options`. The export in service counts at its present price."""
    # The ledger may not have the size charge yet.
    size_index = config.size_charge and config.size_charge.snapshot_index
    charges = [item for item in charges if (item.purpose, item.snapshot_index) != ("size", size_index)]
    active = [config.export.reservation] if config.export else []
    committed_rhos = sum_committed_rhos([*charges, *filter(None, [config.size_charge])], active)
    epoch = get_epoch(today)
    table = build_price_table(options, committed_rhos, config.noisy_record_count, epoch, config.table)
    return replace(config, table=table)


def _choose_price(table: PriceTable, replacement_price: Price | None, command: AdvanceDate) -> Price | None:
    epoch = get_epoch(command.today)
    quote = quote_export(table, command.charges, epoch, command.site_config)
    if quote is None or is_refresh_included(table, command.charges, epoch):
        return quote
    return replacement_price and Price(
        min(quote.rho, replacement_price.rho), min(quote.floor_share, replacement_price.floor_share)
    )


def _start_waiting_export(config: SiteConfig, approval: Approval, command: AdvanceDate) -> SiteConfig:
    """Put the waiting export into service if it is unchanged, if its period includes it, or at its price."""
    snapshot, current = config.waiting_snapshot, config.export
    assert snapshot
    if (projection := _project_export(snapshot, approval, command)) is None:
        return config
    if current and (unchanged := _renew_export(current, snapshot, projection, approval, command)):
        # The offer must not show whether a waiting addition was dropped.
        has_retraction = unchanged.list_valid_cohorts() != current.list_valid_cohorts()
        previous = None if has_retraction else config.previous_export
        return replace(config, waiting_snapshot=None, export=unchanged, previous_export=previous)
    if export := _build_export(config, snapshot, approval, config.replacement_price, command):
        return replace(_start_export(config, export, command), waiting_snapshot=None)
    is_offered = (
        current and approval.permits_export(current) and current.answer_scope == command.keys.answer_scope
    )
    if not (is_offered or config.restriction_price) and (
        export := _build_closed_export(snapshot, projection, approval, command)
    ):
        return _start_export(config, export, command)
    return config


def _release_export_again(
    config: SiteConfig, export: Export, approval: Approval, command: AdvanceDate
) -> SiteConfig:
    """Keep the records of `export` in service while another one waits, after a new table or a restriction."""
    if config.export is None:
        max_price = export.reservation.price
    elif config.restriction_price and not approval.permits_export(config.export):
        max_price = config.restriction_price
    else:
        return config
    # Another approved variable can be approved only as the waiting export defines it.
    if names := tuple(name for name in export.variable_names if name in approval.variable_names):
        approval = replace(approval, variable_names=names)
        if released := _build_export(config, export.valid_snapshot, approval, max_price, command):
            return _start_export(config, released, command)
    return config


def _project_export(snapshot: Snapshot, approval: Approval, command: AdvanceDate) -> Projection | None:
    columns = list_columns(snapshot.dictionary, approval.variable_names)
    return command.project_entry(snapshot.cohorts[0], columns)


def _start_export(config: SiteConfig, export: Export, command: AdvanceDate) -> SiteConfig:
    previous = _choose_previous_export(config, command)
    if previous and previous.cohorts[0].cohort_id == export.cohorts[0].cohort_id:
        previous = None
    return replace(config, export=export, previous_export=previous)


def _build_export(
    config: SiteConfig, snapshot: Snapshot, approval: Approval, max_price: Price | None, command: AdvanceDate
) -> Export | None:
    """Return `snapshot` under a new reservation, or None if it has no price or has lost records."""
    price = _choose_price(config.table, max_price, command) if config.table else None
    if price is None or (projection := _project_export(snapshot, approval, command)) is None:
        return None
    entries = []
    for entry in snapshot.cohorts:
        if (counted := command.project_entry(entry, ())) is None:
            return None
        entries.append(replace(entry, row_count=counted.row_count))
    index = config.find_unused_index(command.charges)
    reservation = Reservation(index, config.study_name, get_epoch(command.today), price)
    export = _describe_export(
        replace(snapshot, cohorts=(entries[0],)), projection, approval, reservation, command
    )
    export = _seal_full_export(export, projection, command)
    for entry in entries[1:]:
        export = additions.add_entry(export, entry, command.today, command.keys)
    return export


def _build_closed_export(
    snapshot: Snapshot, projection: Projection, approval: Approval, command: AdvanceDate
) -> Export | None:
    """Return the full export of `snapshot` under the reservation that has released it, if there is one.

    It needs no price. Additions need a new reservation, because that one's may have had the same patients.
    """
    entry = replace(snapshot.cohorts[0], row_count=projection.row_count)
    unpriced = Reservation(0, DEFAULT_STUDY, 0, Price(0.0, 0.0))
    export = _describe_export(replace(snapshot, cohorts=(entry,)), projection, approval, unpriced, command)
    charges = _list_earlier_charges(export, projection, command)
    if (earlier := _find_release(charges)) is None:
        return None
    return _seal_full_export(replace(export, reservation=earlier, is_closed=True), projection, command)


def _list_earlier_charges(export: Export, projection: Projection, command: AdvanceDate) -> list[Charge]:
    """Return the charges of the full export's records, under any price."""
    derive_id = cache(partial(additions.derive_cohort_id, command.keys, export, projection.content_digest))
    charges = (item for item in command.charges if item.purpose in ("schedule", "count"))
    return [
        item for item in charges if item.reservation and item.cohort_id == derive_id(item.reservation.price)
    ]


def _find_release(charges: Sequence[Charge]) -> Reservation | None:
    return next((item.reservation for item in reversed(charges) if item.purpose == "count"), None)


def _seal_full_export(export: Export, projection: Projection, command: AdvanceDate) -> Export:
    """Records that were released before keep their id, and so their answers and their noise.

    So do their populations, also if nothing else of the records was released.
    """
    charges, keys = _list_earlier_charges(export, projection, command), command.keys
    reservation = _find_release(charges) or export.reservation
    cohort_id = additions.derive_cohort_id(keys, export, projection.content_digest, reservation.price)
    source_indices = _list_population_sources(command.charges)
    source_id = next((item.cohort_id for item in charges if item.snapshot_index in source_indices), "")
    cohort = SealedCohort(cohort_id, (0,), command.today, reservation, population_source_id=source_id)
    export = replace(export, cohorts=(cohort,))
    return replace(export, noisy_record_count=additions.count_entries(export, (0,), "entry 0", keys))


def _describe_export(
    snapshot: Snapshot,
    projection: Projection,
    approval: Approval,
    reservation: Reservation,
    command: AdvanceDate,
) -> Export:
    """Return an export without cohorts."""
    variables = snapshot.dictionary.select_definitions(projection.variable_names).variables
    min_record_count, scope = approval.options.min_record_count, command.keys.answer_scope
    return Export(snapshot, variables, min_record_count, reservation, (), approval.variable_names, scope)


def _renew_export(
    export: Export, snapshot: Snapshot, projection: Projection, approval: Approval, command: AdvanceDate
) -> Export | None:
    """Return `export` with the copy in `snapshot` if that gives the same answers, and otherwise None.

    The additions that `snapshot` lacks are retracted.
    """
    if export.is_closed:
        return None
    first, entries = export.cohorts[0], {entry.directory_name: entry for entry in snapshot.cohorts[1:]}
    renewed = _describe_export(snapshot, projection, approval, export.reservation, command)
    cohort_id = additions.derive_cohort_id(
        command.keys, renewed, projection.content_digest, first.reservation.price
    )
    added_entries = export.snapshot.cohorts[1:]
    if cohort_id != first.cohort_id or entries.keys() - {entry.directory_name for entry in added_entries}:
        return None
    absent = (index for index, entry in enumerate(added_entries, 1) if entry.directory_name not in entries)
    cohorts = (snapshot.cohorts[0], *(entries.get(entry.directory_name, entry) for entry in added_entries))
    dictionaries = (*export.snapshot.list_dictionaries(), *snapshot.addition_dictionaries)
    addition_dictionaries = tuple(item for item in dict.fromkeys(dictionaries) if item != snapshot.dictionary)
    return replace(
        export,
        snapshot=replace(snapshot, cohorts=cohorts, addition_dictionaries=addition_dictionaries),
        approved_names=approval.variable_names,
        retracted_indices=tuple(sorted({*export.retracted_indices, *absent})),
    )


def _choose_previous_export(config: SiteConfig, command: AdvanceDate) -> Export | None:
    """Return the newest replaced export with its cohorts that have answered a plan."""
    answered_ids = {charge.cohort_id for charge in command.charges if charge.purpose in PLAN_ROUNDS}
    if (export := config.export) is None or export.cohorts[0].cohort_id not in answered_ids:
        return config.previous_export
    answered = [cohort for cohort in export.list_valid_cohorts() if cohort.cohort_id in answered_ids]
    entries = tuple(entry for cohort in answered for entry in export.list_entries(cohort))
    return replace(
        export,
        snapshot=replace(export.snapshot, cohorts=entries, addition_dictionaries=()),
        cohorts=tuple(replace(cohort, entry_indices=()) for cohort in answered),
        waiting=WaitingAdditions(),
        retracted_indices=(),
    )
