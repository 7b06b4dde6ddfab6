# A few missing values shrank a free effect

Found by an independent test, by a model (`few_missing_values_shrink_free_effect.py`).

**Symptom.** With a quarter of the 1% treated patients lacking the outcome, a difference of -50 was -38 (-47 to -30).

**Cause.** Without a mask, the moments take a missing value for an average one. With a mask, `restrict_to_pair` corrects the exposure's variance only if the change exceeds four deviations of one cohort's noise, and all cohorts share the error that remains.

**Fix.** With a mask, the change is pooled over the cohorts, and corrects the slope. Without one, the bound that is further from the null allows for the most missing values that a site takes for 0. See [hidden-records](../hidden-records.md).

**Cost.** That bound moves for a strong effect of or on a rare level. No test of the null changes.

**Test.** `test_few_missing_values_among_the_exposed_do_not_shrink_a_free_effect`.
