# A superscript was read as a digit

Found by an independent test of the file readers, by a model.

**Symptom.** 10⁵ became 105.

**Cause.** Unicode folding ran before the parsing.

**Fix.** A number with such a character is refused.

**Test.** `test_export_is_refused_with_the_cause` in `tests/ingest/test_misreads.py`.
