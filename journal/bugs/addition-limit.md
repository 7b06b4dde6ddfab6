# The limit was 399 additions

**Found by** an independent test of untried leads, by a model.

**Symptom.** The 400th was refused.

**Cause.** The limit of 400 counted the first cohort.

**Fix.** It is 401 cohorts.

**Test.** `tests/site/test_cohort_identity.py`.
