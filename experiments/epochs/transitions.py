"""The transition function of a site's life cycle."""

from functools import reduce

from msgspec.structs import replace

from experiments.epochs import additions, commands
from experiments.epochs.accounting import (
    MAIN_STUDY,
    Charge,
    Reservation,
    list_released_reservations,
    sum_committed_rhos,
)
from experiments.epochs.prices import build_price_table
from experiments.epochs.quotes import is_refresh_included, quote_export
from experiments.epochs.state import Context, Export, SealedCohort, SiteState, StudyState
from fedcausal.api.site_messages import compute_dictionary_digest
from fedcausal.protocol.epochs import Price, get_epoch
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.state import CohortEntry, Snapshot

# The count that selects the default calendar has this share of a floor: a deviation of 1,000 by default.
_SIZE_FLOOR_SHARE = 1e-4


def apply_command(
    state: SiteState, command: commands.Command, context: Context, study_name: str = MAIN_STUDY
) -> SiteState:
    """Return the state after `command`, or raise InputError if `state` does not permit it."""
    study = state.studies.get(study_name, StudyState())
    price: Price | None = None
    match command:
        case commands.Approve():
            study = _approve_study(study, command)
            if state.table is None or state.table.options != command.options:
                # An export that has answered nothing starts again, at the price of the new table.
                if study.export and study.export.reservation not in list_released_reservations(
                    context.charges
                ):
                    study = replace(study, export=None)
                state = _approve_budget(
                    replace(state, studies=state.studies | {study_name: study}), study, command, context
                )
        case commands.Withdraw():
            study = replace(study, is_withdrawn=True)
        case commands.Refresh(snapshot):
            study = replace(study, waiting_snapshot=snapshot)
        case commands.Replace(price):
            if not _is_approved(study, study.waiting_snapshot):
                raise InputError(f"study {study_name!r} has no waiting export under an approved dictionary")
            rho = None if study_name == MAIN_STUDY else price.rho
            if price != (quote := quote_export(state, study_name, context, rho)):
                raise InputError(f"{price} is no longer available; the current quote is {quote}")
        case commands.Add(entry):
            study = _add_entry(study, _get_extensible_export(state, study), entry, context)
        case commands.Retract(directory_name):
            study = _retract_entry(study, _find_entry(study, directory_name))
        case commands.Recover(directory_name, entry):
            study = _recover_entry(study, _find_entry(study, directory_name), entry)
        case commands.AdvanceDate():
            if export := _get_extensible_export(state, study):
                study = replace(study, export=additions.process_count_date(export, context))
    # Other commands start no export, because the time of the start would show that they ran.
    if isinstance(command, commands.Approve | commands.Refresh | commands.Replace | commands.AdvanceDate):
        study = _start_waiting_export(state, study_name, study, price, context)
    return replace(state, studies=state.studies | {study_name: study})


def _approve_budget(
    state: SiteState, study: StudyState, command: commands.Approve, context: Context
) -> SiteState:
    if state.size_charge is None:
        if study.waiting_snapshot is None:
            raise InputError("the site has no snapshot to approve; run `fedcausal site snapshot` first")
        price = Price(_SIZE_FLOOR_SHARE / (2 * command.options.min_record_count**2), 0.0)
        row_count = context.project_entry(study.waiting_snapshot.cohorts[0], ()).row_count
        noisy_count = additions.draw_noisy_count(
            context.keys.derive_noise_key("size", "size"), row_count, price.rho
        )
        charge = Charge(_choose_snapshot_index(state, context), "size", "size", "size", price)
        state = replace(state, noisy_record_count=noisy_count, size_charge=charge)
    committed_rhos = sum_committed_rhos(context.charges, state.list_reservations())
    epochs = (get_epoch(context.today), command.origin_epoch)
    return replace(
        state, table=build_price_table(command.options, committed_rhos, state.noisy_record_count, *epochs)
    )


def _approve_study(study: StudyState, command: commands.Approve) -> StudyState:
    """The records in service wait as a refresh, which ends at once if their cohort id is unchanged."""
    waiting = study.waiting_snapshot
    if waiting is None and (export := study.export):
        entries = enumerate(export.snapshot.cohorts)
        valid_entries = tuple(entry for index, entry in entries if index not in export.retracted_indices)
        waiting = replace(export.snapshot, cohorts=valid_entries)
    return replace(
        study,
        variable_names=tuple(sorted(command.variable_names)),
        dictionary_digests=tuple(sorted({*study.dictionary_digests, command.dictionary_digest})),
        is_withdrawn=False,
        waiting_snapshot=waiting,
    )


def _is_approved(study: StudyState, snapshot: Snapshot | None) -> bool:
    if snapshot is None or study.is_withdrawn:
        return False
    return compute_dictionary_digest(snapshot.dictionary) in study.dictionary_digests


def _start_waiting_export(
    state: SiteState, study_name: str, study: StudyState, price: Price | None, context: Context
) -> StudyState:
    """Put the waiting export into service if the period includes it, or at the confirmed `price`."""
    snapshot, table, current = study.waiting_snapshot, state.table, study.export
    if snapshot is None or table is None or not _is_approved(study, snapshot):
        return study
    first_entry, *added_entries = snapshot.cohorts
    projection = context.project_entry(first_entry, study.variable_names)
    variables = tuple(map(snapshot.dictionary.get_variable, projection.variable_names))
    min_record_count = table.options.min_record_count

    def describe_cohort(reservation: Reservation) -> SealedCohort:
        # An analyst defines a population, so its id must not show whether its records equal any others.
        scope = reservation.price if study_name == MAIN_STUDY else reservation
        content = (projection.content_digest, variables, min_record_count, scope)
        return SealedCohort(
            additions.derive_cohort_id(context.keys, *content), (0,), context.today, reservation
        )

    if (
        current
        and (study_name == MAIN_STUDY or first_entry == current.snapshot.cohorts[0])
        and current.cohorts[0].cohort_id == describe_cohort(current.cohorts[0].reservation).cohort_id
    ):
        return _keep_unchanged_export(study, current, snapshot)
    if price is None and study_name == MAIN_STUDY and is_refresh_included(table, context):
        price = quote_export(state, study_name, context)
    if price is None:
        return study
    reservation = Reservation(
        _choose_snapshot_index(state, context), study_name, get_epoch(context.today), price
    )
    # Records that were released before keep their price, and so their id, their answers and their noise.
    releases = ((item.cohort_id, item.reservation) for item in context.charges if item.purpose != "schedule")
    earlier = (item for cohort_id, item in releases if item and describe_cohort(item).cohort_id == cohort_id)
    cohort = describe_cohort(next(earlier, reservation) if study_name == MAIN_STUDY else reservation)
    snapshot = replace(snapshot, cohorts=(first_entry,))
    export = Export(snapshot, variables, min_record_count, reservation, (cohort,))
    export = replace(export, noisy_record_count=additions.count_entries(export, (0,), "entry 0", context))
    for entry in added_entries:
        export = additions.add_entry(export, entry, context)
    export = additions.process_count_date(export, context)
    answered_ids = {item.cohort_id for item in context.charges if item.purpose == "follow_up"}
    previous = current if current and current.cohorts[0].cohort_id in answered_ids else study.previous_export
    return replace(study, waiting_snapshot=None, export=export, previous_export=previous)


def _keep_unchanged_export(study: StudyState, export: Export, snapshot: Snapshot) -> StudyState:
    """Take the new copy of the same records, and retract the additions that `snapshot` lacks."""
    added_entries = export.snapshot.cohorts[1:]
    export = replace(export, snapshot=replace(snapshot, cohorts=(snapshot.cohorts[0], *added_entries)))
    study = replace(study, waiting_snapshot=None, export=export)
    return reduce(_retract_entry, (entry for entry in added_entries if entry not in snapshot.cohorts), study)


def _choose_snapshot_index(state: SiteState, context: Context) -> int:
    charges = [*context.charges, *filter(None, [state.size_charge])]
    indices = [item.snapshot_index for item in charges] + [
        item.snapshot_index for item in state.list_reservations()
    ]
    return max(indices, default=-1) + 1


def _get_extensible_export(state: SiteState, study: StudyState) -> Export | None:
    """Return the export in service, unless its additions would pay more than the approved `export_rho`."""
    export, max_rho = study.export, state.table and state.table.options.export_rho
    if (
        export
        and max_rho
        and export.reservation.study == MAIN_STUDY
        and export.reservation.price.rho > max_rho
    ):
        return None
    return export


def _add_entry(study: StudyState, export: Export | None, entry: CohortEntry, context: Context) -> StudyState:
    waiting = study.waiting_snapshot
    if export is None and waiting is None:
        raise InputError("the study has no export to add to at the approved price; freeze a full export")
    export = additions.add_entry(export, entry, context) if export else study.export
    return replace(study, export=export, waiting_snapshot=waiting and additions.append_entry(waiting, entry))


def _find_entry(study: StudyState, directory_name: str) -> CohortEntry:
    snapshots = [
        study.waiting_snapshot,
        *(item.snapshot for item in (study.export, study.previous_export) if item),
    ]
    for entry in (entry for snapshot in snapshots if snapshot for entry in snapshot.cohorts):
        if entry.directory_name == directory_name:
            return entry
    raise InputError(f"the manifest has no cohort {directory_name!r}")


def _retract_entry(study: StudyState, entry: CohortEntry) -> StudyState:
    waiting, export, previous = study.waiting_snapshot, study.export, study.previous_export
    if waiting:
        remaining = tuple(item for item in waiting.cohorts if item != entry)
        waiting = None if entry == waiting.cohorts[0] else replace(waiting, cohorts=remaining)
    if previous and entry in previous.snapshot.cohorts:
        previous = None
    if export and entry == export.snapshot.cohorts[0]:
        # The previous export does not return to service: it has records that were corrected or deleted.
        export = previous = None
    elif export and entry in export.snapshot.cohorts:
        indices = {*export.retracted_indices, export.snapshot.cohorts.index(entry)}
        export = replace(export, retracted_indices=tuple(sorted(indices)))
    return replace(study, waiting_snapshot=waiting, export=export, previous_export=previous)


def _recover_entry(study: StudyState, lost: CohortEntry, recovered: CohortEntry) -> StudyState:
    if recovered.content_digest != lost.content_digest:
        raise InputError(
            f"cohort {lost.directory_name} has content digest {lost.content_digest}, "
            f"not {recovered.content_digest}"
        )
    entry = replace(recovered, frozen_at=lost.frozen_at)

    def renew_snapshot(snapshot: Snapshot) -> Snapshot:
        return replace(snapshot, cohorts=tuple(entry if item == lost else item for item in snapshot.cohorts))

    exports = (study.export, study.previous_export)
    export, previous = (item and replace(item, snapshot=renew_snapshot(item.snapshot)) for item in exports)
    waiting = study.waiting_snapshot and renew_snapshot(study.waiting_snapshot)
    return replace(study, waiting_snapshot=waiting, export=export, previous_export=previous)
