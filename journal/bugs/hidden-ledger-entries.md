# A coordinator that hides entries lets a wiped site spend again

Known from a reading of the [restore's design](../restore.md). It stays open for a lost disk and for a clone. The refund after a restore has [its own entry](restore-refunds-charges.md).

**Symptom.** A site spent its budget of 0.08 and lost its disk. The test's coordinator served only the ledger's first entry, and the site released rho 0.0815 in all.

**Cause.** Signatures and the hash chain show that a ledger is a prefix of the true one, not that it is whole.

**Fixed for a lost `state/`.** The [marker](restore-refunds-charges.md) outside it exposes the prefix: `test_hidden_entries_are_detected_after_a_loss_of_the_state_directory`.

**Why no fix is possible without other state.** The site has its secret, its records and a validly signed prefix. That is exactly its state after a disk loss at the time of that prefix,
when it must resume. Refusing both would end a site's part in the study at any disk loss. A clone is in the same position, and so are two clones that serve two restores of one backup: each cluster shows a valid prefix. Only state that survives and that the coordinator does not control
tells the histories apart. That is the checkpoint, and a site cannot choose another disk for it by default.

**Failed attempt.** Summaries are deterministic, so repeating them releases nothing new. In a trial, the wiped site therefore refused every unpaid row-level query. The total above fell to 0.078.
But when the coordinator hid a whole earlier snapshot, it was 0.153 of 0.08. And every honest disk loss would end the site's row-level tests, which changes graphs.

**Tests.** `test_hidden_entries_do_not_let_a_wiped_site_exceed_its_budget` is expected to fail, and so is `test_clone_at_a_restored_cluster_does_not_spend_again` if the clone has a copy of the checkpoint. With a checkpoint,
`test_checkpoint_exposes_a_coordinator_that_hides_entries_from_a_wiped_site` passes.

**Since 0.7.0,** [the site's history](../site-history.md) replaces this mechanism. The cases above are fixed, apart from the limits that it lists.
