# Exports that answered nothing use up the corrections

**Found by** an independent test's lead, by a model.

**Symptom.** After 24 changed snapshots without a search, a yearly site has no budget for a correction.

**Cause.** Each offered export has released its noisy counts, and commits 5% of its price for them. That share bounds their precision on a total, and is far above their rho.

**Fix.** Open, and not attempted. A lower share needs a new bound for the noise floor.

**Test.** `test_unanswered_exports_leave_the_correction` is expected to fail.
