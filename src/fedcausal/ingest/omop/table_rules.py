"""The rules of the OMOP Common Data Model that the compiled query relies on."""

from collections import defaultdict
from collections.abc import Iterator
from datetime import date

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.omop.domains import DOMAIN_TABLES, Domain
from fedcausal.ingest.omop.query import TableLocations, define_concept_sets, translate_query
from fedcausal.ingest.omop.study_file import ConceptSet, Demographic, Study, WindowedDefinition
from fedcausal.ingest.sources.database import Database

_START, _END = (f"CAST(observation_period_{name}_date AS DATE)" for name in ("start", "end"))
# By rule: the query that counts the rows which break it.
_RULES = {
    "a row of person has a person_id of its own": "SELECT COUNT(*) - COUNT(DISTINCT person_id) FROM person",
    "a row of observation_period has a start date, and an end date that is not earlier": f"""
        SELECT COUNT(*) FROM observation_period
        WHERE {_START} IS NULL OR {_END} IS NULL OR {_END} < {_START}""",
    "a patient's observation periods neither overlap nor adjoin; such periods are merged": f"""
        SELECT COUNT(*) FROM (
          SELECT {_START} - LAG({_END}) OVER (PARTITION BY person_id ORDER BY {_START}) AS gap_day_count
          FROM observation_period
        ) AS period WHERE gap_day_count <= 1""",
    "a row of death has a death_date": "SELECT COUNT(*) FROM death WHERE death_date IS NULL",
}


def check_tables(database: Database, study: Study, locations: TableLocations, cutoff_date: date) -> None:
    """Raise DataError with the first rule that is broken, and the number of rows that break it."""

    def count_rows(template: str) -> int:
        [(count,)] = database.fetch_rows(translate_query(template, locations, database.dialect))
        return count

    for rule, template in (*_RULES.items(), *_iterate_study_rules(study)):
        if count := count_rows(template):
            raise DataError(f"{count:,} rows break this rule of the OMOP Common Data Model: {rule}")
    if cutoff_date > (today := date.today()) and (
        count := count_rows(f"SELECT COUNT(*) FROM observation_period WHERE {_END} > CAST('{today}' AS DATE)")
    ):
        raise DataError(
            f"the cut-off date {cutoff_date} and {count:,} observation periods are in the future, "
            "so follow-up would include days without records; pass the last day of the data as --cutoff-date"
        )
    items = (
        study.cohort.index,
        *(item for item in study.variables.values() if type(item) is not Demographic),
    )
    if any(getattr(item, "concepts", None) and getattr(item, "descendants", False) for item in items) and (
        not count_rows("SELECT COUNT(*) FROM (SELECT 1 AS one FROM concept_ancestor LIMIT 1) AS sample")
    ):
        raise DataError("the table concept_ancestor has 0 rows, so no descendant would match; load it")


def _iterate_study_rules(study: Study) -> Iterator[tuple[str, str]]:
    """Yield rules like `_RULES`, for only the rows that the study reads."""
    cohort, concept_sets = study.cohort, defaultdict[Domain, list[ConceptSet]](list)
    if cohort.index:
        concept_sets[cohort.index.domain].append(cohort.index)
    else:
        entries = f"SELECT COUNT(*) FROM cohort WHERE cohort_definition_id = {cohort.definition_id}"
        yield "a row of cohort has a cohort_start_date", f"{entries} AND cohort_start_date IS NULL"
        if cohort.censor_at_cohort_end:
            is_reversed = "CAST(cohort_end_date AS DATE) < CAST(cohort_start_date AS DATE)"
            yield "a row of cohort does not end before it starts", f"{entries} AND {is_reversed}"
    for definition in study.variables.values():
        if isinstance(definition, WindowedDefinition) and definition.domain != "death":
            concept_sets[definition.domain].append(definition.concept_set)
    for domain, items in concept_sets.items():
        table = DOMAIN_TABLES[domain]
        template = f"SELECT COUNT(*) FROM {table.name} WHERE {table.date_column} IS NULL"
        if all(item.concepts for item in items):
            template = f"""
                WITH {", ".join(define_concept_sets(dict(enumerate(items))))}
                {template} AND {table.concept_column} IN (SELECT concept_id FROM concept_set)"""
        yield f"a row of {table.name} has a {table.date_column}", template
