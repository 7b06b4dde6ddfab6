# After lost charges, an unchanged export was released with new noise

**Found by** an independent test, by a model: `tests/cases/operator/random_commands.py`, and then `lost_charges_give_new_noise.py`.

**Symptom.** A site lost its disk, and the cluster was restored from before the site's answers. After `site recover` and `confirm-spending`, the same records had another cohort id and independent noise.
The two releases took 0.625 and 0.543 of one quarter's noise floor.

**Cause.** The deduction lowers the lifetime budget. A changed budget reprices an export that has answered nothing, and by the remaining ledger this one had not.

**Fix.** `LowerBudget` divides the budget itself, with the export in service at its present price, so no later `AdvanceDate` sees changed options. The site repeats the same answers.

**Cost.** The repeated answers are charged at the old price (0.125 instead of 0.109), beside the deduction.

**Not done.** A copy of the ledger beside the checkpoint would make this recovery free, and would also keep the floor shares of lost charges, which a *changed* export of that quarter can still use again.
It needs a new stored format. The lifetime budget holds without it.

**Test.** `test_export_whose_charges_are_lost_keeps_its_noise` in `tests/site/test_rolled_back_site.py`. Two tests used `LowerBudget` to get a lower price, and now use an approval of the same budget.

**Open.** `test_changed_export_after_lost_charges_stays_within_the_floor` in `tests/site/lifecycle/test_lost_charges.py` is an expected failure for the changed export.
