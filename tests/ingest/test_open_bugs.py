"""Faulty exports that are accepted, and valid ones that are refused. Each has a file in journal/bugs/."""

import numpy as np
import pytest

from tests.ingest.test_altered_values import draw_identifiers, hash_column
from tests.ingest.test_ambiguous_exports import draw_zeroed_columns
from tests.ingest.test_misreads import write_trial_export
from tests.ingest.test_sidecars import CONTENT
from tests.support.export_files import read_export, write_files, write_frame
from tests.support.open_bugs import expect_input_error, forbid_input_error, mark_open_bug


@mark_open_bug("the bytes equal those of a valid export, and a checksum is optional")
@pytest.mark.parametrize("removed_suffix", [b"60,35\n", b"5\n"], ids=["line_end", "last_field"])
def test_truncated_text_export_without_a_checksum_is_refused(tmp_path, removed_suffix):
    path = write_files(tmp_path, {"a.csv": b"age,dose\n40,15\n50,25\n60,35\n".removesuffix(removed_suffix)})
    with expect_input_error():
        read_export(path)


@mark_open_bug("a few rows of zeros can be real, and a checksum is optional")
@pytest.mark.parametrize("kind", ["sas7bdat", 114])
def test_few_zero_filled_rows_without_a_checksum_are_refused(tmp_path, kind):
    path = write_trial_export(tmp_path, kind, 250, zero_row_count=3)
    with expect_input_error():
        read_export(path)


@mark_open_bug("the values equal those of a real amount")
@pytest.mark.parametrize("code", [0, 999])
def test_undeclared_missing_code_among_real_values_is_refused(tmp_path, code):
    amounts = np.r_[np.random.default_rng(0).integers(1, 2000, 3000), [999] * 10]
    path = write_frame(tmp_path, "csv", {"dose": amounts if code else draw_zeroed_columns()["age"]})
    with expect_input_error():
        read_export(path)


@mark_open_bug("a few identifiers can end in zeros by chance")
def test_rounded_identifiers_of_a_small_export_are_refused(tmp_path):
    """A spreadsheet keeps 15 digits."""
    identifiers = [round(number, -1) for number in draw_identifiers(16, row_count=5)]
    with expect_input_error():
        hash_column(tmp_path, "csv", identifiers)


@mark_open_bug("the period is read as a thousands separator")
def test_identifiers_that_differ_in_a_period_are_two_patients(tmp_path):
    with forbid_input_error("identify the same patient"):
        assert len(set(map(str, hash_column(tmp_path, "csv", ["1.234", "1234"])))) == 2


@mark_open_bug("9 after a gap is taken for a missing code")
def test_real_nine_after_a_gap_is_accepted(tmp_path):
    path = write_frame(tmp_path, "csv", {"dose": np.resize([1, 2, 3, 4, 5, 9], 3000)})
    with forbid_input_error("'dose' has 9"):
        assert max(read_export(path)["dose"]) == 9


@mark_open_bug("the files equal those of an export that has lost one row")
def test_intact_export_is_accepted_beside_a_row_count_that_includes_the_header(tmp_path):
    path = write_files(tmp_path, {"a.csv": CONTENT, "a.rowcount": "4\n"})
    with forbid_input_error("a.rowcount"):
        assert read_export(path)["age"] == [40, 50, 60]
