# A disk recovery postponed the merge

**Found by** a review of the code, by a model.

**Symptom.** A site that had grown by 60% recovered its disk 100 nights after the additions, and did not merge.

**Cause.** The schedule counted from the repeated commands.

**Fix.** It takes the time of an addition's first charge in the ledger, if that is earlier. The wait for absent additions still counts from the commands.

**Cost.** A clock that was behind at that charge brings a release forward, within the snapshot's budget.

**Test.** `test_recovery_on_a_new_disk_does_not_postpone_a_merge` in `tests/site/test_lost_cohorts.py`.
