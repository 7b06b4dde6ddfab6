# The offer outgrew its limit

**Found by** an independent test of untried leads, by a model.

**Symptom.** With 2,000 long names and 45 additions the site stayed offline.

**Cause.** The offer repeated every name for each frozen cohort.

**Fix.** Waiting and pooled additions list no names.

**Test.** `tests/site/test_cohort_identity.py` (`test_offer_names_no_column_of_a_small_addition`).
