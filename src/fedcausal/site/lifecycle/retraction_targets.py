"""Finds, in each study, the entries that the argument of `site retract` means."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.export_checks import has_equal_columns
from fedcausal.site.lifecycle.retractions import (
    is_equal_copy,
    is_same_file,
    list_retractable_entries,
    list_retractable_snapshots,
    may_have_same_patients,
)
from fedcausal.site.lifecycle.state import CohortEntry, SiteConfig, list_shared_names
from fedcausal.site.storage.directory import SiteDirectory


@dataclass(frozen=True)
class Target:
    directory: SiteDirectory
    entry: CohortEntry
    # An earlier command has retracted it, and may not have reached the coordinator.
    is_retracted: bool = False


def find_target(configs: Mapping[SiteDirectory, SiteConfig], name: str | None) -> Target:
    """Return the newest entry with the id or the path `name`, in the first study that has one.

    None means the first study's newest full export. Retracted entries count too, so that a repeated command
    does not take an earlier file of the same path.
    """
    directory, config = next(iter(configs.items()))
    if name is None:
        if corrected := config.corrected_entry:
            return Target(directory, corrected, is_retracted=True)
        return Target(directory, directory.read_newest_snapshot().cohorts[0])
    for directory, config in configs.items():
        targets = [Target(directory, item.entry, is_retracted=True) for item in config.retractions]
        targets += (Target(directory, entry) for entry in list_retractable_entries(config))
        if named := [item for item in targets if has_name(item.entry, name)]:
            return max(reversed(named), key=lambda item: (item.entry.sequence_number, item.entry.frozen_at))
    remedy = ""
    for directory, config in configs.items():
        if (previous := config.previous_export) and not previous.snapshot.cohorts:
            if (cohort_id := previous.cohorts[0].cohort_id) == name:
                return Target(directory, CohortEntry(cohort_id, "", 0, export_path="the previous export"))
            remedy += f". An earlier release kept no path of the previous export, whose id is {cohort_id}"
    raise InputError(
        f"no export or addition that is in service, waiting or previous has the path or id {name!r}{remedy}"
    )


def has_name(entry: CohortEntry, name: str) -> bool:
    is_same_path = entry.export_path and Path(entry.export_path).resolve() == Path(name).resolve()
    return bool(is_same_path) or entry.directory_name == name


def list_copies(
    configs: Mapping[SiteDirectory, SiteConfig], target: Target, is_named_by_path: bool
) -> dict[SiteDirectory, list[CohortEntry]]:
    """Return each study's entries with the records of `target`. Its own study is last.

    A path also means the same file under another mapping. An id does not, since that may be the correction.
    """
    entry, own_config = target.entry, configs[target.directory]
    snapshots = reversed(list_retractable_snapshots(own_config))
    dictionary = next((item.dictionary for item in snapshots if entry in item.cohorts), None)
    copies: dict[SiteDirectory, dict[str, CohortEntry]] = {directory: {} for directory in configs}
    # Whatever its study still has of a retracted entry was frozen later, or kept on purpose.
    for directory in (item for item in configs if item != target.directory or not target.is_retracted):
        for snapshot in list_retractable_snapshots(configs[directory]):
            includes_file = is_named_by_path or snapshot.dictionary != dictionary
            names = list_shared_names(dictionary, snapshot.dictionary) if dictionary else ()
            for other in snapshot.cohorts:
                if (
                    is_equal_copy(entry, other)
                    or (includes_file and is_same_file(entry, other))
                    or (
                        entry.export_path == other.export_path
                        and may_have_same_patients(entry, other)
                        and has_equal_columns((target.directory, entry), (directory, other), names=names)
                    )
                ):
                    copies[directory][other.directory_name] = other
    own_copies = copies.pop(target.directory)
    copies[target.directory] = (
        own_copies if target.is_retracted else own_copies | {entry.directory_name: entry}
    )
    return {directory: list(entries.values()) for directory, entries in copies.items() if entries}
