"""An export without identifiers is refused if its rows evidently belong to fewer than 10 patients."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import MemoryTable, load_table
from fedcausal.ingest.validation.repeated_visits import check_repeated_visits
from fedcausal.protocol.dictionary import Derivation, Variable, build_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.export_checks import check_one_row_per_patient
from tests.site import test_steward_commands
from tests.site.test_steward_commands import run_command
from tests.support.site_harness import DICTIONARY, generate_columns

site = test_steward_commands.site
ROW_COUNT = 10_000


def generate_visits(patient_count, varying_names, seed=0):
    patients, visits = generate_columns(seed, patient_count), generate_columns(seed + 100, ROW_COUNT)
    return {
        name: visits[name] if name in varying_names else np.resize(column, ROW_COUNT)
        for name, column in patients.items()
    }


def check_export(directory, columns, mapping_text=""):
    if "grade" in columns:
        columns = columns | {"grade": np.array(["low", "middle", "high"])[columns["grade"]]}
    pq.write_table(pa.table(columns), directory / "site.parquet")
    (directory / "site.mapping.toml").write_text(mapping_text)
    source = open_source(directory / "site.parquet", DICTIONARY)
    check_one_row_per_patient(source, load_table(source))


@pytest.mark.parametrize("patient_count", [5, 9])
@pytest.mark.parametrize("varying_names", [("crp",), ("crp", "event")])
def test_visits_of_few_patients_are_refused(tmp_path, patient_count, varying_names):
    with pytest.raises(DataError, match=f"10,000 records seem to belong to {patient_count} patients"):
        check_export(tmp_path, generate_visits(patient_count, varying_names))


def test_snapshot_command_freezes_no_visits_of_five_patients(site, tmp_path):
    columns = generate_visits(5, ("crp",))
    del columns["grade"]
    pq.write_table(pa.table(columns), tmp_path / "visits.parquet")
    with pytest.raises(DataError, match="5 patients"):
        run_command("snapshot", site.path, tmp_path / "visits.parquet", "--one-row-per-patient")
    assert site.directory.read_config().newest_snapshot is None


def test_visits_of_many_patients_are_refused(tmp_path):
    with pytest.raises(DataError):
        check_export(tmp_path, generate_visits(2000, ("crp",)))


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="--one-row-per-patient is accepted without identifiers"
)
def test_differing_rows_of_one_patient_are_refused(tmp_path):
    with pytest.raises(DataError):
        check_export(tmp_path, generate_visits(5, ("age", "bmi", "crp")))


def test_identifiers_expose_the_differing_rows_of_one_patient(site, tmp_path):
    """These values can be those of distinct patients too (journal/ambiguous-exports.md)."""

    def freeze_visits(mapping_text, *options, **identifiers):
        pq.write_table(pa.table(columns | identifiers), tmp_path / "visits.parquet")
        (tmp_path / "visits.mapping.toml").write_text(mapping_text)
        return run_command("snapshot", site.path, tmp_path / "visits.parquet", *options).output

    columns, rows = generate_visits(5, ("age", "bmi", "crp")), np.arange(ROW_COUNT)
    columns["grade"] = np.array(["low", "middle", "high"])[columns["grade"]]
    with pytest.raises(InputError, match="needs one row for each patient"):
        freeze_visits("")
    with pytest.raises(DataError, match="identify the same patient"):
        freeze_visits('patient_id = "key"', key=rows % 5)
    with pytest.raises(DataError, match="identify the same patient"):
        freeze_visits("", "--one-row-per-patient", mrn=rows % 5)
    assert site.directory.read_config().newest_snapshot is None
    assert "10,000 records" in freeze_visits('patient_id = "key"', key=rows)


def test_copies_of_few_coarse_records_are_refused(tmp_path):
    patients = {
        "age": [34.0, 71.0, 58.0, 45.0, 80.0],
        "diabetes": [0, 1, 1, 0, 1],
        "event": [0, 1, 0, 0, 1],
        "female": [1, 0, 0, 1, 0],
    }
    with pytest.raises(DataError, match="5 patients"):
        check_export(tmp_path, {name: np.resize(values, ROW_COUNT) for name, values in patients.items()})


def test_distinct_identifiers_override_the_refusal(tmp_path):
    columns = generate_visits(5, ("crp",)) | {"mrn": np.arange(ROW_COUNT)}
    check_export(tmp_path, columns, 'patient_id = "mrn"')


@pytest.mark.parametrize("kind", ["bands", "derived", "districts", "rare_panel"])
def test_coarse_records_of_distinct_patients_are_accepted(tmp_path, kind):
    columns = generate_columns(row_count=ROW_COUNT)
    bands = np.digitize(columns["age"], [35, 45, 55, 65])
    is_tested = np.arange(ROW_COUNT) < 4
    replacements = {
        "bands": {name: (columns[name] // 30).clip(0, 2) for name in ("age", "bmi", "crp")},
        "derived": {"age": 10.0 * bands, "bmi": 80.0 - bands, "diabetes": bands // 3, "event": bands // 4},
        "districts": {
            "age": np.array([3.1, 1.2, 5.6, 2.2, 4.0])[bands],
            "bmi": np.array([2.5, 7.5, 6.1, 9.9, 1.3])[bands],
        },
        "rare_panel": {name: np.where(is_tested, columns[name], 0) for name in columns if name != "female"},
    }
    check_export(tmp_path, columns | replacements[kind])


def generate_rounded_patients(row_count, seed):
    generator = np.random.default_rng(seed)
    female = generator.integers(2, size=row_count, dtype=np.uint8)
    height = generator.normal(177 - 13.0 * female, 7).round()
    columns = {
        "age": generator.normal(55, 15, row_count).round(),
        "height": height,
        "weight": generator.normal(height - 95, 12).round(),
    }
    columns = {name: column.astype(np.float32) for name, column in columns.items()} | {"female": female}
    return columns | {
        f"code{index}": generator.integers(3, size=row_count, dtype=np.uint8) for index in range(4)
    }


@pytest.mark.parametrize("patient_count", [15, 400, 1500])
def test_visits_with_rounded_attributes_are_refused(patient_count):
    generator, patients = np.random.default_rng(1), generate_rounded_patients(patient_count, 2)
    rows = generator.integers(patient_count, size=ROW_COUNT)
    visits = {f"lab{index}": generator.normal(size=ROW_COUNT).astype(np.float32) for index in range(4)}
    with pytest.raises(DataError, match="several rows for each patient"):
        check_repeated_visits(MemoryTable(visits | {name: item[rows] for name, item in patients.items()}))


@pytest.mark.parametrize("row_count", [300, 5000, 60_000])
@pytest.mark.parametrize("kind", ["derived", "one_hot", "omitted_panel", "sorted", "districts"])
def test_dependent_variables_of_distinct_patients_are_accepted(kind, row_count):
    columns, generator = generate_rounded_patients(row_count, 3), np.random.default_rng(4)
    age, height, weight = columns["age"], columns["height"], columns["weight"]
    bmi, reason = weight / (height / 100) ** 2, generator.integers(6, size=row_count)
    order, districts = np.lexsort(list(columns.values())), generator.integers(100, size=row_count)
    extra_columns = {
        "derived": [
            bmi,
            bmi > 25,
            bmi > 30,
            bmi // 5,
            height * weight,
            height / 2.54,
            weight * 2.2,
            age // 10,
        ],
        "one_hot": [reason, *(reason == level for level in range(6)), reason < 2, reason < 4, reason % 2],
        "omitted_panel": [
            np.select([reason == 0, reason == 1], [0, np.nan], generator.normal(size=row_count))
            for _ in range(12)
        ],
        "sorted": [],
        "districts": list(generator.normal(size=(5, 100))[:, districts]),
    }[kind]
    columns |= {f"extra{index}": column.astype(np.float32) for index, column in enumerate(extra_columns)}
    rows = order if kind == "sorted" else slice(None)
    check_repeated_visits(MemoryTable({name: column[rows] for name, column in columns.items()}))


def test_declared_derivations_of_distinct_patients_are_accepted(tmp_path):
    generator = np.random.default_rng(0)
    age, weight, sbp, dbp = generator.normal([60, 80, 130, 78], [12, 14, 18, 11], (20_000, 4)).round().T
    weight += generator.integers(10, size=len(weight)) / 10
    stage = np.maximum(np.digitize(sbp, [120, 130, 140]), np.digitize(dbp, [80, 85, 90]))
    derived = {"pulse": sbp - dbp, "mean": (sbp + 2 * dbp) // 3, "high": stage // 3, "stage": stage}
    columns = {"age": age, "weight": weight, "sbp": sbp, "dbp": dbp} | derived
    pq.write_table(pa.table(columns), tmp_path / "site.parquet")
    dictionary = build_dictionary(
        (Variable(name, "continuous") for name in columns),
        [Derivation(name, ("dbp", "sbp")) for name in derived],
    )
    source = open_source(tmp_path / "site.parquet", dictionary)
    check_one_row_per_patient(source, load_table(source))
