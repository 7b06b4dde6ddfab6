# Columns that determine each other were taken for copies

Found by an independent stress test, by a model.

**Symptom.** An export of `age` and `birth_year` with unique identifiers could not be frozen.

**Cause.** The test of copies needs two independent halves.

**Fix.** A column with the order of another, or its reverse, is left out.

**Test.** `test_columns_that_determine_each_other_are_no_copies` in `tests/ingest/test_misreads.py`.
