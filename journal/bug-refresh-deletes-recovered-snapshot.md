# On a new disk, a waiting refresh deleted the recovered snapshot

**Found by** an independent test of a site's recovery, by a model.

**Symptom.** The steward repeated the paid snapshot and a waiting refresh before `approve`. The refresh replaced the snapshot, and searches paused with `over_budget`. Without a checkpoint, `site ledger` also stated rho 0.

**Cause.** A new disk has no marker, and that was taken for a site without charges.

**Fix.** `snapshot` also reads the checkpoint, and fetches the ledger before it replaces an unapproved snapshot. If the site has a charge, the refresh waits for the approval. `ledger` asks the coordinator if the directory has never compared its ledger.

**Cost.** That `snapshot` waits up to 2 s for the coordinator. Without it and without a checkpoint, it warns and replaces the snapshot. In a new directory, `ledger` fails if the coordinator is unavailable, or its ledger may be incomplete after a restore.

**Tests.** `test_refresh_waits_on_a_new_disk_before_the_approval` and the next in `tests/site/test_lost_cohorts.py`.
