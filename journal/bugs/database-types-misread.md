# Typed database columns were misread

**Found by** an independent test, by a model.

**Symptom.** PostgreSQL's NUMERIC went through the parser for text, so a decimal comma made it 1,000 times larger. MONEY was read in cents, TIMESTAMPTZ in UTC, and an infinite date as a number.

**Cause.** The driver's arrays were written as they came, without their SQL type.

**Fix.** `column_types.py` gives each type one conversion. Any other type keeps only its name, so it is refused where it is read, and `SELECT *` still works. A timestamp gets the session's zone. Setting the session to the machine's zone was rejected, because it would change what a steward's own `CAST(... AS DATE)` means.

**Test.** `tests/ingest/test_column_types.py`.
