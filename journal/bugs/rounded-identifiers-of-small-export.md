# Open: rounded identifiers pass in a small export

**Found by** a review of the documents and the journal, by a model.

**Symptom.** Five identifiers of 16 digits that a spreadsheet has rounded to 15 are accepted, so known patients look new.

**Cause.** The check needs enough trailing zeros to exclude chance, and a few rows have too few.

**Why it stays.** One valid identifier in 10 ends in a zero, so five rounded rows have the bytes of one valid export in 100,000, and one rounded row those of one in 10. A lower threshold only trades this error for refusals of nightly additions.
Hashing the ten identifiers that round to the given one, and looking for a known patient among them, does not help: with sequential identifiers, every new patient has known neighbours.

**Test.** `test_rounded_identifiers_of_a_small_export_are_refused` in `tests/ingest/test_open_bugs.py` is an expected failure.
