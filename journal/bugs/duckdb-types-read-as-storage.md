# DuckDB's BIT and large UHUGEINT values were misread (partly open)

**Found by** an independent test, by a model.

**Symptom.** A BIT column was read as its storage bytes, so a catch-all level took all 3,000 rows. A UHUGEINT from 2^127, about 1.7e38, is read as a negative number.

**Cause.** The allowlist saw only the Arrow type, which is binary for BIT and a signed decimal for UHUGEINT.

**Fix.** It also gets DuckDB's own type names, and refuses BIT and GEOMETRY by name.

**Open.** UHUGEINT is unchanged. `md5_number` returns it, so it can be a pseudonym. Correcting its sign, or refusing it so that the steward casts it, would change half of the identifiers, and `--add` would take those known patients for new. No measurement is that large.

**Cost.** A query must cast a BIT that a variable reads.

**Test.** The last two in `tests/ingest/test_column_types.py`; the second is an expected failure.
