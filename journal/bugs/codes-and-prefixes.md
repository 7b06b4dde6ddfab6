# `codes` and `prefixes` gave the wrong level

Found by an independent test of the file readers, by a model. Another found the others.

**Symptom.** The diagnosis 0412 matched the code 412. Undecodable text fell to the default prefix, `g5` overwrote `G5`, and the prefix
`250.0` never matched a float column.

**Cause.** Numbers matched before prefixes, and the default prefix took whatever was left.

**Fix.** A text with a leading zero follows its own prefix, and is refused if only the default one applies. The other three are refused with
the cause.

**Test.** `test_export_is_read_exactly` in `tests/ingest/test_misreads.py`, `test_export_is_refused_with_the_cause` and
`test_code_that_a_numeric_column_has_lost_is_refused`.
