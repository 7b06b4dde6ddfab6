# A continuous variable with few values broke the floor in a small cohort

**Found by** a review, by a model.

**Symptom.** At 2,500 to 30,000 records, the cell of a rare value got up to 237 times the moments' share of the floor.

**Cause.** The site looked for ties in its quantiles, which a coarse grid smears.

**Fix.** In answer version 5, a marginal has few values until a noisy count of its tied records, or its histogram, excludes that. Such variables get smaller features in studies of few variables, as they already did in large cohorts. See [the journal](../answer-versions.md#few-values-in-a-small-cohort).

**Test.** `test_isolated_value_of_a_small_cohort_stays_within_the_floor`.
