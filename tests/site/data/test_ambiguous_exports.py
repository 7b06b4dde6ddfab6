"""Exports whose reading depends on several columns, or on the dictionary."""

import numpy as np
import pytest

from fedcausal.protocol.errors import InputError
from fedcausal.site.table import MemoryTable
from tests.site import test_steward_commands
from tests.site.data.test_misreads import FORMATS, read_export, write_files, write_frame
from tests.site.test_steward_commands import run_command, write_export

site = test_steward_commands.site


def draw_zeroed_columns(share=0.1, is_shared=True):
    """Both variables have values near 0, and one has only 7 values."""
    generator = np.random.default_rng(0)
    is_zero = generator.random((2, 3000)) < share
    return {
        "age": np.where(is_zero[0], 0, generator.lognormal(size=3000).round(2)),
        "dose": np.where(is_zero[0 if is_shared else 1], 0, generator.integers(1, 8, 3000)),
    }


@pytest.mark.parametrize("suffix", FORMATS)
def test_zero_in_the_same_rows_of_two_variables_is_refused(tmp_path, suffix):
    columns = draw_zeroed_columns()
    with pytest.raises(InputError, match="'age' has 0 in the same rows as 'dose'"):
        read_export(write_frame(tmp_path, suffix, columns))
    assert 0 not in read_export(write_frame(tmp_path, suffix, columns, "missing = [0]"))["age"]
    assert 0 in read_export(write_frame(tmp_path, suffix, columns, "variables.dose.valid = [0]"))["age"]


@pytest.mark.parametrize("kind", ["independent", "mostly_zero", "other_unit", "as_in_the_snapshot"])
def test_real_zeros_are_accepted(tmp_path, kind):
    columns = draw_zeroed_columns(0.7 if kind == "mostly_zero" else 0.1, kind != "independent")
    if kind == "other_unit":
        columns["dose"] = 2.2 * columns["age"]
    earlier = MemoryTable({name: column.astype(np.float32) for name, column in columns.items()})
    path = write_frame(tmp_path, "csv", columns)
    assert 0 in read_export(path, earlier if kind == "as_in_the_snapshot" else None)["age"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="such a 0 can be a real amount")
def test_zero_beside_small_values_in_one_variable_is_refused(tmp_path):
    with pytest.raises(InputError, match="'age' has 0"):
        read_export(write_frame(tmp_path, "csv", {"age": draw_zeroed_columns()["age"]}))


def test_each_variable_can_have_its_own_decimal_mark(tmp_path):
    files = {
        "a.csv": 'age,dose\n41.250,"1,125"\n52.125,"2,500"\n',
        "a.mapping.toml": 'variables.dose.decimal_mark = ","',
    }
    assert read_export(write_files(tmp_path, files)) == {"age": [41.25, 52.125], "dose": [1.125, 2.5]}


def format_quoted_table(header):
    rows = (f'"{number}","other","{number % 2}"' for number in range(1, 31))
    return "\n".join([header, *rows]) + "\n"


def test_fully_quoted_table_of_r_is_read(tmp_path):
    path = write_files(tmp_path, {"a.csv": format_quoted_table('"group","flag"')})
    assert read_export(path) == {"flag": [1, 0] * 15, "group": [2] * 30}


@pytest.mark.parametrize("mapping_text", ["", 'patient_id = "number"'])
def test_numbered_rows_with_an_extra_field_are_refused(tmp_path, mapping_text):
    files = {"a.csv": format_quoted_table('"number","flag"'), "a.mapping.toml": mapping_text}
    with pytest.raises(InputError, match="the row has 3 fields"):
        read_export(write_files(tmp_path, files))


def test_export_without_records_is_no_snapshot(site, tmp_path):
    empty_export = write_export(tmp_path / "empty.csv", row_count=0)
    with pytest.raises(InputError, match="has no records"):
        run_command("snapshot", site.path, empty_export)
    assert site.directory.read_config().snapshot is None
