# A lowered budget hung the site

**Found by** an independent test of the site and the steward's tools, by a model.

**Symptom.** After an addition the service never polled again, so `--no-evidence` did not arrive. Reading the code showed that a still lower budget
also dropped paid additions from the offer.

**Cause.** The plan and the ledger judged a count's cost differently, and the agent retried without end.

**Fix.** The plan asks the accountant about every count and every new release. If one is refused, the site offers what it has paid for, and the rest
waits for budget.

**Failed or rejected.** The first version fell back without charging the counts, although the choice had read them. It now checks the counts first,
and charges them whichever plan follows.

**Test.** `tests/site/test_steward_decisions.py`.
