# DOT left out undetermined pairs without a warning

**Found by** an independent test, by a model.

**Symptom.** `--format dot --undetermined-as absent` omitted 1,185 of 1,348 pairs silently.

**Cause.** The option applied to five formats, and the warning to four.

**Fix.** DOT gets the warning too.

**Test.** `test_dot_reports_the_undetermined_pairs_that_it_leaves_out` in `tests/export/test_export.py`.
