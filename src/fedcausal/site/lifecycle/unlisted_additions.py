"""Completes the manifest of a directory that release 0.5.0 or 0.6.0 recovered on a new disk.

Those releases did not list an empty addition again until the next `--add` or `approve`, and meanwhile found
its id in the ledger. Without an entry it would count as dropped, and the next addition would cost a refresh.
"""

from contextlib import suppress
from itertools import count

import numpy as np

from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.frozen.cohort import open_cohort
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.errors import FedcausalError
from fedcausal.site.lifecycle.commands import ReplaceSnapshot
from fedcausal.site.lifecycle.frozen_cohorts import (
    compute_addition_digest,
    find_absent_ids,
    open_frozen_cohorts,
)
from fedcausal.site.lifecycle.history import IMPORT_NAME
from fedcausal.site.lifecycle.state import Approval, CohortEntry, Snapshot
from fedcausal.site.service.replicated_ledger import read_intact_chain
from fedcausal.site.storage.cohort_files import change_cohorts
from fedcausal.site.storage.directory import SiteDirectory


def record_unlisted_additions(directory: SiteDirectory) -> None:
    """Does nothing once this release has changed the snapshot, or while a cohort is missing."""
    history = directory.read_history()
    approval, snapshot = history.config.approval, history.config.snapshot
    command_names = {entry.command_name for entry in history.entries if "records" in entry.sections}
    if not (approval and snapshot and command_names == {IMPORT_NAME}):
        return
    with suppress(FedcausalError):
        if column_sets := _find_empty_additions(directory, approval, snapshot):
            with change_cohorts(directory):
                entries = (_freeze_empty_addition(directory, snapshot, names) for names in column_sets)
                completed = Snapshot(snapshot.dictionary, (*snapshot.cohorts, *entries))
                directory.commit_command(
                    ReplaceSnapshot(completed, keeps_waiting_snapshot=True), history.config
                )


def _find_empty_additions(
    directory: SiteDirectory, approval: Approval, snapshot: Snapshot
) -> list[list[str]]:
    """Return the columns of each charged addition that is empty, and that `snapshot` does not list."""
    keys, accountant = (
        directory.read_keys(),
        read_intact_chain(directory, directory.read_config().site_name).accountant,
    )
    frozen, _ = open_frozen_cohorts(directory, keys, approval, snapshot, accountant)
    first, listed_ids = frozen[0].cohort, {item.cohort.cohort_id for item in frozen}
    absent_ids, column_sets = find_absent_ids(first.cohort_id, listed_ids, accountant), []
    name_sets = {
        frozenset(item.table.variable_names).intersection(approval.variable_names) for item in frozen
    }
    for names in filter(None, name_sets if absent_ids else ()):
        digest = compute_content_digest(MemoryTable({name: np.empty(0, np.float32) for name in names}))
        listed_names = sorted(names.union(first.variable_names))
        for equal_count in count():
            salted_digest = compute_addition_digest(first.cohort_id, digest, equal_count)
            cohort_id = keys.describe_cohort(
                salted_digest, snapshot.dictionary, listed_names, first.noise_plan
            ).cohort_id
            if cohort_id in absent_ids:
                column_sets.append(sorted(names))
            elif cohort_id not in listed_ids:
                break
    return column_sets


def _freeze_empty_addition(directory: SiteDirectory, snapshot: Snapshot, names: list[str]) -> CohortEntry:
    # It loads the file readers, which a service otherwise never needs.
    from fedcausal.site.lifecycle.cohort_recovery import freeze_empty_cohort

    path, newest = freeze_empty_cohort(directory, snapshot.dictionary, names), snapshot.cohorts[-1]
    return CohortEntry(
        path.name,
        open_cohort(path).content_digest,
        frozen_at=newest.frozen_at,
        has_identifiers=newest.has_identifiers,
        key_fingerprint=newest.key_fingerprint,
        is_salted=True,
        omitted_names=tuple(sorted(set(snapshot.dictionary.names).difference(names))),
    )
