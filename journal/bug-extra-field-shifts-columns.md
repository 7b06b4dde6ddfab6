# An extra field shifted every column of a fully quoted export

Report: connectors 13. Found by an independent test of the file readers, by a model.

**Symptom.** `age` held the values of `sbp`.

**Cause.** The first field was taken for R's row name.

**Fix.** That needs an unquoted field or R's space as delimiter; otherwise the rows are ragged. Cost: R's table of factors only, with
commas, is refused.

**Test.** `test_export_is_refused_with_the_cause` in `tests/site/data/test_misreads.py`.
