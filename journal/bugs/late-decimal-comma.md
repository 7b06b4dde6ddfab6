# `1.234` was read as a fraction in a file with decimal commas

Found by an independent test of the clients and connectors, by a model.

**Symptom.** Birth weights were 1,000 times too small in Stata files, and wherever the first 1,000 rows had no comma.

**Cause.** SAS and Stata texts were not sampled, and a later comma did not contradict the inferred point.

**Fix.** They are sampled, and a number with the other mark is refused. Cost: a file that mixes marks only after its first rows needs
`decimal_mark` and a correction.

**Test.** `test_decimal_mark_of_other_texts_applies_in_every_format` in `tests/ingest/test_misreads.py`.
