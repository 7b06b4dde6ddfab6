"""Reconciles a directory's history with another copy: that of a checkpoint or of the coordinator.

A directory from a backup is behind, and adopts the other copy. If the steward ran a command in it first, the
histories have forked, and nothing shows the order of their commands. The merge then keeps each decision that
only one side made, and never guesses between two that differ: it records a conflict for the steward.
A retraction of either side holds for the records of both.
"""

from msgspec.structs import replace

from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.site.lifecycle.history import IMPORT_NAME, MERGE_NAME, History, HistoryEntry
from fedcausal.site.lifecycle.retractions import adopt_retractions
from fedcausal.site.lifecycle.state import SECTION_FIELDS, Approval, Section, SiteConfig, Snapshot


def merge_histories(local: History, other: History | None) -> History:
    """Return a history that includes both. Equal arguments give an equal result."""
    if other is None or local.includes_history(other):
        return local
    if other.includes_history(local):
        return other
    local_entries, other_entries = (
        local.list_entries_missing_from(other),
        other.list_entries_missing_from(local),
    )
    local_sections = {section for entry in local_entries for section in entry.sections}
    other_sections = {section for entry in other_entries for section in entry.sections}
    is_new_directory = (
        len(local_entries) == len(local.entries) and local.entries[0].command_name != IMPORT_NAME
    )
    local_config, config = (
        adopt_retractions(local.config, other.config),
        adopt_retractions(other.config, local.config),
    )
    contested_sections = tuple(sorted(local_sections & other_sections))
    for section in local_sections - other_sections:
        config = _copy_section(local_config, config, section)
    for section in contested_sections:
        config = _merge_section(local_config, config, section, is_new_directory)
    entry_id = compute_digest(encode_canonical([local.compute_head_digest(), other.compute_head_digest()]))
    created_at = max(entry.created_at for entry in (*local_entries, *other_entries))
    merge_entry = HistoryEntry(entry_id[:16], MERGE_NAME, created_at, contested_sections)
    digests = tuple(sorted({*local.config.dictionary_digests, *config.dictionary_digests}))
    config = replace(config, dictionary_digests=digests, has_pending_decision=True)
    return History(config, (*other.entries, *local_entries, merge_entry))


def _copy_section(source: SiteConfig, target: SiteConfig, section: Section) -> SiteConfig:
    return replace(target, **{name: getattr(source, name) for name in SECTION_FIELDS[section]})


def _merge_section(
    local: SiteConfig, other: SiteConfig, section: Section, is_new_directory: bool
) -> SiteConfig:
    """Return `other` with a value of `section` that releases no more than either side permits."""
    match section:
        case "cluster":
            generation = max(local.confirmed_generation, other.confirmed_generation)
            return replace(other, confirmed_generation=generation)
        case "checkpoint":
            return replace(other, checkpoint_path=local.checkpoint_path or other.checkpoint_path)
        case "withdrawal":
            return replace(other, is_withdrawn=local.is_withdrawn or other.is_withdrawn)
        case "approval":
            return _merge_approvals(local, other)
        case "records":
            return _merge_records(local, other, is_new_directory)


def _merge_approvals(local: SiteConfig, other: SiteConfig) -> SiteConfig:
    decisions = [
        (item.approval, item.approved_variables, item.approved_follow_ups) for item in (local, other)
    ]
    if decisions[0] == decisions[1]:
        return replace(
            other, has_approval_conflict=local.has_approval_conflict and other.has_approval_conflict
        )
    approval, variables = (
        local.approval or other.approval,
        local.approved_variables or other.approved_variables,
    )
    if local.approval and other.approval:
        approval = _intersect_approvals(local.approval, other.approval)
        variables = tuple(item for item in other.approved_variables if item in local.approved_variables)
    return replace(other, approval=approval, approved_variables=variables, has_approval_conflict=True)


def _intersect_approvals(first: Approval, second: Approval) -> Approval:
    """Return the stricter value of each field. Without a shared variable, keep the variables of `first`."""
    options = first.options, second.options
    return Approval(
        tuple(name for name in first.variable_names if name in second.variable_names) or first.variable_names,
        BudgetOptions(
            min(item.lifetime_rho for item in options),
            max(item.year_count for item in options),
            max(item.min_record_count for item in options),
            min((item.refresh_interval for item in options if item.refresh_interval), default=None),
            min((item.export_rho for item in options if item.export_rho), default=None),
            all(item.is_one_off for item in options),
        ),
        first.allows_evidence_bundles and second.allows_evidence_bundles,
        tuple(item for item in first.populations if item in second.populations),
    )


def _merge_records(local: SiteConfig, other: SiteConfig, is_new_directory: bool) -> SiteConfig:
    """Additions are never united, because no command has checked those of both sides for shared patients."""
    newest, recorded = local.newest_snapshot, other.list_valid_snapshots()
    items, recorded_items = (
        list(map(_describe_records, item)) for item in (local.list_valid_snapshots(), recorded)
    )
    # The side that has sealed more of the same records may have been charged for them.
    if items == recorded_items and _count_cohorts(local) > _count_cohorts(other):
        local, other = other, _copy_section(local, other, "records")
    if items == recorded_items or (
        # A new directory repeats the exports one at a time. An old one may have dropped some on purpose.
        is_new_directory and newest and any(_is_partial_repeat(newest, snapshot) for snapshot in recorded)
    ):
        return replace(other, conflicting_snapshot=other.conflicting_snapshot or local.conflicting_snapshot)
    if newest is None:
        # The local side has retracted its records, which holds like a withdrawal.
        return replace(_copy_section(local, other, "records"), conflicting_snapshot=other.newest_snapshot)
    return replace(other, conflicting_snapshot=newest)


def _count_cohorts(config: SiteConfig) -> int:
    return len(config.export.cohorts) if config.export else 0


def _describe_records(snapshot: Snapshot) -> list[object]:
    """Return the variables, and then the digest of each cohort."""
    return [snapshot.dictionary.variables, *(cohort.content_digest for cohort in snapshot.cohorts)]


def _is_partial_repeat(snapshot: Snapshot, recorded: Snapshot) -> bool:
    """Return whether `snapshot` has the variables, the first cohort and some additions of `recorded`."""
    items, recorded_items = _describe_records(snapshot), _describe_records(recorded)
    return items[:2] == recorded_items[:2] and all(item in recorded_items for item in items[2:])
