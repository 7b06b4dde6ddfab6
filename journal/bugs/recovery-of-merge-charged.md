# A search during the recovery of a merge charged the first cohort

**Found by** an independent test of the steward's commands, by a model.

**Symptom.** A site had paid only for a merge, and lost `cohorts/`. A search before its last `--add` raised the spent rho from 0.205 to 0.303.

**Cause.** While additions are lost, the site offers its paid releases and the first cohort, paid or not.

**Fix.** In that case the first cohort only repeats its paid answers.

**Cost.** Until the recovery ends, searches exclude that site as `snapshot_changed`, or pause if it is needed for the quorum.

**Test.** `test_search_during_the_recovery_of_a_merge_is_not_charged` in `tests/site/test_repeated_snapshots.py`.

**After a loss of the whole disk,** `site.json` lists no lost addition, and the first cohort was still charged. Found by a review of the fix, by a model. The ledger shows that charged additions are absent, so the
site now waits for them until 14 nights after its last `snapshot` or `--add`. Cost: a site that has paid only for a merge, and drops its additions with `--replace`, is excluded for those nights.
Test: `test_search_during_the_recovery_of_a_merge_on_a_new_disk_is_not_charged`.
