"""Times the extraction of 300 variables from a generated OMOP database, against handwritten queries.

Usage: python -m benchmarks.omop_extraction {duckdb,postgresql} [--patients N] [--repeats N]

Each run is a fresh process that writes one row for each patient to a Parquet file. The handwritten queries
use the same driver and session settings. All results must be equal.
"""

import argparse
import contextlib
import json
import multiprocessing
import re
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedcausal.ingest.omop.extract import extract_study
from fedcausal.ingest.omop.query import TableLocations
from fedcausal.ingest.omop.study_file import read_study
from fedcausal.ingest.sources.database import connect_database
from fedcausal.ingest.sources.query_source import QuerySource
from testbed import omop_tables
from testbed.databases import create_duckdb_file, start_postgresql

# Concept N has the descendants N + 1 to N + 19. The study uses only some concepts of each domain.
CONDITIONS, DRUGS, TESTS = (range(start, start + 100 * 400, 100) for start in (100_000, 200_000, 300_000))
INDEX_DRUGS = (400_000, 400_100)
PRIOR_CONDITIONS, OUTCOMES = CONDITIONS[:260:2], CONDITIONS[1:41:2]
PRIOR_DRUGS, COUNTED_DRUGS, LAST_TESTS = DRUGS[:194:2], DRUGS[1:21:2], TESTS[:80:2]
RECORDS_PER_PATIENT = {"condition": 14, "drug": 10, "measurement": 8}
MILLIMOLES, MILLIGRAMS = 8753, 8840


def generate_tables(patient_count):
    """A few concepts and patients have far more records than the rest."""
    generator, ids = np.random.default_rng(301), np.arange(1, patient_count + 1, dtype=np.int32)
    index_days = generator.integers(17_000, 20_000, patient_count, dtype=np.int32)
    end_days = index_days + generator.integers(0, 1500, patient_count)
    genders = generator.choice([omop_tables.MALE, omop_tables.FEMALE], patient_count)
    tables = omop_tables.build_persons(ids, generator.integers(1930, 1995, patient_count), genders)
    tables |= omop_tables.build_periods(
        ids, index_days - generator.integers(365, 2000, patient_count), end_days
    )
    concepts = {"Condition": CONDITIONS, "Drug": [*DRUGS, *INDEX_DRUGS], "Measurement": TESTS}
    tables |= omop_tables.build_vocabulary(
        {domain: {key: range(key + 1, key + 20) for key in keys} for domain, keys in concepts.items()}
    )
    intensities, shares = generator.gamma(1.5, 1 / 1.5, patient_count), 1 / np.arange(5, 405)
    for domain, keys in {"condition": CONDITIONS, "drug": DRUGS, "measurement": TESTS}.items():
        person_ids = np.repeat(ids, generator.poisson(RECORDS_PER_PATIENT[domain] * intensities))
        generator.shuffle(person_ids)
        count = len(person_ids)
        concept_ids = generator.choice(keys, count, p=shares / shares.sum()) + generator.integers(
            0, 20, count
        )
        days = index_days[person_ids - 1] + generator.integers(-500, 400, count)
        if domain == "drug":
            first_drugs = generator.choice(INDEX_DRUGS, patient_count) + 1
            columns = map(np.append, (person_ids, concept_ids, days), (ids, first_drugs, index_days))
            tables |= omop_tables.build_records(domain, *columns)
        elif domain == "condition":
            tables |= omop_tables.build_records(domain, person_ids, concept_ids, days)
        else:
            values, units = generator.gamma(9, 0.5, count), generator.choice([MILLIMOLES, MILLIGRAMS], count)
            tables |= omop_tables.build_values(domain, person_ids, concept_ids, days, values, units)
    return tables


def write_study(path):
    lines = [
        f'[cohort]\nindex = {{ domain = "drug", concepts = {list(INDEX_DRUGS)} }}',
        "prior_observation_days = 365",
        '[variables]\nage = { aggregate = "age" }',
        f'female = {{ aggregate = "demographic", domain = "gender", concepts = [{omop_tables.FEMALE}] }}',
    ]
    units = f', unit = "mmol/L", unit_factors = {{ {MILLIMOLES} = 1, {MILLIGRAMS} = 0.5 }}'
    for aggregate, domain, keys, window, other in [
        ("any", "drug", INDEX_DRUGS[:1], [0, 0], ""),
        ("any", "condition", PRIOR_CONDITIONS, [-365, -1], ""),
        ("any", "drug", PRIOR_DRUGS, [-365, -1], ""),
        ("count", "drug", COUNTED_DRUGS, [-365, -1], ""),
        ("last_value", "measurement", LAST_TESTS, [-365, -1], units),
        ("time_to_first", "condition", OUTCOMES, [1, 365], ""),
    ]:
        common = f'aggregate = "{aggregate}", domain = "{domain}", window = {window}{other}'
        lines += [f"v{key} = {{ concepts = [{key}], {common} }}" for key in keys]
    path.write_text("\n".join(lines))


def build_handwritten_query(uses_arrays, dialect):
    """Each table is read once, and reduced to one row for each patient by arrays or filtered aggregates."""

    def join_records(domain, keys):
        table, concept_column, date_column = omop_tables.RECORD_TABLES[domain]
        return f"""(SELECT r.*, a.ancestor_concept_id AS k, r.{date_column} - p.index_date AS d, p.end_day
            FROM {table} r JOIN concept_ancestor a ON a.descendant_concept_id = r.{concept_column}
            JOIN patient p USING (person_id) WHERE a.ancestor_concept_id IN {tuple(keys)}) x"""

    is_prior, treatment = "d BETWEEN -365 AND -1", INDEX_DRUGS[0]
    conditions = [
        f"min(d) FILTER (WHERE k = {key} AND d BETWEEN 1 AND end_day) AS t{key}" for key in OUTCOMES
    ]
    drugs = [f"count(*) FILTER (WHERE k = {key} AND {is_prior}) AS v{key}" for key in COUNTED_DRUGS]
    columns = [f"coalesce(v{key}, 0) AS v{key}" for key in COUNTED_DRUGS] + [f"v{key}" for key in LAST_TESTS]
    for key in OUTCOMES:
        columns += [f"t{key} IS NOT NULL AS v{key}", f"coalesce(t{key}, end_day) AS v{key}_days"]
    for alias, aggregates, keys in (("c", conditions, PRIOR_CONDITIONS), ("e", drugs, PRIOR_DRUGS)):
        if uses_arrays:
            aggregates.append(f"array_agg(k) FILTER (WHERE {is_prior}) AS keys")
            test = "list_contains({0}.keys, {1})" if dialect == "duckdb" else "{1} = ANY({0}.keys)"
            columns += [f"coalesce({test.format(alias, key)}, false) AS v{key}" for key in keys]
        else:
            aggregates += [f"bool_or(k = {key} AND {is_prior}) AS v{key}" for key in keys]
            columns += [f"coalesce(v{key}, false) AS v{key}" for key in keys]
    tests = [f"max(value) FILTER (WHERE k = {key}) AS v{key}" for key in LAST_TESTS]
    return f"""
        WITH first_use AS (
          SELECT DISTINCT ON (person_id) person_id, drug_exposure_start_date AS index_date,
            ancestor_concept_id = {treatment} AS v{treatment}
          FROM drug_exposure JOIN concept_ancestor ON descendant_concept_id = drug_concept_id
          WHERE ancestor_concept_id IN {INDEX_DRUGS} ORDER BY person_id, index_date, ancestor_concept_id),
        patient AS (
          SELECT f.*, least(observation_period_end_date, DATE '{omop_tables.RELEASE_DATE}', index_date + 365)
            - index_date AS end_day
          FROM first_use f JOIN observation_period USING (person_id)
          WHERE index_date BETWEEN observation_period_start_date + 365 AND observation_period_end_date),
        c AS (SELECT person_id, {", ".join(conditions)}
          FROM {join_records("condition", [*PRIOR_CONDITIONS, *OUTCOMES])} GROUP BY 1),
        e AS (SELECT person_id, {", ".join(drugs)}
          FROM {join_records("drug", [*PRIOR_DRUGS, *COUNTED_DRUGS])} GROUP BY 1),
        m AS (SELECT person_id, {", ".join(tests)} FROM (
          SELECT DISTINCT ON (person_id, k) person_id, k, value_as_number *
            CASE unit_concept_id WHEN {MILLIMOLES} THEN 1 WHEN {MILLIGRAMS} THEN 0.5 END AS value
          FROM {join_records("measurement", LAST_TESTS)} WHERE {is_prior}
          ORDER BY person_id, k, d DESC, value DESC) y GROUP BY 1)
        SELECT person_id, CAST(extract(year FROM index_date) - year_of_birth AS int) AS age,
          gender_concept_id = {omop_tables.FEMALE} AS female, v{treatment}, {", ".join(columns)}
        FROM patient JOIN person USING (person_id)
        LEFT JOIN c USING (person_id) LEFT JOIN e USING (person_id) LEFT JOIN m USING (person_id)"""


def time_extraction(method, url, study_path, export_path):
    start = time.perf_counter()
    with connect_database(url) as database:
        if method == "study file":
            extract_study(database, read_study(study_path), study_path, TableLocations(), None, export_path)
        else:
            database.prefer_table_scans()
            with database.run_query(
                build_handwritten_query(method == "handwritten, arrays", database.dialect)
            ) as batches:
                QuerySource(study_path, batches, export_path)
    # `ru_maxrss` would include the memory of the parent process.
    peak_kib = int(re.search(r"VmHWM:\s+(\d+)", Path("/proc/self/status").read_text())[1])
    return {"method": method, "seconds": round(time.perf_counter() - start, 1), "peak_mib": peak_kib >> 10}


def check_equal_exports(paths):
    files = [pq.ParquetFile(path) for path in paths]
    orders = [np.argsort(file.read(["person_id"])[0].to_numpy()) for file in files]
    assert len({frozenset(file.schema.names) for file in files}) == 1
    for name in files[0].schema.names:
        first, *others = (
            file.read([name])[0].cast(pa.float64()).to_numpy()[order]
            for file, order in zip(files, orders, strict=True)
        )
        assert all(np.array_equal(first, other, equal_nan=True) for other in others), name
    print(f"All methods give the same {len(first):,} rows of {len(files[0].schema.names)} columns.")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database", choices=["duckdb", "postgresql"])
    parser.add_argument("--patients", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        tables = generate_tables(options.patients)
        print(f"{sum(map(len, tables.values())):,} rows in all tables", flush=True)
        if options.database == "duckdb":
            url = create_duckdb_file(directory / "cdm.duckdb", tables)
        else:
            url = stack.enter_context(start_postgresql()).create_database(tables)
        del tables
        write_study(study_path := directory / "study.toml")
        methods = ("study file", "handwritten, filters", "handwritten, arrays")
        paths = {method: directory / f"{index}.parquet" for index, method in enumerate(methods)}
        for method in methods * options.repeats:
            paths[method].unlink(missing_ok=True)
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
                result = pool.submit(time_extraction, method, url, study_path, paths[method]).result()
            print(json.dumps(result), flush=True)
        check_equal_exports(paths.values())


if __name__ == "__main__":
    main()
