# Rows after padding in an `.xz` file were dropped

Found by an independent test of the file readers, by a model.

**Symptom.** 1,000 of 3,000 records were read.

**Cause.** `lzma.open` ignores whatever follows a stream and is not one.

**Fix.** A reader skips the padding, and reports anything else.

**Test.** `test_export_is_read_exactly` in `tests/ingest/test_misreads.py`, and the next test.
