"""A date is read as the export means it, or the export is refused."""

from contextlib import suppress
from datetime import UTC, date, datetime

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.ingest.omop.study_dictionary import load_dictionary
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import load_table
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.dictionary_types import format_day, parse_day
from fedcausal.protocol.errors import InputError
from tests.support.export_files import write_files

DICTIONARY = build_dictionary([Variable("day", "continuous"), Variable("sbp", "continuous")], dates=["day"])


def read_days(path):
    days = load_table(open_source(path, DICTIONARY)).columns["day"]
    return [None if np.isnan(day) else format_day(day) for day in days]


def write_text_export(directory, text, mapping):
    return write_files(directory, {"site.csv": f"sbp,day\n120,{text}\n", "site.mapping.toml": mapping})


def test_int96_placeholder_is_missing(tmp_path):
    table = pa.table({"sbp": [120, 130], "day": [datetime(9999, 12, 31), datetime(2024, 1, 1)]})
    pq.write_table(table, tmp_path / "site.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
    write_files(tmp_path, {"site.mapping.toml": 'missing = ["9999-12-31"]'})
    assert read_days(tmp_path / "site.parquet") == [None, "2024-01-01"]


def test_placeholder_with_a_time_is_missing(tmp_path):
    placeholder = "1900-01-01 00:00:00.000"
    assert read_days(write_text_export(tmp_path, placeholder, f'missing = ["{placeholder}"]')) == [None]


def test_two_digit_year_is_not_read_in_the_future(tmp_path):
    path = write_text_export(tmp_path, "15-MAR-65", '[variables.day]\ndate_format = "%d-%b-%y"')
    with suppress(InputError):
        assert read_days(path) == ["1965-03-15"]


@pytest.mark.parametrize(("text", "date_format"), [("2024-W28", "%Y-W%W"), ("08/07/2024", "%d/%M/%Y")])
def test_format_that_loses_the_month_is_refused(tmp_path, text, date_format):
    path = write_text_export(tmp_path, text, f'[variables.day]\ndate_format = "{date_format}"')
    with suppress(InputError):
        assert date.fromisoformat(*read_days(path)).month == 7


def test_study_file_declares_a_cut_point_of_the_index_date(tmp_path):
    study = (
        '[cohort]\nindex = { domain = "drug", concepts = [1] }\n'
        '[variables.entry]\naggregate = "index_date"\ncut_points = ["2020-03-01"]\n'
    )
    dictionary = load_dictionary(write_files(tmp_path, {"study.toml": study}))
    assert dictionary.get_cut_points("entry") == (parse_day("2020-03-01"),)


@pytest.mark.parametrize(
    ("date_format", "intact", "altered", "expected"),
    [
        ("%Y.%m", pa.array([2024.01]), pa.array([2024.10]), "2024-01-01"),
        ("%Y.%m", pa.array(["2024.10"]), pa.array(["2024.1"]), "2024-10-01"),
        ("%Y%m%d", pa.array([20200115.0]), pa.array([20200115.0], pa.float32()), "2020-01-15"),
    ],
)
def test_date_that_lost_digits_as_a_number_is_refused(tmp_path, date_format, intact, altered, expected):
    write_files(tmp_path, {"site.mapping.toml": f'variables.day.date_format = "{date_format}"'})
    pq.write_table(pa.table({"day": intact}), path := tmp_path / "site.parquet")
    assert read_days(path) == [expected]
    pq.write_table(pa.table({"day": altered}), path)
    with pytest.raises(InputError, match="row 1, column 'day'"):
        read_days(path)


def test_negative_follow_up_time_is_clipped_only_by_its_own_policy(tmp_path):
    files = {"site.csv": "stroke,days\n1,-30\n0,90\n", "site.mapping.toml": 'out_of_bounds = "clip"'}
    path = write_files(tmp_path, files | {"variables.csv": "name,type,time,horizon\nstroke,event,days,365\n"})
    dictionary = load_dictionary(tmp_path / "variables.csv")
    with pytest.raises(InputError, match="'-30' is below the lower bound 0"):
        load_table(open_source(path, dictionary))
    write_files(tmp_path, {"site.mapping.toml": 'variables.days.out_of_bounds = "clip"'})
    assert load_table(open_source(path, dictionary)).columns["days"].tolist() == [0, 90]


@pytest.mark.parametrize("unit", ["ms", "ns"])
def test_summer_time_applies_after_2037(tmp_path, unit):
    times = [datetime(year, month, 1, 22, 30, tzinfo=UTC) for year in (2024, 2038) for month in (1, 7)]
    days = pa.array([*times, None], pa.timestamp(unit, "Europe/Berlin"))
    pq.write_table(pa.table({"sbp": [120] * 5, "day": days}), path := tmp_path / "site.parquet")
    assert read_days(path) == ["2024-01-01", "2024-07-02", "2038-01-01", "2038-07-02", None]
