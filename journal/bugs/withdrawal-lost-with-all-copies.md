# Open: a withdrawal is undone if the site, its checkpoint and the cluster are all restored

**Found by** a review of the documents and the journal, by a model.

**Symptom.** After `site confirm-spending`, the withdrawn site offers its records again. A later restriction is lost in the same way.

**Cause.** No copy of the later commands remains ([site history](../site-history.md)).

**Fix.** None yet.

**Test.** `test_withdrawal_outlasts_a_restore_of_site_checkpoint_and_cluster` in `tests/site/test_open_rollback_limits.py` is an expected failure.
