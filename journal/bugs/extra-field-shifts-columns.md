# An extra field shifted every column of a fully quoted export

Found by an independent test of the file readers, by a model.

**Symptom.** `age` held the values of `sbp`.

**Cause.** The first field was taken for R's row name.

**Fix.** That needs an unquoted field or R's space as delimiter; otherwise the rows are ragged. That refused R's table of factors only, with
commas. It is read if its row names count from 1 to at least 10 and its first column is a variable, since only an identifier counts the rows. Any other is ambiguous, and the refusal names the remedy.

**Test.** `test_export_is_refused_with_the_cause` in `tests/ingest/test_misreads.py`, and `test_fully_quoted_table_of_r_is_read`.
