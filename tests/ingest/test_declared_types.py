"""Events, counts and dates, from variables.csv to the frozen records."""

from datetime import date

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.errors import DataError
from fedcausal.ingest.sources.source import adapt_table, open_source
from fedcausal.ingest.table import load_table
from fedcausal.ingest.validation.missing_codes import check_missing_codes
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.dictionary import FollowUp
from fedcausal.protocol.dictionary_file import format_dictionary, read_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import NoisePlan

HEADER = "name,type,lower,applies_if,tier,time,horizon\n"
ROWS = """admitted,date,1950-01-01,,,,
age,continuous,,,,,
children,count,,,,,
male,binary,,,,,
stroke,event,,,,days,1825
visits,count,,,,Days,1825
"""


@pytest.fixture
def parse_dictionary(tmp_path):
    def parse_rows(rows=ROWS, header=HEADER):
        (tmp_path / "variables.csv").write_text(header + rows)
        return read_dictionary(tmp_path / "variables.csv")

    return parse_rows


@pytest.fixture
def open_export(tmp_path, parse_dictionary):
    def open_columns(columns, mapping="", variable_names=None):
        pq.write_table(pa.table(columns), tmp_path / "site.parquet")
        (tmp_path / "site.mapping.toml").write_text(mapping)
        return open_source(tmp_path / "site.parquet", parse_dictionary(), variable_names=variable_names)

    return open_columns


def test_types_are_read_and_written(parse_dictionary):
    dictionary = parse_dictionary()
    assert dictionary.names == ("admitted", "age", "children", "male", "stroke", "visits")
    assert dictionary.follow_ups == (FollowUp("stroke", "days", 1825), FollowUp("visits", "days", 1825))
    assert (dictionary.counts, dictionary.dates) == (("children", "visits"), ("admitted",))
    assert [dictionary.get_variable(name).lower for name in ("admitted", "visits", "days")] == [-7305, 0, 0]
    assert parse_dictionary(format_dictionary(dictionary), "") == dictionary


def test_column_of_notes_named_time_is_ignored(parse_dictionary):
    assert not parse_dictionary("age,continuous,baseline\n", "name,type,time\n").follow_ups


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("death,event,,,,,", "line 8: 'death' has type event, but no time"),
        ("falls,count,,,,days,", "line 8: 'falls' has type count, but no horizon"),
        ("death,binary,,,,days,1825", "its type must be event or count"),
        ("death,event,,,,Age,1825", "'Age' is the time of 'death', so it cannot also be a variable"),
        ("death,event,,,,days,365", "share the time 'days', so they need one horizon"),
        ("death,event,,,,years,0", "'death' has horizon 0"),
        ("death,event,,,,years,long", "the horizon of 'death', 'long'"),
        ("falls,count,-1,,,,", "its lower bound cannot be -1"),
        ("born,date,1900,,,,", "is not a date of the form YYYY-MM-DD"),
    ],
)
def test_wrong_declaration_is_refused_with_its_cause(parse_dictionary, row, message):
    with pytest.raises(InputError, match=message):
        parse_dictionary(ROWS + row)


@pytest.mark.parametrize(
    ("old", "new", "is_same_cohort"),
    [
        ("1825", "365", False),
        ("age,continuous,,,", "age,continuous,,male=1,", False),
        ("admitted,date,1950-01-01", "admitted,continuous,-7305", False),
        ("age,continuous,,,", "age,continuous,,,1", True),
        ("children,count,", "children,continuous,0", True),
    ],
)
def test_cohort_id_covers_exactly_the_declarations_that_answers_depend_on(
    parse_dictionary, old, new, is_same_cohort
):
    first, second = (
        SiteKeys(bytes(32)).describe_cohort("", dictionary, [*dictionary.names, "days"], NoisePlan())
        for dictionary in (parse_dictionary(), parse_dictionary(ROWS.replace(old, new)))
    )
    assert (first == second) == is_same_cohort and "days" not in first.variable_names


def test_time_is_read_only_with_its_outcome(open_export):
    columns = {"age": [50.0, 60.0], "stroke": [0, 1], "years": [1.0, 2.0]}
    mapping = '[variables.days]\ncolumn = "years"\nscale = 365'
    assert load_table(open_export(columns, mapping, ["stroke"])).columns["days"].tolist() == [365, 730]
    assert open_export(columns, mapping, ["age"]).variable_names == ("age",)


def test_outcome_without_its_time_is_refused(open_export):
    with pytest.raises(DataError, match="has variable 'stroke', but no column 'days'"):
        open_export({"stroke": [0, 1]})


def test_negative_time_is_refused(open_export):
    with pytest.raises(DataError, match="column 'days': '-3' is below the lower bound 0"):
        load_table(open_export({"stroke": [0, 1], "days": [5, -3]}))


@pytest.mark.parametrize(
    ("values", "mapping"),
    [
        (pa.array([date(1969, 12, 31), None]), ""),
        (pa.array([date(1969, 12, 31), date(1900, 1, 1)]), 'missing = ["1900-01-01"]'),
        (pa.array([3600, None], pa.timestamp("s", "-05:00")), ""),
        (pa.array([-1, None], pa.timestamp("ms")), ""),
        (pa.array(["1969-12-31", "NA"]).dictionary_encode(), ""),
        (pa.array([b"1969-12-31T23:30:00-05:00", b"9999-12-31 00:00:00"]), 'missing = ["9999-12-31"]'),
        (pa.array(["31/12/1969", "01/01/1900"]), 'date_format = "%d/%m/%Y"\nmissing = ["01/01/1900"]'),
        (pa.array([19691231.0, float("nan")]), 'date_format = "%Y%m%d"'),
    ],
)
def test_each_form_of_a_date_gives_its_local_day(open_export, values, mapping):
    source = open_export({"admitted": values, "age": [50.0, 60.0]}, f"[variables.admitted]\n{mapping}")
    table = load_table(source)
    np.testing.assert_array_equal(table.columns["admitted"], [-1, np.nan])
    assert compute_content_digest(adapt_table(table, source.dictionary)) == compute_content_digest(table)


@pytest.mark.parametrize(
    ("value", "message"),
    [
        ("03/04/2021", "'03/04/2021' is not a date of the form YYYY-MM-DD.*date_format"),
        ("2021-02-30", "is not a day of the calendar"),
        (44_259, "its type is int64, whose origin and unit as a date are unknown"),
        ("1900-01-01", "is below the lower bound 1950-01-01"),
    ],
)
def test_ambiguous_or_impossible_date_is_refused(open_export, value, message):
    with pytest.raises(DataError, match=message):
        load_table(open_export({"admitted": [value]}))


def test_placeholder_date_is_refused_but_common_ends_of_follow_up_are_not(open_export):
    generator = np.random.default_rng(0)
    days = np.minimum(generator.exponential(9000, 5000), 1825).round() * (generator.random(5000) > 0.05)
    columns = {
        "admitted": generator.integers(16_000, 19_000, 5000).astype("M8[D]"),
        "days": days,
        "stroke": (days > 0) & (days < 1825),
        "visits": generator.poisson(days / 100),
    }
    source = open_export(columns)
    check_missing_codes(source, load_table(source))
    columns["admitted"][:200] = np.datetime64("9999-12-31")
    source = open_export(columns)
    with pytest.raises(DataError, match=r"'admitted' has .* days since 1970-01-01"):
        check_missing_codes(source, load_table(source))
