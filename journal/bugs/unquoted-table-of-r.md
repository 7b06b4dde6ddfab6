# The refusal of R's `write.table(quote = FALSE)` named no remedy that works

**Found by** a review of the readers, by a model.

**Symptom.** With spaces, the refusal said that no header names a variable. With tabs and row names, it suggested a stray delimiter.

**Cause.** Both hints depended on quotes.

**Fix.** The refusals name `write.csv` and `row.names = FALSE`. Such files stay refused, since an unquoted text with a space, or a stray field, would shift the columns. No cost.

**Test.** `test_refusal_of_an_unquoted_table_of_r_names_the_remedy` in `tests/ingest/test_misreads.py`.
