"""The rules of the OMOP Common Data Model that the compiled query relies on."""

from datetime import date

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.omop.query import TableLocations, translate_query
from fedcausal.ingest.omop.study_file import Demographic, Study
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

    for rule, template in _RULES.items():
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
