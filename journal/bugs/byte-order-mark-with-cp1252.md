# A byte order mark under another encoding lost the first variable

Found by an independent test of earlier leads, by a model.

**Symptom.** 7 of 8 variables were frozen.

**Cause.** The mark was decoded as three letters of the first name.

**Fix.** The contradiction is refused.

**Test.** `test_export_is_refused_with_the_cause` in `tests/ingest/test_misreads.py`.
