"""A retraction names records, and covers every copy of them: in service, waiting or previous. No I/O."""

from collections.abc import Collection

from msgspec.structs import replace

from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.state import CohortEntry, Export, Retraction, SiteConfig, Snapshot


def list_retractable_snapshots(config: SiteConfig) -> list[Snapshot]:
    """Return the snapshots that a new graph can use, now or later, oldest first."""
    previous = config.previous_export.snapshot if config.previous_export else None
    return [*filter(None, [previous]), *config.list_valid_snapshots()]


def list_retractable_entries(config: SiteConfig) -> list[CohortEntry]:
    """Return each directory's newest entry, oldest first."""
    entries = (entry for snapshot in list_retractable_snapshots(config) for entry in snapshot.cohorts)
    return list({entry.directory_name: entry for entry in entries}.values())


def may_have_same_patients(entry: CohortEntry, other: CohortEntry) -> bool:
    """Empty files have no patient in common, and a few new patients can have the values of earlier ones."""
    has_identifiers = entry.identifier_digest and other.identifier_digest
    if has_identifiers and entry.key_fingerprint == other.key_fingerprint:
        return entry.row_count > 0 and entry.identifier_digest == other.identifier_digest
    return entry.row_count == other.row_count > 0


def is_equal_copy(entry: CohortEntry, other: CohortEntry) -> bool:
    return entry.directory_name == other.directory_name or (
        entry.content_digest == other.content_digest and may_have_same_patients(entry, other)
    )


def is_same_file(entry: CohortEntry, other: CohortEntry) -> bool:
    """Return whether both were frozen from one unmodified file, under any dictionary and mapping."""
    is_same_version = (entry.export_path, entry.modified_at) == (other.export_path, other.modified_at)
    return is_same_version and entry.modified_at is not None and entry.row_count == other.row_count > 0


def retract_records(config: SiteConfig, directory_names: Collection[str], retraction_id: str) -> SiteConfig:
    """Retract the entries of `directory_names`, and their equal copies."""
    entries = list_retractable_entries(config)
    named = [entry for entry in entries if entry.directory_name in directory_names]
    previous = config.previous_export
    # Before release 0.11.0, the previous export kept no entries, so only its cohort id names it.
    if previous and previous.cohorts[0].cohort_id in directory_names:
        config = replace(config, previous_export=None)
    elif not named:
        raise InputError(f"the manifest has no cohort {min(directory_names)!r}")
    copies = [entry for entry in entries if any(is_equal_copy(entry, item) for item in named)]
    first_names = {item.cohorts[0].directory_name for item in config.list_valid_snapshots()}
    retractions = (Retraction(retraction_id, entry, entry.directory_name in first_names) for entry in copies)
    return replace(_remove_entries(config, copies), retractions=(*config.retractions, *retractions))


def adopt_retractions(config: SiteConfig, other: SiteConfig) -> SiteConfig:
    """Return `config` after the retractions that only `other`, another copy of the site, has."""
    known_ids = {item.retraction_id for item in config.retractions}
    unknown = [item for item in other.retractions if item.retraction_id not in known_ids]
    # The steward saw these entries at the retraction, and did not include them.
    kept_names = {entry.directory_name for entry in list_retractable_entries(other)}
    copies = [
        entry
        for entry in list_retractable_entries(config)
        if entry.directory_name not in kept_names
        if any(is_equal_copy(entry, item.entry) or is_same_file(entry, item.entry) for item in unknown)
    ]
    entries = [*copies, *(item.entry for item in unknown)]
    return replace(_remove_entries(config, entries), retractions=(*config.retractions, *unknown))


def _remove_entries(config: SiteConfig, entries: Collection[CohortEntry]) -> SiteConfig:
    names = {entry.directory_name for entry in entries}

    def list_indices(snapshot: Snapshot) -> list[int]:
        return [index for index, entry in enumerate(snapshot.cohorts) if entry.directory_name in names]

    if (waiting := config.waiting_snapshot) and (indices := list_indices(waiting)):
        kept = tuple(entry for entry in waiting.cohorts if entry.directory_name not in names)
        config = config.replace_waiting_snapshot(None if 0 in indices else replace(waiting, cohorts=kept))
    if (export := config.export) and (indices := list_indices(export.snapshot)):
        export = replace(export, retracted_indices=tuple(sorted({*export.retracted_indices, *indices})))
        config = replace(config, export=None if 0 in indices else export)
        # The previous export does not return to service: it has records that were corrected or deleted.
        # One of a release before 0.11.0 lists no entries, so it may have the retracted addition.
        if 0 in indices or not (config.previous_export and config.previous_export.snapshot.cohorts):
            config = replace(config, previous_export=None)
    if previous := config.previous_export:
        config = replace(config, previous_export=_remove_previous_entries(previous, entries))
    return config


def _remove_previous_entries(previous: Export, entries: Collection[CohortEntry]) -> Export | None:
    """Its files are deleted, so an addition that was exported again is recognized by its patients alone.

    Its cohorts do not list their entries, so all of its additions leave together.
    """
    full_entries, additions = previous.snapshot.cohorts[:1], previous.snapshot.cohorts[1:]
    if {item.directory_name for item in entries} & {item.directory_name for item in full_entries}:
        return None
    if not any(
        entry.directory_name == addition.directory_name or may_have_same_patients(entry, addition)
        for entry in entries
        for addition in additions
    ):
        return previous
    return replace(
        previous, snapshot=replace(previous.snapshot, cohorts=full_entries), cohorts=previous.cohorts[:1]
    )
