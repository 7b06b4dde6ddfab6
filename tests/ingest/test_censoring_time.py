"""A follow-up time that most patients share is no code for missing values, whatever the horizon is."""

import numpy as np
import pandas as pd
import pytest

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.validation.missing_codes import check_missing_codes
from fedcausal.protocol.dictionary_file import read_dictionary
from tests.support.open_bugs import forbid_input_error, mark_open_bug

ROW_COUNT = 5000


def check_times(directory, horizon, shares_by_time, mapping=""):
    """The records without one of these times have an early event."""
    generator = np.random.default_rng(0)
    times = generator.geometric(0.2, ROW_COUNT).astype(float)
    heaps = np.repeat(list(shares_by_time), [round(share * ROW_COUNT) for share in shares_by_time.values()])
    times[: len(heaps)] = heaps
    pd.DataFrame({"bleed": np.arange(ROW_COUNT) >= len(heaps), "days": times}).to_parquet(
        directory / "x.parquet"
    )
    (directory / "x.mapping.toml").write_text(mapping)
    (directory / "variables.csv").write_text(f"name,type,time,horizon\nbleed,event,days,{horizon}\n")
    source = open_source(directory / "x.parquet", read_dictionary(directory / "variables.csv"))
    check_missing_codes(source, source)
    return source.row_count


@pytest.mark.parametrize(
    ("horizon", "censoring_time", "mapping"),
    [(1825, 365, ""), (28, 90, ""), (365, 366, ""), (1, 365, "variables.days.scale = 0.002737851")],
)
def test_administrative_censoring_is_accepted(tmp_path, horizon, censoring_time, mapping):
    assert check_times(tmp_path, horizon, {censoring_time: 0.9}, mapping) == ROW_COUNT


@pytest.mark.parametrize(
    "shares_by_time", [{365: 0.45, 366: 0.45}, {365: 0.7, 366: 0.2}, {89: 0.1, 90: 0.1, 91: 0.2, 92: 0.5}]
)
def test_censoring_after_a_calendar_period_is_accepted(tmp_path, shares_by_time):
    assert check_times(tmp_path, 30, shares_by_time) == ROW_COUNT


@pytest.mark.parametrize(
    ("shares_by_time", "code"),
    [({9999: 0.9}, 9999), ({5000: 0.1}, 5000), ({365: 0.8, 9999: 0.05}, 9999), ({1000: 0.8, 999: 0.1}, 999)],
)
def test_code_in_a_follow_up_time_is_refused(tmp_path, shares_by_time, code):
    with pytest.raises(DataError, match=f"'days' has {code} in"):
        check_times(tmp_path, 1825, shares_by_time)


@mark_open_bug("only a censoring time that most records share is exempt from the check for codes")
@pytest.mark.parametrize(
    "shares_by_time", [{365: 0.45, 730: 0.45}, {365: 0.3}], ids=["two_times", "minority"]
)
def test_censoring_time_of_under_half_of_the_records_is_accepted(tmp_path, shares_by_time):
    with forbid_input_error("'days' has"):
        assert check_times(tmp_path, 1825, shares_by_time) == ROW_COUNT
