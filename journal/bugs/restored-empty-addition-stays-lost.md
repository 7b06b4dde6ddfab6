# A restored empty addition could not be recovered again

**Found by** an independent test of sites, by a model. It is a regression of an earlier fix, and was never released.

**Symptom.** A site with an unapproved column recovered from a lost disk without repeating an empty export, and later lost `cohorts/`. That export and every new `--add` were then refused, because an addition was lost.

**Cause.** The addition was restored from the ledger with only the approved columns. A lost addition is compared in all columns of the export, so the digests differed.

**Fix.** The restored entry lists the unapproved variables under `omitted_names`. An empty export renews the matching lost addition with the fewest such names. Cost: none.

**Failed attempt.** With `omitted_names` alone, an empty export without the unapproved column took the restored entry, and the other export matched none.

**Test.** `test_restored_empty_addition_is_recovered_after_a_loss_of_the_cohorts` in `tests/site/test_empty_additions.py`.
