# A few line breaks in an unused column slowed a text export

**Found by** an independent test, by a model.

**Symptom.** 15 million rows with a note, of which one in 1,000 has a line break, froze in 275 s as CSV and in 34 s as Parquet, on 3 busy cores.

**Cause.** One line break in a batch sent every field of that column through the check for stray quotes in Python.

**Fix.** Arrow selects the fields with a line break. `site check` of a million such rows takes 4.2 to 5.9 s, against 9.2 to 14.7 s.

**Cost.** None.

**Test.** No test of the time. The tests of stray quotes in `tests/ingest/test_text_files.py` cover the check.
