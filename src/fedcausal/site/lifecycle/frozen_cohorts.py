"""The id and the variables of each cohort that the steward has frozen."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from msgspec.structs import replace

from fedcausal.ingest.frozen.cohort import compute_projection_digest
from fedcausal.ingest.table import CohortTable, ConcatenatedTable
from fedcausal.privacy.accounting import Accountant
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.roster import Cohort
from fedcausal.site.lifecycle.state import Approval, CohortEntry, Snapshot
from fedcausal.site.storage.directory import SiteDirectory


@dataclass(frozen=True)
class PlannedCohort:
    cohort: Cohort
    # It has all frozen columns, approved or not.
    table: CohortTable
    # Of a pool or a merge: the ids of the frozen cohorts whose patients it charges.
    member_ids: tuple[str, ...] = ()
    # Of an addition with a column that the first cohort lacks. An approval can change its id alone.
    has_extra_columns: bool = False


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
    """Return the cohorts, and `snapshot` with its entries in their order.

    The order is that of the ledger, so the order in which a steward repeats the additions changes nothing.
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
    for entry in snapshot.cohorts[1:]:
        item, digest = describe_content(entry)
        content_id = item.cohort.cohort_id
        has_extra_columns = not set(item.table.variable_names).issubset(first.table.variable_names)
        # Release 0.3.0 derived an addition's id from its content alone, and may have charged that id.
        if content_id in opened or (entry.is_salted and not accountant.share_snapshot(first_id, content_id)):
            item = describe_addition(
                keys, snapshot.dictionary, first.cohort, item, digest, equal_counts[digest]
            )
            equal_counts[digest] += 1
        opened[item.cohort.cohort_id] = PlannedCohort(item.cohort, item.table, (), has_extra_columns), entry
    index = accountant.choose_snapshot_index(opened)
    merges = (members for members in accountant.list_pools(index) if first_id in members)
    ids = dict.fromkeys(
        [first_id, *max(merges, key=len, default=()), *accountant.list_frozen_ids(index), *opened]
    )
    ordered = [opened[cohort_id] for cohort_id in ids if cohort_id in opened]
    return [item for item, _ in ordered], replace(snapshot, cohorts=tuple(entry for _, entry in ordered))


def find_absent_ids(first_id: str, frozen_ids: Collection[str], accountant: Accountant) -> set[str]:
    """Return the additions to `first_id` that are charged along with `frozen_ids`, and not among them."""
    charged_ids = [first_id, *filter(accountant.get_cohort_rho, frozen_ids)]
    charged_index = accountant.choose_snapshot_index(charged_ids)
    return set(accountant.list_frozen_ids(charged_index)).difference(frozen_ids)
