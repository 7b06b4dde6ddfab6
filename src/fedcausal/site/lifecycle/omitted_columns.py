"""Finds the columns that an addition was charged without. After a disk loss, only its id shows them."""

from collections.abc import Iterator, Sequence
from itertools import chain, combinations, count, islice

from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.table import ProjectedTable
from fedcausal.site.lifecycle.frozen_cohorts import (
    PlannedCohort,
    describe_addition,
    find_absent_ids,
    open_frozen_cohorts,
)
from fedcausal.site.service.replicated_ledger import read_intact_chain
from fedcausal.site.storage.directory import CohortEntry, SiteConfig, SiteDirectory

# Each candidate takes a pass over the addition, and no candidate matches one with new patients.
_MAX_CANDIDATE_COUNT = 2048
_MAX_HASHED_VALUE_COUNT = 1 << 32
_MAX_FAILED_SEARCH_COUNT = 3


def find_omitted_names(directory: SiteDirectory, config: SiteConfig) -> dict[CohortEntry, frozenset[str]]:
    """Return, for an uncharged addition, the variables without which it has an absent charged one's id."""
    if not (config.approval and config.snapshot):
        return {}
    keys, accountant = directory.read_keys(), read_intact_chain(directory, config.site_name).accountant
    frozen, snapshot = open_frozen_cohorts(directory, keys, config.approval, config.snapshot, accountant)
    first, present_ids = frozen[0].cohort, {item.cohort.cohort_id for item in frozen}
    absent_ids = find_absent_ids(first.cohort_id, present_ids, accountant)

    def claim_absent_id(item: PlannedCohort, omitted_names: frozenset[str]) -> bool:
        names = sorted(
            set(item.table.variable_names).intersection(item.cohort.variable_names) - omitted_names
        )
        if not names:
            return False
        digest = compute_content_digest(table := ProjectedTable(item.table, tuple(names)))
        item = PlannedCohort(
            keys.describe_cohort(digest, snapshot.dictionary, names, first.noise_plan), table
        )
        salted = (
            describe_addition(keys, snapshot.dictionary, first, item, digest, index) for index in count()
        )
        # Release 0.3.0 derived the id from the content alone.
        if item.cohort.cohort_id not in absent_ids:
            item = next(other for other in salted if other.cohort.cohort_id not in present_ids)
        if is_absent := item.cohort.cohort_id in absent_ids:
            absent_ids.remove(item.cohort.cohort_id)
            present_ids.add(item.cohort.cohort_id)
        return is_absent

    pairs = list(zip(frozen, snapshot.cohorts, strict=False))[1:]
    # Between two approvals, the steward can give an addition a variable that it was charged without.
    uncharged = [
        (item, entry)
        for item, entry in pairs
        if not (entry.has_earlier_approval or accountant.get_cohort_rho(item.cohort.cohort_id))
    ]
    found: dict[CohortEntry, frozenset[str]] = {}
    failed_count = 0
    # The newest is first, so each `--add` searches for its own export.
    for item, entry in uncharged[-1:] + uncharged[:-1]:
        if not absent_ids:
            break
        # The approval of a column that only additions have is meant to change their ids.
        names = frozenset(item.table.variable_names).intersection(first.variable_names)
        omitted = chain(found.values(), (other.omitted_names for other in snapshot.cohorts))
        known_sets = list(dict.fromkeys(map(names.intersection, omitted)))
        limit = min(
            _MAX_CANDIDATE_COUNT, _MAX_HASHED_VALUE_COUNT // max(item.table.row_count * len(names), 1)
        )
        limit = max(limit, len(names)) if failed_count < _MAX_FAILED_SEARCH_COUNT else 0
        candidates = islice(_generate_supersets(known_sets, names), len(known_sets) + limit)
        if match := next((subset for subset in candidates if subset and claim_absent_id(item, subset)), None):
            found[entry] = match
        else:
            failed_count += 1
    return found


def _generate_supersets(sets: Sequence[frozenset[str]], names: frozenset[str]) -> Iterator[frozenset[str]]:
    """Yield `sets`, then each with one more of `names`, with two more, and so on."""
    for size in range(len(names)):
        for known in sets:
            yield from map(known.union, combinations(sorted(names - known), size))
