# A mapping file inside a directory export was ignored

Found by an independent test of the file readers, by a model.

**Symptom.** Values stayed in the site's unit.

**Cause.** The walk skipped `.toml` files as metadata.

**Fix.** A mapping file in the directory is refused unless it equals the one in use.

**Test.** `test_export_is_refused_with_the_cause` in `tests/ingest/test_misreads.py`.
