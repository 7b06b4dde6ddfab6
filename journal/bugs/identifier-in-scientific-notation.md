# `--add` accepted a known patient spelled `1e+05`

Found by an independent test of the file readers, by a model.

**Symptom.** The patient was in two cohorts.

**Cause.** Identifiers were normalized for `.0` and leading zeros only.

**Fix.** R's spelling, which has a plus sign, is expanded. `12e5` stays a text. Cost: a snapshot that was frozen with that spelling knows
those patients under the old hash until its refresh.

**Test.** `test_identifier_in_scientific_notation_is_the_same_patient` in `tests/ingest/test_misreads.py`.
