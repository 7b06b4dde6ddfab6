# Misspelled columns of `variables.csv` were dropped

Found by an independent test of earlier leads, by a model.

**Symptom.** `uper`, `derived_form` and `applies_when` had no effect.

**Cause.** Unknown columns were ignored.

**Fix.** One that resembles an absent column is refused.

**Test.** `test_dictionary_is_refused_with_the_cause` in `tests/ingest/test_misreads.py`.

**A later find** of an independent test, by a model: this fix refused `owner`, `user` and `labels`. A misspelling of a short name must now share a part with it, or
its first letter and a similarity of 0.8 (`test_dictionary_columns_that_are_unrelated_words_are_ignored`).
