# A database URL without a password was refused

**Found by** an independent test, by a model.

**Symptom.** `postgresql://host:5432/cdm?user=steward@server` "has a password".

**Cause.** The pattern took the port, up to the @, for one.

**Fix.** A port that a database name and parameters follow is removed before the match.

**Test.** `test_at_sign_in_a_parameter_is_no_password` in `tests/ingest/test_database_commands.py`.
