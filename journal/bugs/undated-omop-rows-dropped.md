# OMOP rows without a valid date were dropped silently

**Found by** an independent test, by a model.

**Symptom.** With 40% of the conditions undated, 1,000 events became 600. An undated index record or cohort entry lost its patient, and an entry that ends before it starts lost all outcomes. No warning appeared.

**Cause.** The query compares dates, and no table rule covered these. A file that is loaded into DuckDB has no NOT NULL constraints.

**Fix.** `table_rules.py` counts such rows and refuses the extract. It counts only rows with a concept or `cohort_definition_id` of the study, so a defect elsewhere refuses nothing.
A patient without a row in `person` or an observation period is still left out: row-level security removes patients that way, and the manual requires an observation period.

**Cost.** One more scan of each table that the study reads. With 200,000 patients on PostgreSQL and 3 busy cores, the extraction took 8.5 to 14.3 s, against 9.6 to 11.1 s. A site with such rows must correct or hide them.

**Test.** `test_row_without_a_valid_date_is_refused_with_a_count` and the next in `tests/ingest/test_omop_extraction.py`.
