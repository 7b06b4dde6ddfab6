# A query changed its meaning on a database that is not UTF-8

**Found by** an independent test, by a model.

**Symptom.** On WIN1252, a literal with an umlaut matched no row.

**Cause.** The session inherited the database's encoding, while the driver sends UTF-8.

**Fix.** The session sets `client_encoding`.

**Test.** `tests/ingest/test_column_types.py`.
