"""The id and the variables of each cohort that the steward has frozen."""

from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from itertools import count

import numpy as np
from msgspec.structs import replace

from fedcausal.api.site_messages import MAX_COHORT_COUNT
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.frozen.cohort import compute_projection_digest
from fedcausal.ingest.table import CohortTable, ConcatenatedTable, MemoryTable
from fedcausal.privacy.accounting import Accountant
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.roster import Cohort
from fedcausal.site.storage.directory import Approval, CohortEntry, SiteDirectory, Snapshot


@dataclass(frozen=True)
class PlannedCohort:
    cohort: Cohort
    # It has all frozen columns, approved or not.
    table: CohortTable
    # Of a pool or a merge: the ids of the frozen cohorts whose patients it charges.
    member_ids: tuple[str, ...] = ()
    # Of an addition with a column that the first cohort lacks. An approval can change its id alone.
    has_extra_columns: bool = False
    # Of an empty addition that only the ledger has: the approved columns of its export.
    restored_names: tuple[str, ...] = ()


def compute_addition_digest(first_id: str, content_digest: str, equal_count: int) -> str:
    """Return what an addition's id is derived from, after `equal_count` additions with its values.

    Equal values thus give unrelated ids, within a snapshot and across snapshots.
    """
    return compute_digest(encode_canonical(["addition", first_id, content_digest, equal_count]))


def describe_addition(
    keys: SiteKeys,
    dictionary: Dictionary,
    first: Cohort,
    item: PlannedCohort,
    content_digest: str,
    equal_count: int,
) -> PlannedCohort:
    """Return `item` with the id and the variables that it has as an addition to `first`."""
    # The columns of a few patients are facts about them, so the first cohort's are always listed.
    names = sorted({*first.variable_names, *item.cohort.variable_names})
    salted_digest = compute_addition_digest(first.cohort_id, content_digest, equal_count)
    return PlannedCohort(
        keys.describe_cohort(salted_digest, dictionary, names, first.noise_plan),
        ConcatenatedTable([item.table], dictionary, names),
    )


def open_frozen_cohorts(
    directory: SiteDirectory, keys: SiteKeys, approval: Approval, snapshot: Snapshot, accountant: Accountant
) -> tuple[list[PlannedCohort], Snapshot]:
    """Return the cohorts, and `snapshot` with its entries in their order. Lost entries are last.

    The order is that of the ledger, so the order in which a steward repeats the additions changes nothing.
    An empty addition that only the ledger has repeats the entry before it.
    """

    def describe_content(entry: CohortEntry) -> tuple[PlannedCohort, str]:
        table = directory.open_cohort(entry)
        names = sorted(set(table.variable_names) & set(approval.variable_names))
        digest = compute_projection_digest(directory.get_cohort_path(entry), table, names)
        cohort = keys.describe_cohort(digest, snapshot.dictionary, names, approval.noise_plan)
        return PlannedCohort(cohort, table), digest

    first, _ = describe_content(snapshot.cohorts[0])
    first_id = first.cohort.cohort_id
    opened, equal_counts = {first_id: (first, snapshot.cohorts[0])}, Counter[str]()
    name_sets = {first.cohort.variable_names}
    for entry in (entry for entry in snapshot.cohorts[1:] if not entry.is_lost):
        item, digest = describe_content(entry)
        content_id = item.cohort.cohort_id
        name_sets.add(item.cohort.variable_names)
        has_extra_columns = not set(item.table.variable_names).issubset(first.table.variable_names)
        # Release 0.3.0 derived an addition's id from its content alone, and may have charged that id.
        if content_id in opened or (entry.is_salted and not accountant.share_snapshot(first_id, content_id)):
            item = describe_addition(
                keys, snapshot.dictionary, first.cohort, item, digest, equal_counts[digest]
            )
            equal_counts[digest] += 1
        opened[item.cohort.cohort_id] = PlannedCohort(item.cohort, item.table, (), has_extra_columns), entry
    lost_entries = [entry for entry in snapshot.cohorts if entry.is_lost]
    empty = (
        {}
        if lost_entries
        else _find_empty_additions(keys, snapshot.dictionary, first.cohort, name_sets, opened, accountant)
    )
    index = accountant.choose_snapshot_index([*opened, *empty])
    merges = (members for members in accountant.list_pools(index) if first_id in members)
    ids = dict.fromkeys(
        [first_id, *max(merges, key=len, default=()), *accountant.list_frozen_ids(index), *opened]
    )
    ordered: list[tuple[PlannedCohort, CohortEntry]] = []
    for cohort_id in ids:
        if cohort_id in opened or cohort_id in empty:
            ordered.append(opened.get(cohort_id) or (empty[cohort_id], ordered[-1][1]))
    entries = (*(entry for _, entry in ordered), *lost_entries)
    return [item for item, _ in ordered], replace(snapshot, cohorts=entries)


def find_absent_ids(first_id: str, frozen_ids: Collection[str], accountant: Accountant) -> set[str]:
    """Return the additions to `first_id` that are charged along with `frozen_ids`, and not among them."""
    charged_ids = [first_id, *filter(accountant.get_cohort_rho, frozen_ids)]
    charged_index = accountant.choose_snapshot_index(charged_ids)
    return set(accountant.list_frozen_ids(charged_index)).difference(frozen_ids)


def _find_empty_additions(
    keys: SiteKeys,
    dictionary: Dictionary,
    first: Cohort,
    name_sets: Iterable[tuple[str, ...]],
    opened_ids: Collection[str],
    accountant: Accountant,
) -> dict[str, PlannedCohort]:
    """Return the charged additions that `opened_ids` lack, if all are empty exports of one of `name_sets`.

    While others are absent too, listing these would show the coordinator which additions had no patient.
    """
    absent_ids = find_absent_ids(first.cohort_id, opened_ids, accountant)
    found: dict[str, PlannedCohort] = {}
    for names in filter(None, name_sets if absent_ids else ()):
        table = MemoryTable({name: np.empty(0, np.float32) for name in names})
        digest = compute_content_digest(table)
        empty = PlannedCohort(keys.describe_cohort(digest, dictionary, names, first.noise_plan), table)
        for equal_count in count():
            item = describe_addition(keys, dictionary, first, empty, digest, equal_count)
            if (cohort_id := item.cohort.cohort_id) in absent_ids:
                found[cohort_id] = PlannedCohort(item.cohort, item.table, restored_names=names)
            elif cohort_id not in opened_ids:
                break
    is_complete = found.keys() == absent_ids and len(opened_ids) + len(found) <= MAX_COHORT_COUNT
    return found if is_complete else {}
