"""Copies are refused in a study with dates, and records that agree only by chance are not."""

import numpy as np
import pytest

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.table import MemoryTable
from fedcausal.ingest.validation.repeats import check_repeated_records
from tests.support.open_bugs import expect_input_error, mark_open_bug

ROW_COUNT = 40_000
DECLARATIONS = ["stroke_days"], ["entry"]


def generate_columns(names, event_rate=2e-4):
    generator = np.random.default_rng(7)
    days = generator.integers(0, 7000, ROW_COUNT)
    numbers = {
        "entry": days,
        "stroke_days": np.minimum(7000 - days, generator.geometric(event_rate, ROW_COUNT)),
        "age": generator.integers(18, 95, ROW_COUNT),
    }
    codes = {"month": days % 365 // 31}
    for name, prevalence in {"female": 0.5, "diabetes": 0.2, "smoker": 0.3, "lupus": 0.01}.items():
        codes[name] = generator.random(ROW_COUNT) < prevalence
    columns = {name: column.astype(np.float32) for name, column in numbers.items()}
    columns |= {name: column.astype(np.uint8) for name, column in codes.items()}
    return {name: columns[name] for name in ("entry", "stroke_days", *names)}


def select_rows(columns, rows):
    return MemoryTable({name: column[rows] for name, column in columns.items()})


def test_copies_are_refused_if_the_variables_without_dates_are_coarse():
    columns = generate_columns(["age", "female", "diabetes", "smoker"], event_rate=2e-3)
    with pytest.raises(DataError, match="repeat another record"):
        check_repeated_records(select_rows(columns, np.r_[:ROW_COUNT, :8000]), (), *DECLARATIONS)
    addition, snapshot = select_rows(columns, np.r_[:10_000]), select_rows(columns, np.r_[5000:ROW_COUNT])
    with pytest.raises(DataError, match="equal one of the snapshot"):
        check_repeated_records(addition, [snapshot], *DECLARATIONS)


@pytest.mark.parametrize(
    "names", [("age", "female", "diabetes", "smoker"), ("age", "female"), ("month", "lupus"), ("lupus",)]
)
def test_distinct_patients_are_accepted(names):
    columns = generate_columns(names)
    check_repeated_records(MemoryTable(columns), (), *DECLARATIONS)
    addition, snapshot = select_rows(columns, np.r_[:10_000]), select_rows(columns, np.r_[10_000:ROW_COUNT])
    check_repeated_records(addition, [snapshot], *DECLARATIONS)


@mark_open_bug("censoring at the cut-off date gives more partial matches than there are isolated copies")
def test_copies_are_refused_if_most_times_follow_from_the_date():
    columns = generate_columns(["age", "female", "diabetes", "smoker"])
    with expect_input_error():
        check_repeated_records(select_rows(columns, np.r_[:ROW_COUNT, :8000]), (), *DECLARATIONS)
