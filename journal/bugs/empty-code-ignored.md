# A code for the empty text was ignored in text files

Found by an independent test of the file readers, by a model.

**Symptom.** `codes = { Y = 1, "" = 0 }` gave a constant flag from CSV, and the right one from Parquet.

**Cause.** Empty fields become nulls, which were missing without a look at `codes`.

**Fix.** The code `""` covers nulls in every format. A code such as `.a` is refused for a numeric column with nulls, which has lost it.
Cost: a Parquet export with nulls and such a code gets another digest.

**Test.** `test_code_for_the_empty_text_applies_in_every_format` in `tests/ingest/test_misreads.py`, and the next test.

An independent test of this fix, by a model, found that `NULL` and `NA` in a text file stayed missing, unlike a null in Parquet. They could mean
either, so with that code they must be declared.
