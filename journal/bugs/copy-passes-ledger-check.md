# After a restore, a copied site or an abandoned checkpoint passed the ledger check

**Found by** an independent test of backups and recoveries, by a model. The last two triggers are from a search for the same mistake.

**Symptom.** The cluster and a site were both restored. The site released rho 0.28 of a budget of 0.2, and its ledger stated 0.19.

| Trigger | Cause | Fix |
|---|---|---|
| The separate checkpoint was lost, and `enrol` wrote a new one | The test for a copy read only the checkpoint in `state/` | A directory is a copy unless either checkpoint is the file that its marker names |
| The backup ran during a search | A checkpoint ahead of the marker counted as a crash | The same |
| `enrol` had repaired `site.json` | It dropped the checkpoint's path, and the abandoned file stayed trusted | It takes the path from the copy in `cohorts/` |
| The checkpoint had been moved | The earlier file stayed trusted | `enrol` marks it as unconfirmed |
| A copy without `ledger.sqlite` got its first `--checkpoint` | The checkpoint in `state/` became a trusted one | Only a separate checkpoint passes on its confirmation |

**Cost.** A site that crashed between writing its checkpoint and its marker, and is still down at a restore, needs `--assume-ledger-complete` unless it has a separate checkpoint.

**Not covered.** `enrol` in an empty directory cannot know of a checkpoint that the steward omits. That file is then like a [copied one](hidden-ledger-entries.md).

**Still open.** A second independent test, by a model, moved the checkpoint while its disk was unmounted, and later restored the site and the cluster. The site released rho 0.303 of a budget of 0.22. `enrol` cannot mark that file, and no restored file shows the move. It now warns the steward to delete the file, which is no fix. A refusal was rejected, because an unmounted disk looks like a failed one, which the steward must be able to replace. `test_checkpoint_that_was_unmounted_during_its_move_is_not_trusted` is an expected failure.

A third test, by a model, found that `site ledger` states only an old copy's charges after a restore, although the service refuses to start. Checking every copy would make the command fail offline, and was not tried.
`test_ledger_report_of_an_old_copy_does_not_understate_the_spending_after_a_restore` is an expected failure.

**Tests.** `test_incomplete_copy_is_not_trusted_after_a_restore` and the next two in `tests/site/test_restored_coordinator.py`.

**Since 0.7.0,** [the site's history](../site-history.md) replaces this mechanism. The cases above are fixed, apart from the limits that it lists.
