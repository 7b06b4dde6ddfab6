# A command could not read a ledger that the service was creating

**Found by** CI.

**Symptom.** `test_spending_survives_a_new_cluster_a_lost_disk_and_a_new_secret` failed once on a busy machine, with "database is locked". `site status` at the first start of a service could fail in the same way.

**Cause.** Both connections switched the new file to a write-ahead log. That statement upgrades a read lock, and SQLite then fails at once instead of waiting for its timeout.

**Fix.** `open_database` repeats the statement until the same timeout, and takes the write lock before it creates the schema.

**Test.** `tests/privacy/test_database.py`.
