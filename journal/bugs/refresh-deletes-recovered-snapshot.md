# On a new disk, a waiting refresh deleted the recovered snapshot: partly fixed

**Found by** an independent test of a site's recovery, by a model.

**Symptom.** The steward repeated the paid snapshot and a waiting refresh before `approve`. The refresh replaced the snapshot, and searches paused with `over_budget`. Without a checkpoint, `site ledger` also stated rho 0.

**Cause.** A new disk has no marker, and that was taken for a site without charges.

**Fix.** `ledger` asks the coordinator if the directory has never compared its ledger. **Cost:** it then fails if the coordinator is unavailable, or its ledger may be incomplete after a restore and `--assume-ledger-complete` was not given.

**Failed attempt.** On a new disk with any charge, a second export waited for the approval. A further independent test, by a model, froze a wrong export first: even `--replace` then kept it, and the site
approved its columns or served its values. That is worse, so it is undone. Before the approval, no cohort has an id that shows which export is paid for.

**Open.** The steward must approve before repeating a waiting refresh, or repeat the paid exports.

**Tests.** In `tests/site/test_lost_cohorts.py`: `test_refresh_waits_on_a_new_disk_before_the_approval`, an expected failure, the next, and `test_wrong_first_export_can_be_replaced_on_a_new_disk`.

**Since 0.7.0,** [the site's history](../site-history.md) replaces this mechanism. The cases above are fixed, apart from the limits that it lists.
