# A copy of `ledger.sqlite` had no entries

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The documented remedy, restoring that file, failed.

**Cause.** The entries of a running site were still in SQLite's write-ahead log.

**Fix.** Each commit is followed by a checkpoint of that log.

**Cost.** One more sync for each ledger entry.

**Test.** `tests/site/test_steward_decisions.py`.
