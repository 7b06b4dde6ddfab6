"""An open limit of the check for zero-filled exports: journal/bugs/zero-filled-export.md."""

import pytest

from fedcausal.protocol.errors import InputError
from tests.ingest.test_misreads import mark_undetected, read_export, write_trial_export


@mark_undetected("a few final rows of zeros can be patients, and these formats have no checksum")
@pytest.mark.parametrize(("kind", "zero_row_count"), [(114, 20), ("sas7bdat", 3)])
def test_file_with_a_few_zero_filled_rows_is_refused(tmp_path, kind, zero_row_count):
    path = write_trial_export(tmp_path, kind, 250)
    content = path.read_bytes()
    # A row has 16 bytes, of which the last 8 are zeros already.
    start = len(content.rstrip(b"\0")) + 8 - 16 * zero_row_count
    path.write_bytes(content[:start].ljust(len(content), b"\0"))
    with pytest.raises(InputError, match="incomplete copy"):
        assert read_export(path)["age"].count(0) == zero_row_count
