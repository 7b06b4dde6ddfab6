"""The compiled query, on PostgreSQL and DuckDB, against a patient-by-patient reading of docs/omop.md."""

import json
import math
from collections import defaultdict
from datetime import date, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.ingest.omop import pivot
from fedcausal.ingest.omop.extract import extract_study
from fedcausal.ingest.omop.query import TableLocations
from fedcausal.ingest.omop.study_dictionary import check_study, load_dictionary
from fedcausal.ingest.omop.study_file import read_study
from fedcausal.ingest.sources.database import connect_database
from fedcausal.protocol.errors import InputError
from testbed import omop_tables
from testbed.databases import create_duckdb_file, execute_statements
from testbed.omop_tables import FEMALE, MALE, RECORD_TABLES, RELEASE_DATE, RELEASE_DAY

PATIENT_COUNT = 400
PERIOD_END = "observation_period_end_date"
# Concept 13 has two ancestors in a set, and concept 30 is in none.
DESCENDANTS = {10: [11, 12, 13], 11: [13], 20: [13, 21], 30: []}
UNITS = {"unit": "g", "unit_factors": {"1": 1, "2": 0.1, "0": 2}, "lower": 0.5, "upper": 15}
VARIABLES = {
    "age": {"aggregate": "age"},
    "entry": {"aggregate": "index_date"},
    "female": {"aggregate": "demographic", "domain": "gender", "concepts": [FEMALE]},
    "male": {"aggregate": "demographic", "domain": "gender", "concepts": [MALE]},
    "death": {"aggregate": "time_to_first", "domain": "death", "window": [0, 60]},
    **{
        f"{domain} {index}": {"aggregate": aggregate, "domain": domain, "window": window, **other}
        for domain in RECORD_TABLES.keys() - {"death"}
        for index, (aggregate, window, other) in enumerate(
            [
                ("any", [-math.inf, -1], {"concepts": [11]}),
                ("any", [-5, 20], {"concepts": [10], "descendants": False}),
                ("any", [0, 0], {}),
                ("count", [-30, 0], {"concepts": [10, 20]}),
                ("count", [-10, 10], {"concepts": [10], "excluded_concepts": [11]}),
                ("count", [1, 30], {"distinct": "days"}),
                ("count", [5, 30], {"distinct": "concepts", "concepts": [10, 20]}),
                ("time_to_first", [1, 30], {"concepts": [20]}),
                ("time_to_first", [10, 25], {"concepts": [10]}),
                *[("last_value", [-20, 3], {"concepts": [10], **UNITS})]
                * (domain in ("measurement", "observation")),
            ]
        )
    },
}


def generate_tables():
    """Dates are dense, so that records fall on every boundary."""
    generator, ids = np.random.default_rng(301), np.arange(PATIENT_COUNT)

    def draw_days(count):
        return RELEASE_DAY + generator.integers(-70, 10, count)

    tables = omop_tables.build_vocabulary({"Drug": DESCENDANTS})
    genders = generator.choice([MALE, FEMALE, 0], PATIENT_COUNT)
    tables |= omop_tables.build_persons(
        ids[5:], generator.integers(1930, 2000, PATIENT_COUNT)[5:], genders[5:]
    )
    starts = draw_days(PATIENT_COUNT) - 60
    ends = starts + generator.integers(0, 60, PATIENT_COUNT)
    later_starts = ends + generator.integers(2, 10, PATIENT_COUNT)
    later_ends = later_starts + generator.integers(0, 120, PATIENT_COUNT)
    tables |= omop_tables.build_periods(np.tile(ids, 2), [*starts, *later_starts], [*ends, *later_ends])
    for domain in RECORD_TABLES:
        count = PATIENT_COUNT * {"death": 1, "drug": 8}.get(domain, 20)
        columns = generator.choice(ids, count), generator.choice([0, 10, 11, 12, 13, 20, 21, 30], count)
        if domain in ("measurement", "observation"):
            values = generator.choice([np.nan, *range(20)], count)
            units, seconds = (
                generator.choice([np.nan, 1, 2, 3], count),
                generator.choice([np.nan, 5, 9], count),
            )
            tables |= omop_tables.build_values(domain, *columns, draw_days(count), values, units, seconds)
        else:
            tables |= omop_tables.build_records(domain, *columns, draw_days(count))
    starts = draw_days(count := 3 * PATIENT_COUNT)
    tables["cohort"] = omop_tables.build_table(
        cohort_definition_id=generator.choice([7, 8], count),
        subject_id=generator.choice(ids, count),
        cohort_start_date=starts,
        cohort_end_date=starts + generator.integers(0, 40, count),
    )
    return tables


TABLES = generate_tables()


def format_value(value):
    if isinstance(value, dict):
        return (
            "{" + ", ".join(f"{json.dumps(key)} = {format_value(item)}" for key, item in value.items()) + "}"
        )
    return json.dumps(value).replace("Infinity", "inf")


def extract_rows(url, directory, cohort, variables, locations=None, cutoff_date=None):
    """Also return the warnings."""
    path, export_path = directory / "study.toml", directory / "export.parquet"
    path.write_text(f"cohort = {format_value(cohort)}\nvariables = {format_value(variables)}")
    with connect_database(url) as database:
        locations = locations or TableLocations()
        export = extract_study(database, read_study(path), path, locations, cutoff_date, export_path)
    return pq.read_table(export_path).to_pylist(), export.warnings


def is_in_set(concept_id, definition):
    def is_listed(key):
        listed, descendants = (
            definition.get(key, []),
            DESCENDANTS if definition.get("descendants", True) else {},
        )
        return any(concept_id in (item, *descendants.get(item, [])) for item in listed)

    return "concepts" not in definition or (is_listed("concepts") and not is_listed("excluded_concepts"))


def compute_expected_rows(cohort, cutoff_date):
    patients = defaultdict(lambda: defaultdict(list))
    for name, table in TABLES.items():
        for row in table.to_pylist():
            patients[row.get("person_id", row.get("subject_id"))][name].append(row)
    for person_id in range(PATIENT_COUNT):
        rows = patients[person_id]
        if "index" in cohort:
            entries = [(day, cutoff_date) for day, _, _ in list_records(rows, cohort["index"])]
        else:
            entries = [
                (row["cohort_start_date"], row["cohort_end_date"])
                for row in rows["cohort"]
                if row["cohort_definition_id"] == cohort["definition_id"]
            ]
        if not (entries and rows["person"]) or (index_date := min(entries)[0]) > cutoff_date:
            continue
        earliest = index_date - timedelta(cohort.get("prior_observation_days", 0))
        period_ends = [
            end
            for _, start, end in map(dict.values, rows["observation_period"])
            if start <= earliest <= index_date <= end
        ]
        if not period_ends:
            continue
        end_date = min(*period_ends, cutoff_date, *(row["death_date"] for row in rows["death"]))
        if end_date < index_date:
            continue
        if cohort.get("censor_at_cohort_end"):
            end_date = min(end_date, max(end for start, end in entries if start == index_date))
        expected = {"person_id": person_id}
        for name, definition in VARIABLES.items():
            values = compute_values(rows, definition, index_date, (end_date - index_date).days)
            expected |= dict(zip((name, f"{name}_days"), values, strict=False))
        yield expected


def list_records(rows, definition):
    table, concept_column, date_column = RECORD_TABLES[definition["domain"]]
    records = ((row[date_column], row[concept_column], row) for row in rows[table])
    return [record for record in records if is_in_set(record[1], definition)]


def compute_values(rows, definition, index_date, observed_days):
    """Return the value, and the follow-up time if the variable has one."""
    [person], aggregate = rows["person"], definition["aggregate"]
    if aggregate in ("age", "index_date"):
        return [index_date.year - person["year_of_birth"] if aggregate == "age" else index_date]
    if aggregate == "demographic":
        return [is_in_set(person["gender_concept_id"], definition) if person["gender_concept_id"] else None]
    first_day, last_day = definition["window"]
    end_day = min(last_day, observed_days)
    start_date = min(row["observation_period_start_date"] for row in rows["observation_period"])
    records = [record for record in list_records(rows, definition) if record[0] >= start_date]
    records = [((day - index_date).days, *rest) for day, *rest in records]
    records = [record for record in records if first_day <= record[0] <= end_day]
    if aggregate == "last_value":
        candidates = []
        for day, _, row in records:
            factor, time = (
                UNITS["unit_factors"].get(str(row["unit_concept_id"] or 0)),
                row[f"{definition['domain']}_datetime"],
            )
            value = factor and row["value_as_number"] and factor * row["value_as_number"]
            if value and UNITS["lower"] <= value <= UNITS["upper"]:
                candidates.append((day, time.second if time else -1, value))
        return [max(candidates)[2] if candidates else None]
    days, concepts = {record[0] for record in records}, {record[1] for record in records}
    count = len({"days": days, "concepts": concepts}.get(definition.get("distinct"), records))
    value = count if aggregate == "count" else count > 0
    if aggregate == "any" or first_day < 0:
        return [value if observed_days >= last_day else None]
    time = (min(days) if days and aggregate == "time_to_first" else end_day) - first_day + 1
    return [value, time] if time >= 0 else [None, None]


@pytest.mark.parametrize(
    ("cohort", "cutoff_date"),
    [
        ({"index": {"domain": "drug", "concepts": [11]}, "prior_observation_days": 10}, None),
        ({"index": {"domain": "device"}}, RELEASE_DATE - timedelta(15)),
        ({"definition_id": 7}, None),
        ({"definition_id": 8, "censor_at_cohort_end": True}, date(2030, 1, 1)),
    ],
)
def test_every_aggregate_and_domain_equals_its_definition(
    create_database, tmp_path, monkeypatch, cohort, cutoff_date
):
    monkeypatch.setattr(pivot, "BLOCK_ROW_COUNT", 37)
    rows, _ = extract_rows(create_database(TABLES), tmp_path, cohort, VARIABLES, cutoff_date=cutoff_date)
    expected = list(compute_expected_rows(cohort, cutoff_date or RELEASE_DATE))
    assert len(expected) > 100
    # The index event can determine these.
    varying_names = VARIABLES.keys() - {"death", "drug 0", "drug 2", "device 0", "device 2"}
    assert all(len({row[name] for row in expected}) > 1 for name in varying_names)
    assert rows == expected


def test_death_as_the_index_event_equals_its_definition(create_database, tmp_path):
    """No follow-up remains, so the later variables do not vary."""
    cohort = {"index": {"domain": "death"}}
    rows, _ = extract_rows(create_database(TABLES), tmp_path, cohort, VARIABLES)
    assert len(rows) > 100 and rows == list(compute_expected_rows(cohort, RELEASE_DATE))


@pytest.mark.parametrize("batch_row_count", [1, 2, 7, 1000])
def test_pivot_does_not_depend_on_batch_boundaries(tmp_path, monkeypatch, batch_row_count):
    monkeypatch.setattr(pivot, "BLOCK_ROW_COUNT", 3)
    variables = dict.fromkeys("ab", VARIABLES["drug 3"])
    (path := tmp_path / "study.toml").write_text(
        f"cohort.definition_id = 1\nvariables = {format_value(variables)}"
    )
    rows = [(key, index, key + index + 1.0) for key in range(20) for index in (1, -1, 0) if key % 3 != index]
    batches = pa.table(list(zip(*rows, strict=True)), names=list("xyz")).to_batches(batch_row_count)
    result = list(pivot.Pivot(read_study(path)).iterate_batches(batches))
    assert [len(batch) for batch in result] == [3] * 6 + [2]
    assert pa.Table.from_batches(result).to_pylist() == [
        {"person_id": key, "a": (key + 1) * (key % 3 != 0), "b": (key + 2) * (key % 3 != 1)}
        for key in range(20)
    ]


def test_names_stay_text(create_database, tmp_path):
    schema, vocabulary_schema, table_name = 'a"; DROP TABLE person; --', "Vocabulary's", 'the "cohort"'
    is_vocabulary = ("concept", "concept_ancestor", "vocabulary").__contains__
    tables = {
        (vocabulary_schema if is_vocabulary(name) else schema, name): item for name, item in TABLES.items()
    }
    tables["results", table_name] = tables.pop((schema, "cohort"))
    names = ["x'); DROP TABLE person; --", "back\\", "back\\'", "*/ $1 ? :name_0 %s {0}", 'ö"']
    locations = TableLocations(schema, vocabulary_schema, f"results.{table_name}")
    variables, cohort = dict.fromkeys(names, VARIABLES["drug 3"]), {"definition_id": 7}
    rows, _ = extract_rows(create_database(tables), tmp_path, cohort, variables, locations)
    assert rows == [
        {"person_id": row["person_id"], **dict.fromkeys(names, row["drug 3"])}
        for row in compute_expected_rows(cohort, RELEASE_DATE)
    ]


@pytest.mark.parametrize(
    ("statement", "expected_message"),
    [
        (
            "DELETE FROM concept WHERE concept_id = 20",
            "concept 20 of variable 'x' is not in the table concept",
        ),
        ("UPDATE concept SET standard_concept = NULL", "concept 11 of the index event is not a standard"),
        ("DELETE FROM cdm_source", "pass --cutoff-date"),
        ("DELETE FROM vocabulary WHERE vocabulary_id = 'None'", "vocabulary_version"),
        ("DROP TABLE observation_period", "(?s)the query failed.*observation_period"),
        ("DROP TABLE death", "(?s)the query failed.*death"),
        (
            "INSERT INTO person SELECT * FROM person WHERE person_id < 8",
            "3 rows break .* person_id of its own",
        ),
        (
            f"UPDATE observation_period SET {PERIOD_END} = NULL WHERE person_id = 7",
            "2 rows break .* an end date",
        ),
        (
            f"INSERT INTO observation_period SELECT person_id, MAX({PERIOD_END}) + 1, MAX({PERIOD_END}) + 5 "
            "FROM observation_period GROUP BY person_id",
            "400 rows break .* neither overlap nor adjoin",
        ),
        ("DELETE FROM concept_ancestor", "concept_ancestor has 0 rows"),
    ],
)
def test_unusable_database_is_refused(create_database, tmp_path, statement, expected_message):
    execute_statements(url := create_database(TABLES), statement)
    with pytest.raises(InputError, match=expected_message):
        extract_rows(
            url, tmp_path, {"index": {"domain": "drug", "concepts": [11]}}, {"x": VARIABLES["drug 3"]}
        )
    assert not list(tmp_path.glob("*export*"))


def test_steward_is_told_of_unmatched_variables_units_and_domains(create_database, tmp_path):
    variables = {"old": VARIABLES["drug 0"] | {"window": [-999, -900]}, "test": VARIABLES["measurement 9"]}
    _, warnings = extract_rows(create_database(TABLES), tmp_path, {"definition_id": 7}, variables)
    domain_warning, unmatched_warning, unit_warning = warnings
    assert "concept 10 of variable 'test' has the domain 'Drug'" in domain_warning
    assert "no record matches 'old'" in unmatched_warning and "'test' is missing for" in unit_warning


def extract_last_values(create_database, directory, columns, **options):
    """`columns` are those of `measurement` that differ from one measurement of 1 on the index date."""
    day, ids = RELEASE_DAY - 10, columns.pop("person_id")
    tables = omop_tables.build_vocabulary({"Measurement": {10: []}})
    tables |= omop_tables.build_persons([1], [1950], [MALE]) | omop_tables.build_periods([1], [0], [day + 5])
    ones = np.ones(len(ids), int)
    tables |= omop_tables.build_values("measurement", ids, 10 * ones, day * ones, 1.0 * ones, ones)
    tables |= omop_tables.build_records("visit", [1], [0], [day])
    for name, values in columns.items():
        tables["measurement"] = tables["measurement"].drop_columns(name).append_column(name, values)
    variable = VARIABLES["measurement 9"] | {"lower": 0, "upper": 100} | options
    rows, _ = extract_rows(
        create_database(tables), directory, {"index": {"domain": "visit"}}, {"x": variable}
    )
    return [row["x"] for row in rows]


@pytest.mark.parametrize(
    ("value", "options"),
    [
        (pa.array([0.21], pa.float32()), {"lower": 0.21}),
        (pa.array([70.0]), {"upper": 0.7, "unit_factors": {"1": 0.01}}),
    ],
)
def test_last_value_keeps_a_value_that_equals_a_bound(create_database, tmp_path, value, options):
    columns = {"person_id": [1], "value_as_number": value}
    [result] = extract_last_values(create_database, tmp_path, columns, **options)
    assert np.float32(result) == np.float32(options.get("lower") or options["upper"])


def test_last_value_follows_measurement_time(create_database, tmp_path):
    times, values = ["8:00", "18:00:00", "09:30", "2026-06-20", None], [20.0, 10.0, 30.0, 40.0, 50.0]
    columns = {"person_id": [1] * 5, "measurement_time": pa.array(times), "value_as_number": pa.array(values)}
    assert extract_last_values(create_database, tmp_path, columns) == [10]


@pytest.mark.parametrize(
    "times",
    [
        ["6:00 PM", "8:00 AM", "12:30 PM", "12:45 AM"],
        ["12:05:10 pm", "12:05:09 pm", "11:59:59 am"],
        ["1:00 p.m.", "09:00", "11:00 a.m."],
        ["1800", "0800", "175959", "6:00 AM"],
        ["930", "800", "92959", "5"],
        ["1205.0", "130.0", "1200.0", "930.0"],
        ["18:00:00.5", "18:00:00", "unknown", "99:x"],
    ],
)
def test_last_value_reads_each_notation_of_measurement_time(create_database, tmp_path, times):
    """The first time is the latest, and has the smallest value."""
    values = pa.array(np.arange(1.0, len(times) + 1))
    columns = {"person_id": [1] * len(times), "measurement_time": pa.array(times), "value_as_number": values}
    assert extract_last_values(create_database, tmp_path, columns) == [1]


@pytest.mark.parametrize(
    ("cohort", "table_name", "assignment", "condition"),
    [
        ({"index": {"domain": "drug", "concepts": [11]}}, "drug_exposure", None, "drug_concept_id = 13"),
        ({"index": {"domain": "visit"}}, "visit_occurrence", None, "visit_concept_id = 30"),
        ({"definition_id": 7}, "condition_occurrence", None, "condition_concept_id = 21"),
        ({"definition_id": 7}, "cohort", "cohort_start_date = NULL", "cohort_definition_id = 7"),
        (
            {"definition_id": 7, "censor_at_cohort_end": True},
            "cohort",
            "cohort_end_date = '1970-01-01'",
            "cohort_definition_id = 7",
        ),
    ],
)
def test_row_without_a_valid_date_is_refused_with_a_count(
    create_database, tmp_path, cohort, table_name, assignment, condition
):
    assignment = assignment or f"{TABLES[table_name].column_names[2]} = NULL"
    column_name, _, value = condition.split()
    row_count = TABLES[table_name][column_name].to_pylist().count(int(value))
    execute_statements(
        url := create_database(TABLES), f"UPDATE {table_name} SET {assignment} WHERE {condition}"
    )
    with pytest.raises(InputError, match=f"^{row_count:,} rows break .* a row of {table_name} "):
        extract_rows(url, tmp_path, cohort, {"x": VARIABLES["condition 7"]})


def test_row_without_a_date_is_accepted_if_the_study_does_not_read_it(create_database, tmp_path):
    execute_statements(
        url := create_database(TABLES),
        "UPDATE condition_occurrence SET condition_start_date = NULL WHERE condition_concept_id = 30",
        "UPDATE drug_exposure SET drug_exposure_start_date = NULL",
        "UPDATE cohort SET cohort_start_date = NULL WHERE cohort_definition_id = 8",
    )
    rows, _ = extract_rows(url, tmp_path, {"definition_id": 7}, {"x": VARIABLES["condition 7"]})
    expected = compute_expected_rows({"definition_id": 7}, RELEASE_DATE)
    assert [row["x"] for row in rows] == [row["condition 7"] for row in expected]


def test_duckdb_file_may_have_the_name_of_its_schema(tmp_path):
    create_duckdb_file(tmp_path / "other", {("cdm", name): item for name, item in TABLES.items()})
    url = str((tmp_path / "other").rename(tmp_path / "cdm.duckdb"))
    rows, _ = extract_rows(
        url, tmp_path, {"definition_id": 7}, {"age": VARIABLES["age"]}, TableLocations("cdm")
    )
    assert len(rows) == len(list(compute_expected_rows({"definition_id": 7}, RELEASE_DATE)))


def test_unit_of_a_study_file_must_be_the_dictionarys(tmp_path):
    path, variables = tmp_path / "study.toml", {"x": VARIABLES["measurement 9"] | {"unit": "g/dL"}}
    path.write_text(f"cohort.definition_id = 1\nvariables = {format_value(variables)}")

    def check_unit(unit):
        (tmp_path / "variables.csv").write_text(f"name,type,unit\nx,continuous,{unit}\n")
        check_study(read_study(path), path, load_dictionary(tmp_path / "variables.csv"))

    for unit in ("", "g/dl", "g / dL"):
        check_unit(unit)
    with pytest.raises(InputError, match="the unit 'g/dL', but the dictionary 'g/L'"):
        check_unit("g/L")
