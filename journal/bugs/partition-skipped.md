# A partition named like a program was skipped

Found by an independent test of the file readers, by a model.

**Symptom.** `ward=E.R` and `ward=O.R` were left out: 1,000 of 3,000 records.

**Cause.** The suffixes of files applied to directories, also to a study's sites.

**Fix.** They apply to files only.

**Test.** `test_export_is_read_exactly` in `tests/ingest/test_misreads.py`.
