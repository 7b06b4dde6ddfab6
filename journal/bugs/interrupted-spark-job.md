# An interrupted Spark job was frozen as complete

Found by an independent test of earlier leads, by a model.

**Symptom.** 3,000 of 5,000 records were read.

**Cause.** `_temporary` was skipped as a marker.

**Fix.** It is refused without `_SUCCESS`, and so is a `_started_` marker without its `_committed_`.

**Test.** `test_export_is_refused_with_the_cause` in `tests/ingest/test_misreads.py`.

**A later find** of an independent test, by a model: parts that a Databricks marker lists as `removed` were read with their replacements. The directory is now refused
while it holds one (`test_part_that_databricks_has_overwritten_is_refused`). The test's marker is written by hand.
