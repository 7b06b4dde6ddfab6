# Open: rounded identifiers pass in a small export

**Found by** a review of the documents and the journal, by a model.

**Symptom.** Five identifiers of 16 digits that a spreadsheet has rounded to 15 are accepted, so known patients look new.

**Cause.** The check needs enough trailing zeros to exclude chance, and a few rows have too few.

**Fix.** None yet.

**Test.** `test_rounded_identifiers_of_a_small_export_are_refused` in `tests/ingest/test_open_bugs.py` is an expected failure.
