"""Runs a study against a site's OMOP database."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import date
from pathlib import Path

import pyarrow as pa

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.omop.pivot import Pivot
from fedcausal.ingest.omop.query import (
    COHORT_INDEX,
    TableLocations,
    compile_study,
    list_concept_sets,
    translate_query,
)
from fedcausal.ingest.omop.study_file import Demographic, LastValue, Study, compute_study_digest
from fedcausal.ingest.omop.table_rules import check_tables
from fedcausal.ingest.sources.database import Database
from fedcausal.ingest.sources.query_source import QuerySource
from fedcausal.protocol.extraction import MAX_VOCABULARY_VERSION_LENGTH, Extraction


@dataclass(frozen=True)
class OmopExport:
    source: QuerySource
    # For the steward only: they hold exact counts.
    warnings: list[str]


def extract_study(
    database: Database,
    study: Study,
    study_path: Path,
    locations: TableLocations,
    cutoff_date: date | None = None,
    export_path: Path | None = None,
) -> OmopExport:
    """`export_path` keeps the result, as in `QuerySource`."""
    locations = _add_catalog(database, locations)
    extraction = Extraction(
        compute_study_digest(study),
        _read_vocabulary_version(database, locations),
        cutoff_date or read_cutoff_date(database, locations),
    )
    warnings, pivot = _check_concepts(database, study, locations), Pivot(study)
    database.prefer_table_scans()
    check_tables(database, study, locations, extraction.cutoff_date)
    with database.run_query(
        compile_study(study, extraction.cutoff_date, locations, database.dialect)
    ) as rows:
        batches = pa.RecordBatchReader.from_batches(pivot.schema, pivot.iterate_batches(rows))
        source = QuerySource(study_path, batches, export_path, extraction)
    return OmopExport(source, [*warnings, *_describe_unmatched_variables(study, pivot)])


def read_cutoff_date(database: Database, locations: TableLocations) -> date:
    """The latest date of any record would be that of one patient, so it could not be published."""
    template = "SELECT CAST(MAX(source_release_date) AS DATE) FROM cdm_source"
    locations = _add_catalog(database, locations)
    [(cutoff_date,)] = database.fetch_rows(translate_query(template, locations, database.dialect))
    if cutoff_date is None:
        raise DataError("the table cdm_source has no source_release_date; pass --cutoff-date")
    return cutoff_date


def _add_catalog(database: Database, locations: TableLocations) -> TableLocations:
    if database.dialect != "duckdb":
        return locations
    [(catalog,)] = database.fetch_rows("SELECT current_database()")
    return replace(locations, catalog=catalog)


def _read_vocabulary_version(database: Database, locations: TableLocations) -> str:
    template = "SELECT MAX(vocabulary_version) FROM vocabulary WHERE vocabulary_id = 'None'"
    [(version,)] = database.fetch_rows(translate_query(template, locations, database.dialect))
    if not (version and len(version) <= MAX_VOCABULARY_VERSION_LENGTH and version.isprintable()):
        raise DataError(
            "the table vocabulary must state its release as the vocabulary_version of the vocabulary_id "
            f"'None', in 1 to {MAX_VOCABULARY_VERSION_LENGTH} printable characters; found {version!r}"
        )
    return version


def _check_concepts(database: Database, study: Study, locations: TableLocations) -> list[str]:
    """Refuse a concept that no record can have, because every patient would get a 0. Return warnings."""
    concept_sets, warnings = list_concept_sets(study), []
    concept_ids = {key for item in concept_sets.values() for key in item.concepts | item.excluded_concepts}
    if not concept_ids:
        return []
    template = f"""
        SELECT CAST(concept_id AS BIGINT), standard_concept, domain_id FROM concept
        WHERE concept_id IN ({", ".join(map(str, sorted(concept_ids)))})"""
    rows = database.fetch_rows(translate_query(template, locations, database.dialect))
    concepts = {concept_id: (standard, domain) for concept_id, standard, domain in rows}
    owners = {
        index: (f"variable {name!r}", item) for index, (name, item) in enumerate(study.variables.items())
    }
    for index, concept_set in concept_sets.items():
        label, owner = ("the index event", study.cohort.index) if index == COHORT_INDEX else owners[index]
        expected_domain = getattr(owner, "domain", "")
        for concept_id in sorted(concept_set.concepts | concept_set.excluded_concepts):
            subject = f"concept {concept_id} of {label}"
            if concept_id not in concepts and isinstance(owner, Demographic):
                # Trimmed vocabularies omit these, although the table `person` uses them.
                warnings.append(f"{subject} is not in the table concept, so it cannot be checked")
                continue
            if concept_id not in concepts:
                raise DataError(f"{subject} is not in the table concept; update the vocabulary or the study")
            standard, domain = concepts[concept_id]
            if standard != "S" and not (standard == "C" and concept_set.descendants):
                raise DataError(
                    f"{subject} is not a standard concept in this vocabulary, so no record has it; "
                    "the study file needs the concept that it maps to"
                )
            if expected_domain not in (str(domain).lower(), "death"):
                warnings.append(f"{subject} has the domain {domain!r}, but is read from {expected_domain!r}")
    return warnings


def _describe_unmatched_variables(study: Study, pivot: Pivot) -> Iterator[str]:
    counts = zip(study.variables.items(), pivot.matched_counts, pivot.null_counts, strict=True)
    for (name, definition), matched_count, null_count in counts:
        if not matched_count:
            yield f"no record matches {name!r}. If the site does not record it, approve with --exclude"
        elif null_count and isinstance(definition, LastValue):
            yield (
                f"{name!r} is missing for {null_count:,} of {matched_count:,} patients with a number, "
                "because its unit is not in unit_factors or it is outside the bounds"
            )
