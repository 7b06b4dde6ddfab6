# An effect was 15 times too small where the outcome exists for part of the exposure's range

Found by an independent test of the statistics, by a model.

**Symptom.** `effect age ogtt_glucose` gave 0.052 for 0.80, with a narrow interval. The outcome exists only for pregnant patients.

**Cause.** The covariance came from the pair's records, and the variance of age from all records. Only binary variables were corrected.

**Fix.** `effects/restriction.py` tilts each variable's marginal until its features have the means that the moment answer gives for the
pair's records, and updates the other covariances by the selection formula. The noise of the recovered variance enters the interval.

**Failed attempts.** Updating with all features of every shifted variable made a covariance of 0.8 into 2.3 at the second variable, and
gave a slope of 0 for 2. Updating along each variable's value alone left the first variable's higher features inconsistent. Now the
variable with the largest shift uses all features, and later ones their value. Without the variance's noise, a range of a fiftieth of the variance gave 44 for 60.

**Cost.** Such a narrow range is now refused at sites where the noise is too large.

**Test.** `test_outcome_that_is_recorded_for_part_of_the_range_of_age` in `tests/effects/test_validity.py`.
