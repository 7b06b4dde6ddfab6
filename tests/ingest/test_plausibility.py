"""The checks for undeclared codes and repeated records refuse what is evident, and nothing else."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import MemoryTable
from fedcausal.ingest.validation.missing_codes import check_missing_codes, find_spikes
from fedcausal.ingest.validation.repeats import check_repeated_records
from tests.support.export_samples import DICTIONARY

ROW_COUNT = 20_000
DISTRIBUTIONS = {
    "age": lambda generator: generator.integers(18, 91, ROW_COUNT),
    "z_score": lambda generator: generator.normal(size=ROW_COUNT).round(2),
    "triglycerides": lambda generator: generator.lognormal(4.7, 0.7, ROW_COUNT).round(),
    "crp": lambda generator: generator.lognormal(0.5, 1.2, ROW_COUNT).round(1),
    "parity": lambda generator: generator.poisson(1.5, ROW_COUNT),
    "cauchy": lambda generator: generator.standard_cauchy(ROW_COUNT).round(),
    "dose": lambda generator: generator.choice([5, 10, 20, 100], ROW_COUNT),
    "zero_or_dose": lambda generator: generator.integers(100, 130, ROW_COUNT) * (np.arange(ROW_COUNT) % 2),
    "capped": lambda generator: generator.lognormal(3, 1, ROW_COUNT).round().clip(5, 99),
    "change": lambda generator: generator.poisson(6, ROW_COUNT) - 1,
}


def list_spikes(column):
    values, counts = np.unique(column.astype(np.float64), return_counts=True)
    return values[find_spikes(values, counts)].tolist()


@pytest.mark.parametrize("name", DISTRIBUTIONS)
def test_measurements_have_no_spike(name):
    assert not any(list_spikes(DISTRIBUTIONS[name](np.random.default_rng(seed))) for seed in range(10))


@pytest.mark.parametrize("share", [0.005, 0.8])
@pytest.mark.parametrize(
    ("name", "codes"),
    [
        ("age", [-999]),
        ("age", [-9, -8, -7]),
        ("age", [-99, 999]),
        ("age", [300]),
        ("z_score", [99.9]),
        ("triglycerides", [-99]),
        ("triglycerides", [7777, 9999]),
        ("crp", [-1]),
        ("parity", [99]),
    ],
)
def test_codes_are_found(name, codes, share):
    generator = np.random.default_rng(0)
    column = DISTRIBUTIONS[name](generator).astype(np.float64)
    column[0] = 100_000  # A typing error does not hide a code.
    column[1:] = np.where(generator.random(ROW_COUNT) < share, generator.choice(codes, ROW_COUNT), column)[1:]
    assert list_spikes(column) == codes


def test_code_in_one_block_is_named_in_the_sites_unit_and_can_be_declared_valid(tmp_path):
    values = np.random.default_rng(0).normal(100, 10, 200_000).round()
    values[-2000:] = 999.9
    pq.write_table(pa.table({"blood_glucose": values}), tmp_path / "site.parquet", row_group_size=50_000)

    def check_export(mapping_text):
        (tmp_path / "site.mapping.toml").write_text(
            f"[variables.blood_glucose]\nscale = 0.0555\n{mapping_text}"
        )
        source = open_source(tmp_path / "site.parquet", DICTIONARY)
        check_missing_codes(source, source)

    with pytest.raises(DataError, match=r"'blood_glucose' has 999\.9 in ") as raised:
        check_export("")
    assert "999" not in raised.value.public_message
    check_export("valid = [999.9]")
    check_export("missing = [999.9]")


def generate_coarse_records(seed, row_count=100_000):
    """Many distinct patients have equal records: values are rounded, derived, rare or missing."""
    generator = np.random.default_rng(seed)
    height, weight = (generator.normal(mean, 10, row_count).round() for mean in (170, 75))
    columns = {"height": height, "weight": weight, "bmi": 1e4 * weight / height**2}
    is_tested = generator.random(row_count) < 0.5
    columns |= {
        f"lab_{index}": np.where(is_tested, generator.random(row_count), np.nan) for index in range(4)
    }
    columns = {name: column.astype(np.float32) for name, column in columns.items()}
    return columns | {
        f"flag_{index}": (generator.random(row_count) < 0.05).view(np.uint8) for index in range(6)
    }


@pytest.mark.parametrize("prefixes", [("",), ("flag",), ("height", "weight", "bmi"), ("lab", "flag")])
def test_records_that_are_equal_by_chance_are_accepted(prefixes):
    first, second = (
        {name: column for name, column in generate_coarse_records(seed).items() if name.startswith(prefixes)}
        for seed in (0, 1)
    )
    check_repeated_records(MemoryTable(first), [MemoryTable(second)])
    patient = {name: np.resize(column[:1], 2000) for name, column in first.items()}
    with pytest.raises(DataError, match="about 1,999 of the export's 2,000 records"):
        check_repeated_records(MemoryTable(patient))


def test_copies_in_another_block_are_found_among_chance_matches():
    columns = generate_coarse_records(0)
    copied = {name: np.concatenate([column, column[:5000]]) for name, column in columns.items()}
    with pytest.raises(DataError, match="repeat another record"):
        check_repeated_records(MemoryTable(copied))
