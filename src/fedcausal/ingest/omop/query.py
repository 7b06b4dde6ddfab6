"""Compiles a study to one SQL query.

The query returns one row for each patient and each variable that has a record, ordered by patient.
So it scans a table once for all variables with the same aggregate, and no database limits their number.
Only numbers and constants are formatted into the templates. SQLGlot inserts every name, and quotes it.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import date

import numpy as np
import sqlglot
from sqlglot import exp

from fedcausal.ingest.omop.domains import DOMAIN_TABLES
from fedcausal.ingest.omop.study_file import (
    Age,
    AnyRecord,
    CohortDefinition,
    ConceptSet,
    Definition,
    Demographic,
    IndexDate,
    LastValue,
    RecordCount,
    Study,
    WindowedDefinition,
)

# The `variable_index` of the index event's concepts, and of the row that every patient has.
# That row's value is the number of days that the patient was observed after the index date.
COHORT_INDEX = -1

_VOCABULARY_TABLES = frozenset(["concept", "concept_ancestor", "vocabulary"])
_CLINICAL_TABLES = frozenset(
    ["person", "observation_period", "cdm_source", *(table.name for table in DOMAIN_TABLES.values())]
)
_COUNT_EXPRESSIONS = {
    "records": "COUNT(*)",
    "days": "COUNT(DISTINCT day_offset)",
    "concepts": "COUNT(DISTINCT concept_id)",
}
_TIME_TEXT = "UPPER(TRIM(REPLACE(CAST(r.measurement_time AS TEXT), '.', '')))"
_TIME_HOUR = f"CAST(SPLIT_PART({_TIME_TEXT}, ':', 1) AS INT)"
_TIME_NUMBER = "TRIM(CAST(r.measurement_time AS TEXT))"
_TIME_DIGITS = f"SPLIT_PART({_TIME_NUMBER}, '.', 1)"
# The column is text, and can hold anything. 18:05, 6:05 PM, 1805 and 180500 give the same sortable digits.
# A time that was stored as a number has lost its leading zero, and may end in .0.
_MEASUREMENT_TIME = f"""CASE
  WHEN REGEXP_LIKE({_TIME_TEXT}, '^[0-9][0-9]?:[0-9][0-9]') THEN
    LPAD(CAST(CASE WHEN {_TIME_TEXT} LIKE '%AM' THEN {_TIME_HOUR} % 12
      WHEN {_TIME_TEXT} LIKE '%PM' THEN {_TIME_HOUR} % 12 + 12 ELSE {_TIME_HOUR} END AS TEXT), 2, '0')
    || SUBSTRING(SPLIT_PART({_TIME_TEXT}, ':', 2), 1, 2)
    || RPAD(RTRIM(SPLIT_PART({_TIME_TEXT}, ':', 3), 'APM '), 9, '0')
  WHEN REGEXP_LIKE({_TIME_NUMBER}, '^[0-2]?[0-9][0-5][0-9]([0-5][0-9])?([.]0+)?$') THEN
    RPAD(LPAD({_TIME_DIGITS}, CASE WHEN LENGTH({_TIME_DIGITS}) > 4 THEN 6 ELSE 4 END, '0'), 13, '0')
  END"""
_CONCEPT_SETS = """
SELECT variable_index, concept_id FROM (
  SELECT variable_index, concept_id, is_excluded FROM listed_concept
  UNION ALL
  SELECT l.variable_index, a.descendant_concept_id, l.is_excluded
  FROM listed_concept AS l JOIN concept_ancestor AS a ON a.ancestor_concept_id = l.concept_id
  WHERE l.has_descendants = 1
) AS expanded GROUP BY variable_index, concept_id HAVING MAX(is_excluded) = 0"""


@dataclass(frozen=True)
class TableLocations:
    """Where a site keeps its tables. None is the connection's default schema."""

    schema: str | None = None
    # By default `schema`.
    vocabulary_schema: str | None = None
    # TABLE or SCHEMA.TABLE. By default `cohort` in `schema`.
    cohort_table: str | None = None
    # DuckDB names it after the file, and cannot tell it from a schema of the same name.
    catalog: str | None = None


def translate_query(
    template: str, locations: TableLocations, dialect: str, texts: Mapping[str, str] | None = None
) -> str:
    """Return `template` in `dialect`, with qualified tables and `texts` in place of its placeholders."""
    query = sqlglot.parse_one(template)
    for placeholder in list(query.find_all(exp.Placeholder)):
        placeholder.replace(exp.Literal.string((texts or {})[placeholder.name]))
    for table in query.find_all(exp.Table):
        schema = None
        if table.name == "cohort":
            schema, _, name = (locations.cohort_table or "cohort").rpartition(".")
            schema = schema or locations.schema
            table.set("this", exp.to_identifier(name, quoted=True))
        elif table.name in _VOCABULARY_TABLES:
            schema = locations.vocabulary_schema or locations.schema
        elif table.name in _CLINICAL_TABLES:
            schema = locations.schema
        if schema:
            table.set("db", exp.to_identifier(schema, quoted=True))
            if locations.catalog:
                table.set("catalog", exp.to_identifier(locations.catalog, quoted=True))
    return query.sql(dialect, pretty=True)


def list_concept_sets(study: Study) -> dict[int, ConceptSet]:
    """Return the sets that list a concept, by `variable_index`."""
    concept_sets: dict[int, ConceptSet] = {COHORT_INDEX: study.cohort.index} if study.cohort.index else {}
    for index, definition in enumerate(study.variables.values()):
        if isinstance(definition, Demographic | WindowedDefinition):
            concept_sets[index] = definition.concept_set
    return {index: item for index, item in concept_sets.items() if item.concepts}


def define_concept_sets(concept_sets: Mapping[int, ConceptSet]) -> list[str]:
    """Return the common table expressions up to `concept_set`, or nothing without `concept_sets`."""
    concepts = (
        (index, concept_id, int(item.descendants), is_excluded)
        for index, item in concept_sets.items()
        for is_excluded, concept_ids in enumerate((item.concepts, item.excluded_concepts))
        for concept_id in sorted(concept_ids)
    )
    listed = _define_values(
        "listed_concept(variable_index, concept_id, has_descendants, is_excluded)", concepts
    )
    return [*listed, f"concept_set AS ({_CONCEPT_SETS})"] if listed else []


def compile_study(study: Study, cutoff_date: date, locations: TableLocations, dialect: str) -> str:
    definitions = dict(enumerate(study.variables.values()))
    units = (
        (index, unit_id, *map(_format_float, (factor, *_get_bounds(item))))
        for index, item in definitions.items()
        if isinstance(item, LastValue)
        for unit_id, factor in sorted(item.unit_factors.items())
    )
    tables = define_concept_sets(list_concept_sets(study))
    tables += _define_values("listed_unit(variable_index, unit_concept_id, factor, minimum, maximum)", units)
    tables += _define_patients(study.cohort, f"CAST('{cutoff_date.isoformat()}' AS DATE)")
    groups: dict[object, dict[int, Definition]] = defaultdict(dict)
    for index, definition in definitions.items():
        groups[_get_group_key(definition)][index] = definition
    branches = [f"SELECT person_id, {COHORT_INDEX} AS variable_index, observed_days AS value FROM patient"]
    branches += map(_select_values, groups.values())
    template = f"""
        WITH {", ".join(tables)}
        SELECT CAST(person_id AS BIGINT) AS person_id, CAST(variable_index AS SMALLINT) AS variable_index,
          CAST(value AS DOUBLE) AS value
        FROM ({" UNION ALL ".join(branches)}) AS result ORDER BY 1 NULLS LAST"""
    names = {f"name_{index}": name for index, name in enumerate(study.variables)}
    return translate_query(template, locations, dialect, names)


def _define_values(signature: str, rows: Iterable[Sequence[object]]) -> list[str]:
    """Return the common table expression of `rows`, or nothing if there are none."""
    values = _format_rows(rows)
    return [f"{signature} AS (VALUES {values})"] if values else []


def _format_rows(rows: Iterable[Sequence[object]]) -> str:
    return ", ".join(f"({', '.join(map(str, row))})" for row in rows)


def _format_float(number: float) -> str:
    """A bare literal is a decimal, whose conversion differs between databases."""
    return f"CAST('{float(number)!r}' AS DOUBLE)"


def _get_bounds(definition: LastValue) -> tuple[float, float]:
    """Return the range of the numbers that are within the bounds once rounded to float32, like a file's."""

    def widen_bound(bound: float, direction: float) -> float:
        rounded = np.float32(bound)
        midpoint = (float(rounded) + float(np.nextafter(rounded, np.float32(direction)))) / 2
        return math.nextafter(midpoint, -direction)

    lower, upper = definition.lower, definition.upper
    return (
        -1e38 if lower is None else widen_bound(lower, -math.inf),
        1e38 if upper is None else widen_bound(upper, math.inf),
    )


def _define_patients(cohort: CohortDefinition, cutoff: str) -> list[str]:
    """A patient whose first entry lacks the prior observation is left out, and does not enter later.

    By the model's conventions an observation period can end up to 60 days after the patient's death.
    """
    end_dates = [
        "MAX(CAST(o.observation_period_end_date AS DATE))",
        f"COALESCE(MAX(x.death_date), {cutoff})",
        cutoff,
    ]
    if cohort.index:
        table = DOMAIN_TABLES[cohort.index.domain]
        concept_join = (
            f"JOIN concept_set AS s ON s.concept_id = r.{table.concept_column} "
            f"AND s.variable_index = {COHORT_INDEX}"
        )
        entries = f"""
            SELECT r.person_id, MIN(CAST(r.{table.date_column} AS DATE)) AS index_date
            FROM {table.name} AS r {concept_join if cohort.index.concepts else ""} GROUP BY r.person_id"""
    else:
        entries = f"""
            SELECT person_id, index_date, end_date FROM (
              SELECT c.subject_id AS person_id, CAST(c.cohort_start_date AS DATE) AS index_date,
                CAST(c.cohort_end_date AS DATE) AS end_date, ROW_NUMBER() OVER (PARTITION BY c.subject_id
                  ORDER BY c.cohort_start_date NULLS LAST, c.cohort_end_date DESC NULLS FIRST) AS entry_number
              FROM cohort AS c WHERE c.cohort_definition_id = {cohort.definition_id}
            ) AS numbered WHERE entry_number = 1"""
        end_dates += [f"COALESCE(MAX(e.end_date), {cutoff})"] * cohort.censor_at_cohort_end
    patients = f"""
        SELECT e.person_id, e.index_date, LEAST({", ".join(end_dates)}) - e.index_date AS observed_days,
          MIN(f.start_date) - e.index_date AS first_observed_day
        FROM first_entry AS e JOIN person AS d ON d.person_id = e.person_id
        JOIN observation_period AS o ON o.person_id = e.person_id
        JOIN (SELECT person_id, MIN(CAST(observation_period_start_date AS DATE)) AS start_date
          FROM observation_period GROUP BY person_id) AS f ON f.person_id = e.person_id
        LEFT JOIN (SELECT person_id, MIN(CAST(death_date AS DATE)) AS death_date
          FROM death GROUP BY person_id) AS x ON x.person_id = e.person_id
        WHERE e.index_date - CAST(o.observation_period_start_date AS DATE) >= {cohort.prior_observation_days}
          AND e.index_date <= CAST(o.observation_period_end_date AS DATE) AND e.index_date <= {cutoff}
          AND e.index_date <= COALESCE(x.death_date, {cutoff})
        GROUP BY e.person_id, e.index_date"""
    return [f"first_entry AS ({entries})", f"patient AS ({patients})"]


def _get_group_key(definition: Definition) -> tuple[object, ...]:
    """Variables with equal keys differ only in their rows of the VALUES lists."""
    domain, distinct = getattr(definition, "domain", None), getattr(definition, "distinct", None)
    return type(definition), domain, distinct, bool(getattr(definition, "concepts", None))


def _select_values(group: Mapping[int, Definition]) -> str:
    """Return the query of `person_id, variable_index, value` for `group`, which is keyed by index."""
    definition = next(iter(group.values()))
    rows = _format_rows(
        (index, f":name_{index}", *getattr(item, "window", ())) for index, item in group.items()
    )
    window_columns = ", first_day, last_day" if isinstance(definition, WindowedDefinition) else ""
    variables = f"(VALUES {rows}) AS v(variable_index, name{window_columns})"
    if isinstance(definition, WindowedDefinition):
        return _aggregate_records(definition, variables)
    source = f"patient AS p JOIN person AS d ON d.person_id = p.person_id CROSS JOIN {variables}"
    if isinstance(definition, Age):
        value = "CAST(EXTRACT(YEAR FROM p.index_date) - d.year_of_birth AS INT)"
    elif isinstance(definition, IndexDate):
        value = "p.index_date - CAST('1970-01-01' AS DATE)"
    else:
        # Concept 0 means that the source value is unknown or has no standard concept.
        column, value = (
            f"d.{definition.domain}_concept_id",
            "CASE WHEN s.concept_id IS NULL THEN 0 ELSE 1 END",
        )
        source += f"""
            LEFT JOIN concept_set AS s ON s.variable_index = v.variable_index AND s.concept_id = {column}
            WHERE {column} <> 0"""
    return f"SELECT p.person_id, v.variable_index, {value} FROM {source}"


def _aggregate_records(definition: WindowedDefinition, variables: str) -> str:
    table = DOMAIN_TABLES[definition.domain]
    day_offset = f"CAST(r.{table.date_column} AS DATE) - p.index_date"
    variable_join = f"CROSS JOIN {variables}"
    if definition.concepts:
        variable_join = f"""
            JOIN (SELECT v.*, s.concept_id FROM {variables}
              JOIN concept_set AS s ON s.variable_index = v.variable_index
            ) AS v ON v.concept_id = r.{table.concept_column}"""
    source = f"{table.name} AS r {variable_join} JOIN patient AS p ON p.person_id = r.person_id"
    condition = (
        f"{day_offset} BETWEEN GREATEST(v.first_day, p.first_observed_day) "
        "AND LEAST(v.last_day, p.observed_days)"
    )
    if isinstance(definition, LastValue):
        # The value is NULL if the patient has numbers, but none in a listed unit and within the bounds.
        value = "CAST(r.value_as_number AS DOUBLE) * u.factor"
        times = [
            f"r.{definition.domain}_datetime",
            *[_MEASUREMENT_TIME] * (definition.domain == "measurement"),
        ]
        time_order = ", ".join(f"{time} DESC NULLS LAST" for time in times)
        return f"""
            SELECT person_id, variable_index, value FROM (
              SELECT p.person_id, v.variable_index, {value} AS value, ROW_NUMBER() OVER (
                PARTITION BY p.person_id, v.variable_index
                ORDER BY u.factor IS NULL NULLS LAST, r.{table.date_column} DESC NULLS LAST,
                  {time_order}, {value} DESC NULLS LAST) AS record_number
              FROM {source}
              LEFT JOIN listed_unit AS u ON u.variable_index = v.variable_index
                AND u.unit_concept_id = COALESCE(r.unit_concept_id, 0)
                AND {value} BETWEEN u.minimum AND u.maximum
              WHERE {condition} AND r.value_as_number IS NOT NULL
            ) AS numbered WHERE record_number = 1"""
    if isinstance(definition, RecordCount):
        value = _COUNT_EXPRESSIONS[definition.distinct]
    else:
        value = "1" if isinstance(definition, AnyRecord) else "MIN(day_offset)"
    return f"""
        SELECT person_id, variable_index, {value} FROM (
          SELECT p.person_id, v.variable_index, r.{table.concept_column} AS concept_id,
            {day_offset} AS day_offset
          FROM {source} WHERE {condition}
        ) AS matched GROUP BY person_id, variable_index"""
