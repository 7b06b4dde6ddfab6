"""An OMOP study with an index date and an outcome is refused: distinct patients "repeat another record".

Censoring at the cut-off date makes the follow-up time a function of the index date. No option overrides the
refusal. The control has no index date.
"""

from database_harness import OMOP_SCHEMA, run_script

STATEMENTS = """SELECT setseed(0.3);
CREATE TABLE p AS SELECT i, DATE '2026-06-30' - (1800 * random())::INT AS day FROM range(1, 3001) AS t(i);
INSERT INTO person SELECT i, CASE WHEN random() < 0.5 THEN 8532 ELSE 8507 END, 1950, 0, 0 FROM p;
INSERT INTO observation_period SELECT i, day - 400, DATE '2026-06-30' FROM p;
INSERT INTO drug_exposure SELECT i, 100, day FROM p;
INSERT INTO condition_occurrence SELECT i, 200, day - 30 FROM p WHERE random() < 0.3;
INSERT INTO condition_occurrence SELECT i, 220, day - 30 FROM p WHERE random() < 0.2;
INSERT INTO condition_occurrence SELECT i, 210, day + (2000 * random())::INT FROM p WHERE random() < 0.1"""
STUDY = """[cohort]
index = { domain = "drug", concepts = [100] }
[variables]
female = { aggregate = "demographic", domain = "gender", concepts = [8532] }
diabetes = { aggregate = "any", domain = "condition", concepts = [200], window = [-365, -1] }
copd = { aggregate = "any", domain = "condition", concepts = [220], window = [-365, -1] }
stroke = { aggregate = "time_to_first", domain = "condition", concepts = [210], window = [1, 1825] }
"""


def reproduce_bug(site, is_control):
    url = site.create_duckdb_database([*OMOP_SCHEMA.split(";"), *STATEMENTS.split(";")])
    result = site.check_study(url, STUDY + ("" if is_control else 'entry = { aggregate = "index_date" }\n'))
    return [result.stderr.splitlines()[-1]] if result.exit_code else []


run_script(reproduce_bug)
