# A negative noisy total made every cohort's estimate NaN

Found by an independent test, by a model (`negative_noisy_total_refuses_effects.py`, `negative_noisy_total_blocks_results.py`).

**Symptom.** With one small site, `effect` refused a slope that two large sites determine, and a categorical pair raised `LinAlgError`.

**Cause.** `read_moments` floored the pair counts but not the total, whose square root was then taken. The cohort's weight was 0, but 0 times NaN spread to the mean and to all variances.

**Fix.** The total has the same floor, and the mean reads only cohorts with a weight. It has no cost.

**Test.** `test_negative_noisy_total_of_one_cohort_leaves_the_effects_of_the_others`.
