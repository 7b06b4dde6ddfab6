"""Records that come from no file pass the same checks as an export."""

import sqlite3
from contextlib import closing

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.ingest.sources.arrow_source import ArrowSource
from fedcausal.ingest.sources.record_source import Provenance
from fedcausal.ingest.sources.source import adapt_table, map_source, open_source
from fedcausal.ingest.table import BLOCK_ROW_COUNT, MemoryTable
from fedcausal.ingest.validation.identifiers import hash_identifiers
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from tests.site import test_steward_commands
from tests.site.test_steward_commands import write_export
from tests.support.site_harness import DICTIONARY, generate_table

site = test_steward_commands.site
MAPPING = SiteMapping(patient_id="mrn")


@pytest.fixture
def database(tmp_path):
    """The table `patients` has the rows of export.csv."""
    with closing(sqlite3.connect(":memory:")) as connection:
        pd.read_csv(write_export(tmp_path / "export.csv")).to_sql("patients", connection, index=False)
        yield connection


def open_query(connection, condition="true"):
    def read_batches(names):
        cursor = connection.execute(f"select {', '.join(names)} from patients where {condition}")
        while rows := cursor.fetchmany(1000):
            yield pa.record_batch(list(map(pa.array, zip(*rows, strict=True))), names)

    column_names = [column[0] for column in connection.execute("select * from patients").description]
    origin = ArrowSource("table patients", column_names, read_batches, Provenance("sqlite:patients"))
    return map_source(origin, DICTIONARY, MAPPING)


def test_query_gives_the_snapshot_and_the_identifiers_of_its_export(site, database, tmp_path):
    query, export = open_query(database), open_source(tmp_path / "export.csv", DICTIONARY)
    take_snapshot(site.path, query, DICTIONARY, is_trial=False)
    (entry,) = site.directory.read_newest_snapshot().cohorts
    assert (entry.content_digest, entry.export_path) == (compute_content_digest(export), "sqlite:patients")
    assert entry.has_identifiers
    assert np.array_equal(hash_identifiers(query, b"key"), hash_identifiers(export, b"key"))


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        ("mrn = 7 where mrn = 5000", "row 8, column 'mrn' and table patients, row 5001.*the same patient"),
        ("mrn = null where mrn = 5000", "row 5001, column 'mrn': the patient identifier is missing"),
        ("crp = -999 where mrn < 300", "'crp' has -999 in"),
        ("grade = 'extreme' where mrn = 1500", "table patients, row 1501, column 'grade'"),
    ],
)
def test_query_is_checked_like_an_export(site, database, change, expected_message):
    database.execute(f"update patients set {change}")
    with pytest.raises(InputError, match=expected_message):
        take_snapshot(site.path, open_query(database), DICTIONARY)
    assert site.directory.read_config().newest_snapshot is None


def test_query_adds_no_known_patient(site, database):
    take_snapshot(site.path, open_query(database, "mrn < 5000"), DICTIONARY, is_trial=False)
    with pytest.raises(InputError, match="1 of the cohort's patients"):
        add_cohort(site.path, open_query(database, "mrn >= 4999"), is_trial=False)
    assert add_cohort(site.path, open_query(database, "mrn >= 5000"), is_trial=False)


def test_table_that_is_no_source_cannot_skip_the_checks(site):
    values = np.random.default_rng(0).lognormal(size=3000).astype(np.float32)
    with pytest.raises(InputError, match="'crp' has -999 in"):
        take_snapshot(site.path, MemoryTable({"crp": np.where(values > 3, -999, values)}), DICTIONARY)
    take_snapshot(site.path, MemoryTable({"crp": values}), DICTIONARY)
    with pytest.raises(InputError, match="patient_id"):
        add_cohort(site.path, MemoryTable({"crp": 2 * values}))


def test_adapted_table_keeps_its_digest_and_has_bounded_blocks():
    table = generate_table(0, BLOCK_ROW_COUNT + 1)
    source = adapt_table(MemoryTable(table.columns, table.row_count), DICTIONARY)
    assert (compute_content_digest(source), source.block_count) == (compute_content_digest(table), 2)
