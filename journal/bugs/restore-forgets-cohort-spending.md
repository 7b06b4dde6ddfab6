# After a restore, the charges of a newer snapshot were not counted

Found by an independent test of the operator's tools, by a model.

**Symptom.** `/v1/sites` showed 0 for cohorts that had spent 0.075, and `--dry-run` showed full quotas. The ledgers were right.

**Cause.** A site resends its ledger before its offer, and the state ignored charges of cohorts that it did not know yet.

**Fix.** While a site's ledger is unconfirmed, such charges are kept in `unoffered_spending`, and the cohort starts with them when it is offered.

**Test.** `test_restored_state_counts_the_charges_of_a_cohort_that_is_offered_after_its_ledger`.

**A refresh had the same fault.** A site charges a cohort's schedule round before it offers the cohort, so `spent_rho` was 0.4% too low. From state format 8, every charge of an unoffered cohort is kept.
Some of those cohorts are never offered, so only the newest 1,024 of a site stay. `test_charge_before_the_offer_of_a_refresh_counts_for_its_cohort` covers it.
