# Misspelled `time`, `horizon` and `cut_points` columns were ignored

**Found by** an independent test, by a model.

**Symptom.** A count lost its follow-up time without a message.

**Cause.** They were not among the columns that the check for misspellings knows.

**Fix.** They are, and so are long forms such as `time_column`.

**Test.** `tests/ingest/test_column_types.py`.
