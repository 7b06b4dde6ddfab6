# A missing code with a decimal comma was ignored

Found by an independent test of the file readers, by a model.

**Symptom.** With `missing = ["9,999"]`, 9.999 was a measurement.

**Cause.** Codes were parsed with a point, and dropped if ambiguous.

**Fix.** Such a code is parsed as the export's numbers are.

**Test.** `test_export_is_read_exactly` in `tests/ingest/test_misreads.py`.
