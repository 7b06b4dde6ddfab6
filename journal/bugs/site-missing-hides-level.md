# `missing` at the top of a mapping file hid a level

Found by an independent test of the file readers, by a model.

**Symptom.** `missing = ["N"]` made every `N` of a flag missing.

**Cause.** The exception compared texts with the declared levels only, while values also match as binary spellings, numbers and prefixes.

**Fix.** The exception uses the same equalities.

**Test.** `test_export_is_read_exactly` in `tests/ingest/test_misreads.py`.
