# A study file's unit could differ from the dictionary's

**Found by** an independent test, by a model.

**Symptom.** Values in g/dL were accepted as g/L.

**Cause.** `check_study` compared only type, time and horizon.

**Fix.** It compares the units too.

**Test.** `tests/ingest/test_omop_extraction.py`.
