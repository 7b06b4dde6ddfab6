# A site that was invited again after a restore showed no spending

Found by an independent test of the operator's tools, by a model.

**Symptom.** `/v1/sites` showed 0 for a cohort that had spent 0.075, and `--dry-run` stated rho 0.125 instead of 0.05. The ledger was right.

**Cause.** [The earlier fix](restore-forgets-cohort-spending.md) kept the charges of unoffered cohorts only for sites in the backup.

**Fix.** They are also kept for a site that has not offered a cohort yet. It has no cost.

**Test.** `test_restored_state_counts_the_charges_of_a_cohort_that_is_offered_after_its_ledger[False]`.
