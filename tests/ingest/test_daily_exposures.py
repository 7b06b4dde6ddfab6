"""Distinct patients who share the exposures of their date are no copies."""

import numpy as np
import pytest

from fedcausal.ingest.table import MemoryTable
from fedcausal.ingest.validation.repeats import check_repeated_records
from tests.support.open_bugs import forbid_input_error, mark_open_bug

ROW_COUNT, DAY_COUNT = 5000, 1800
_OPEN_BUG = mark_open_bug("both halves have variables that the date determines")


@pytest.mark.parametrize("has_daily_exposures", [False, pytest.param(True, marks=_OPEN_BUG)])
def test_distinct_patients_are_accepted_beside_exposures(has_daily_exposures):
    generator = np.random.default_rng(3)
    days, other_days = generator.integers(0, DAY_COUNT, (2, ROW_COUNT))
    columns = {"admitted": days.astype(np.float32)}
    for name in ("influenza_rate", "ozone", "temperature"):
        values = generator.gamma(6, 10, DAY_COUNT).round(1).astype(np.float32)
        columns[name] = values[days if has_daily_exposures else other_days]
    for name, prevalence in {"asthma": 0.1, "female": 0.5}.items():
        columns[name] = (generator.random(ROW_COUNT) < prevalence).astype(np.uint8)
    with forbid_input_error("repeat another record"):
        check_repeated_records(MemoryTable(columns), (), (), ["admitted"])
