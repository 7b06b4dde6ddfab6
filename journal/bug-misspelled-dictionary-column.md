# Misspelled columns of `variables.csv` were dropped

Report: leads 12. Found by an independent test of earlier leads, by a model.

**Symptom.** `uper`, `derived_form` and `applies_when` had no effect.

**Cause.** Unknown columns were ignored.

**Fix.** One that resembles an absent column is refused.

**Test.** `test_dictionary_is_refused_with_the_cause` in `tests/site/data/test_misreads.py`.
