# A DuckDB file with the name of its schema was refused

**Found by** an independent test, by a model.

**Symptom.** `--omop cdm.duckdb --schema cdm` failed as ambiguous.

**Cause.** The query named no catalog.

**Fix.** It does.

**Test.** `tests/ingest/test_omop_extraction.py`.
