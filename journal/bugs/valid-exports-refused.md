# Valid exports were refused

Found by an independent test of the file readers, by a model.

**Symptom.** A SAS text cut inside a character, a line break in a column name, a zipped SAS file, empty parts of Spark and Hive, a table of
codes for a continuous variable, and R's `NA` beside a variable `Na`. A repeated Parquet column ended the draft in a traceback.

**Cause.** Each reader assumed the common form: it decoded every SAS column, split lines before quotes, took a zip for text, and compared
names ignoring case.

**Fix.** Each is read, and the repeated column is named. A SAS file in US-ASCII or with a far Stata date in another column is read too.

**Test.** `test_export_is_read_exactly` in `tests/ingest/test_misreads.py`, and the tests of SAS texts, of `Na` and of the repeated
column.
