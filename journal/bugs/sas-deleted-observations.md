# Deleted SAS observations were read as patients

Found by an independent test of the file readers, by a model.

**Symptom.** After `PROC SQL DELETE`, 6,000 records were read where 5,118 remain.

**Cause.** pandas ignores the flag that marks a deleted row.

**Fix.** The reader scans the pages' types for the flag and refuses the file. ReadStat honours the flag, but cannot stream a file in blocks
without reading it again from the start; that was judged from its interface, not measured. Cost: the steward copies the data set with a DATA
step. The check ran on files that the tests write, not on files that SAS wrote.

**Test.** `test_sas_data_set_with_deleted_observations_is_refused` in `tests/ingest/test_misreads.py`.
