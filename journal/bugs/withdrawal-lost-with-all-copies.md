# Open: a withdrawal is undone if the site, its checkpoint and the cluster are all restored

**Found by** a review of the documents and the journal, by a model.

**Symptom.** After `site confirm-spending`, the withdrawn site offers its records again. A later restriction is lost in the same way.

**Cause.** No copy of the later commands remains ([site history](../site-history.md)).

**Why no fix is possible.** Let all three backups date from time T. After the restore, every byte that the site and the cluster can read is the same whether or not the steward withdrew after T.
Without the withdrawal the site must resume, so no rule on that state can keep it withdrawn. Only the steward knows, and the site already offers nothing until the steward runs `site confirm-spending`.
Requiring a new `site approve` as well would ask the same person the same question twice.

**Test.** `test_withdrawal_outlasts_a_restore_of_site_checkpoint_and_cluster` in `tests/site/test_open_rollback_limits.py` is an expected failure.
