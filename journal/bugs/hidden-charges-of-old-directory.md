# Open: the coordinator can hide charges from an old site directory

**Found by** a review of the documents and the journal, by a model.

**Symptom.** A copy of a site without a current checkpoint charges a fit, although the original has spent the whole allowance.

**Cause.** Only the coordinator has the later ledger entries and commands, and it can omit them.

**Fix.** None yet.

**Test.** `test_hidden_entries_do_not_let_an_old_directory_spend_its_allowance_again` in `tests/site/test_open_rollback_limits.py` is an expected failure. A clone that runs through a restore has no test.
