"""OMOP rows without a date, and cohort entries that end before they start, are dropped without a message.

The control has valid dates.
"""

from database_harness import OMOP_SCHEMA, run_script

PATIENTS = "FROM generate_series(1, 3000) AS series(i)"
TABLES = [
    *OMOP_SCHEMA.split(";"),
    f"INSERT INTO person SELECT i, 8532, 1930 + i % 61, 0, 0 {PATIENTS}",
    f"INSERT INTO observation_period SELECT i, '2015-01-01', '2025-01-01' {PATIENTS}",
    f"INSERT INTO condition_occurrence SELECT i, 201, DATE '2020-01-02' + CAST(i % 299 AS INT) {PATIENTS} "
    "WHERE i % 3 = 0",
    "CREATE TABLE cohort AS SELECT 1 AS cohort_definition_id, i AS subject_id, "
    f"DATE '2020-01-01' AS cohort_start_date, DATE '2023-01-01' AS cohort_end_date {PATIENTS}",
]
STUDY = """cohort = { definition_id = 1, censor_at_cohort_end = true }
variables.age = { aggregate = "age" }
variables.bleed = { aggregate = "time_to_first", domain = "condition", concepts = [200], window = [1, 365] }
"""
UPDATES = [
    "UPDATE condition_occurrence SET condition_start_date = NULL WHERE person_id % 5 < 2",
    "UPDATE cohort SET cohort_start_date = NULL WHERE subject_id % 5 < 2",
    "UPDATE cohort SET cohort_end_date = '1970-01-01' WHERE subject_id % 5 < 2",
]


def reproduce_bug(site, is_control):
    violations = []
    for create_database in (site.create_duckdb_database, site.create_postgresql_database):
        for update in ["SELECT 1"] if is_control else UPDATES:
            result = site.check_study(create_database([*TABLES, update]), STUDY)
            if result.is_refused and "rows break this rule" in result.stderr and not is_control:
                continue
            if (counts := result.columns["bleed"]["level_counts"]) != [2000, 1000]:
                violations.append(f"after {update!r}, bleed has the counts {counts}; expected [2000, 1000]")
    return violations


run_script(reproduce_bug)
