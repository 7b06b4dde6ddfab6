"""`last_value` takes the larger value of 8:00 AM, not that of 6:00 PM. The control has times of 24 hours."""

from database_harness import OMOP_SCHEMA, run_script

PATIENTS = "FROM generate_series(1, 3000) AS series(i)"
STUDY = """cohort.index = { domain = "drug", concepts = [100] }
variables.age = { aggregate = "age" }
[variables.lactate]
aggregate = "last_value"
domain = "measurement"
concepts = [300]
window = [-1, 0]
unit = "mmol/L"
unit_factors = { 0 = 1 }
"""


def reproduce_bug(site, is_control):
    violations = []
    for times in [("8:00", "18:00")] if is_control else [("8:00 AM", "6:00 PM"), ("0800", "1800")]:
        statements = [
            *OMOP_SCHEMA.split(";"),
            f"INSERT INTO person SELECT i, 8532, 1930 + i % 61, 0, 0 {PATIENTS}",
            f"INSERT INTO observation_period SELECT i, '2015-01-01', '2025-01-01' {PATIENTS}",
            f"INSERT INTO drug_exposure SELECT i, 101, '2020-01-01' {PATIENTS}",
            *(
                f"INSERT INTO measurement SELECT i, 300, '2020-01-01', NULL, '{time}', {value} + i / 3e3, 0 "
                + PATIENTS
                for time, value in zip(times, (5, 1), strict=True)
            ),
        ]
        for create_database in (site.create_duckdb_database, site.create_postgresql_database):
            maximum = site.check_study(create_database(statements), STUDY).columns["lactate"]["maximum"]
            if maximum > 2:
                violations.append(f"with {times}, the largest value is {maximum:.1f}; expected 2")
    return violations


run_script(reproduce_bug)
