# The checker accepted a fit that failed for an undocumented cause

**Found by** an independent test, by a model.

**Symptom.** A fit whose commit raised `InputError` passed `check_fit_completion`. In 0.10.0 such a fit stayed `running`, which the checker reported.

**Cause.** The check accepted the new state `failed` with any `detail` but that of the retry limit.

**Fix.** It accepts only a lost quorum, a lack of convergence, and sums that the count gate withholds.

**Test.** `test_fit_may_fail_only_with_a_permitted_cause`.
