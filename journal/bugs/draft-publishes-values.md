# `dictionary draft` copied one patient's values into the public dictionary

Found by an independent test of the file readers, by a model.

**Symptom.** The draft held the parity 17, 90 dates, unused levels of a factor, and a patient's row as names.

**Cause.** Only categorical texts had the threshold of 10 rows. Dates needed separators. The header was the line with most texts.

**Fix.** The threshold covers every level. More spellings of dates are known. A header is refused if a name is among its column's values, or
an earlier line is a full row. Cost: a column such as `female` with the value `female` needs `columns` in the mapping file.

**Test.** `test_draft_names_no_rare_value_and_no_date` in `tests/ingest/test_misreads.py`, and the next test.
