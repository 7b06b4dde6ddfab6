# OMOP tables that break a rule lost patients and events

**Found by** an independent test, by a model.

**Symptom.** Overlapping or adjoining periods, periods without an end and an empty `concept_ancestor` gave fewer patients or events without a warning.

**Cause.** The query relied on rules that nothing checked.

**Fix.** `table_rules.py` counts the rows that break each, and refuses the extract.

**Cost.** One more scan of `person`, `death` and `observation_period`.

**Test.** `tests/ingest/test_omop_extraction.py`.
