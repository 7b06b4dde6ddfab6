"""Tells a repeated `snapshot` or `--add` from other patients whose values happen to be equal."""

import math
from collections.abc import Sequence
from contextlib import suppress

import numpy as np

from fedcausal.ingest.blocks import DEFAULT_THREAD_COUNT, map_blocks
from fedcausal.ingest.digest import hash_rows
from fedcausal.ingest.frozen.cohort import compute_projection_digest
from fedcausal.ingest.sources.source import MappedSource
from fedcausal.ingest.table import CohortTable, Column
from fedcausal.ingest.validation.identifiers import (
    Hashes,
    count_shared_identifiers,
    hash_earlier_spellings,
    read_identifier_hashes,
)
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.site.lifecycle.state import CohortEntry
from fedcausal.site.storage.directory import SiteDirectory

IDENTIFIERS_FILE_NAME = "identifiers.bin"
# An equal cohort that is larger, or less probable, is a copy.
_MAX_CHANCE_ROW_COUNT = 100
_MIN_CHANCE_PROBABILITY = 1e-6


def read_hashes(directory: SiteDirectory, cohort: CohortEntry) -> Hashes:
    return read_identifier_hashes(directory.get_cohort_path(cohort) / IDENTIFIERS_FILE_NAME)


def is_lost_cohort(directory: SiteDirectory, cohort: CohortEntry) -> bool:
    """Return whether its records or its identifier hashes cannot be read."""
    try:
        directory.open_cohort(cohort)
        if cohort.has_identifiers:
            read_hashes(directory, cohort)
    except FedcausalError:
        return True
    return False


def has_other_identifiers(cohort: CohortEntry, identifier_digest: str, key_fingerprint: str) -> bool:
    """Return whether its entry proves that `cohort` has other patients. A few can have the same values."""
    is_comparable = (
        cohort.identifier_digest and identifier_digest and cohort.key_fingerprint == key_fingerprint
    )
    return bool(is_comparable) and cohort.identifier_digest != identifier_digest


def can_compare_identifiers(entry: CohortEntry, other: CohortEntry) -> bool:
    """`entry` is newly frozen. Hashes under different secrets never match."""
    return entry.has_identifiers and other.has_identifiers and other.key_fingerprint == entry.key_fingerprint


def compute_comparable_hashes(
    directory: SiteDirectory, table: MappedSource, entry: CohortEntry, others: Sequence[CohortEntry]
) -> Hashes:
    """Return every hash under which one of `others` can hold a patient of `entry`, frozen from `table`."""
    hashes = read_hashes(directory, entry)
    # Only a cohort of format 1 has identifiers and no `export_path`.
    has_format_1 = any(other.export_path is None for other in others)
    return np.union1d(
        hashes, hash_earlier_spellings(table, directory.read_keys().identifier_key, has_format_1)
    )


def list_compared_names(
    directory: SiteDirectory, records: CohortTable, other: CohortEntry
) -> tuple[str, ...]:
    """Return the columns of `records` that `other` has or, if it is lost, can have had."""
    names = set(records.variable_names).difference(other.omitted_names)
    with suppress(FedcausalError):
        names.intersection_update(directory.open_cohort(other).variable_names)
    return tuple(sorted(names))


def find_repeated_cohort(
    directory: SiteDirectory, table: MappedSource, entry: CohortEntry, cohorts: Sequence[CohortEntry]
) -> CohortEntry | None:
    """Return the one of `cohorts` that has the patients of the newly frozen `entry`, or None if they are new.

    Raise InputError if the snapshot has the same records under other identifiers.
    """
    records, path = directory.open_cohort(entry), directory.get_cohort_path(entry)
    names = {other: list_compared_names(directory, records, other) for other in cohorts}
    digests = {item: compute_projection_digest(path, records, item) for item in set(names.values())}
    equal = [
        other
        for other in cohorts
        if _compute_compared_digest(directory, other, names[other], records.row_count)
        == digests[names[other]]
    ]
    if not records.row_count:
        # Each empty export is an addition. Otherwise an addition would show that the site had a new patient.
        same_path = [other for other in equal if other.export_path == entry.export_path]
        return next((other for other in same_path if not was_rewritten(table, other)), None)
    lost = [other for other in equal if is_lost_cohort(directory, other)]
    unidentified = [other for other in equal if not (other in lost or can_compare_identifiers(entry, other))]
    for other in equal:
        if other not in (*lost, *unidentified) and records.row_count == count_shared_identifiers(
            compute_comparable_hashes(directory, table, entry, [other]), read_hashes(directory, other)
        ):
            return other
    same_file = [other for other in (*lost, *unidentified) if other.export_path in (None, entry.export_path)]
    if lost:
        candidates = (
            other
            for other in (*same_file, *lost)
            if not has_other_identifiers(other, entry.identifier_digest, entry.key_fingerprint)
        )
        return next(candidates, None)
    if not equal:
        return None
    population = directory.open_cohort(cohorts[0])
    compared = {names[other] for other in equal}
    is_chance = {item: _is_equal_by_chance(records, item, population) for item in compared}
    if copies := [other for other in equal if not is_chance[names[other]]]:
        if repeated := next((other for other in copies if other in unidentified), None):
            return repeated
        raise InputError(
            "the snapshot already holds these records, under other identifiers; export only new patients, "
            "and keep each patient's identifier from one export to the next"
        )
    # The steward repeats an export in order to give its cohort identifiers.
    return same_file[-1] if same_file else None


def _compute_compared_digest(
    directory: SiteDirectory, cohort: CohortEntry, names: Sequence[str], row_count: int
) -> str:
    """Return the digest of `names`, or of all columns if `cohort` is lost or has another `row_count`."""
    with suppress(FedcausalError):
        if (table := directory.open_cohort(cohort)).row_count == row_count:
            return compute_projection_digest(directory.get_cohort_path(cohort), table, names)
    return cohort.content_digest


def was_rewritten(table: MappedSource, cohort: CohortEntry) -> bool:
    """`table` has the location from which `cohort` was frozen."""
    return int(table.provenance.modified_at or 0) > cohort.frozen_at


def _is_equal_by_chance(records: CohortTable, names: Sequence[str], population: CohortTable) -> bool:
    """Return whether a sample from `population` can have exactly the values of `records` in `names`."""
    if not 0 < records.row_count <= _MAX_CHANCE_ROW_COUNT or not set(names) <= set(population.variable_names):
        return False
    blocks = map_blocks(lambda columns: hash_rows(columns)[0], records, 1, names)
    keys, counts = np.unique(np.concatenate(list(blocks)), return_counts=True)

    def count_matches(columns: list[Column]) -> Column:
        return np.count_nonzero(hash_rows(columns)[0] == keys[:, None], axis=1)

    totals = sum(map_blocks(count_matches, population, DEFAULT_THREAD_COUNT, names), np.zeros(len(keys)))
    if not totals.all():
        return False
    log_probability = math.lgamma(records.row_count + 1) + sum(
        count * math.log(total / population.row_count) - math.lgamma(count + 1)
        for count, total in zip(counts, totals, strict=True)
    )
    return log_probability >= math.log(_MIN_CHANCE_PROBABILITY)
