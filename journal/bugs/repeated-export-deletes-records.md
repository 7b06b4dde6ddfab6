# Repeating the first export deleted the additions, or a waiting refresh

**Found by** an independent test of the steward's commands, by a model.

**Symptom.** `snapshot` of the unchanged first file, without `--replace`, exited with 0 and deleted 8,000 added records after an upgrade, a corrected
mapping file or a new column. Repeating the export in service deleted a waiting refresh with its additions.

**Cause.** The first export was recognized only by equal values in all approved columns. Anything else was a refresh, and every affordable snapshot discarded the waiting one.

**Fix.** The comparison uses the approved columns that both have, and a repeat of the records in service keeps the waiting refresh. If the additions cannot be kept, the command
is refused when the export evidently lacks them: it has identifiers of the first cohort and none of theirs or, without identifiers, the first export's
row count, or its path and under half of the growth.

**Cost.** Such a refresh needs `--replace`.

**Rejected.** Keeping the additions whenever the identifiers are equal. After a corrected `scale`, a merge would mix two units in one stratum.

**Test.** `tests/site/test_repeated_snapshots.py`.
