# Additions waited for ever after one of their pool was removed

Found by an independent test of the fixes to a site's cohorts, by a model.

**Symptom.** After `snapshot --replace` and three of four pooled additions, those three were still waiting 40 days later.

**Cause.** The planner took every subset of a snapshot's charged cohorts for a recovery, without a time limit.

**Fix.** The wait ends 14 days after the last `--add`. A paid release counts towards the 7 of its remaining members. If paid releases and open quotas
together could still pass the snapshot's part for some patient, only the offered cohorts stay answerable, each with what its patients have left.

The same count and limit cover a pool of release 0.3.0 with a repeated member. It cannot be served again, and its replacement was not counted: with every
quota used, a patient paid 0.256 of the snapshot's 0.2. The replacement is still charged once, now within the 0.2.

**Cost.** The remaining additions pay for one more release. If they have too little left, the graph lists them as waiting for budget.

**Rejected.** A time limit alone would exceed the part. A new snapshot index would spend a refresh without a command from the steward.

**Test.** `test_additions_that_remain_after_a_replacement_are_released` in `tests/site/test_kept_additions.py`, and `tests/site/test_release_plan.py`.
