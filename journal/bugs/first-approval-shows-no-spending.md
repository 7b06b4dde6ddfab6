# The first approval in a new directory showed "Spent: rho 0"

**Found by** a review of the steward's commands, by a model.

**Symptom.** A site that had spent rho 0.075 enrolled with a new secret. `approve` showed no spending and 7 remaining refreshes. The service still kept to the budget.

**Cause.** Only a later approval fetched the ledger.

**Fix.** The first does too. Cost: without a coordinator it waits 2 s, and warns.

**A regression,** from a reading of the fix. A declined approval left an empty ledger, which `--add` took for a lost approval, so a repeated addition omitted new columns. It now looks for a charge
(`test_addition_gains_a_column_after_a_declined_first_approval`).

**Test.** `test_first_approval_under_a_new_secret_shows_the_earlier_spending` in `tests/site/test_steward_commands.py`.
