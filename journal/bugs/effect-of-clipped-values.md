# Intervals missed by 14 half-widths for extreme laboratory values

Found by an independent test of the statistics, by a model.

**Symptom.** The effect of an infarction on troponin was 0.38 (0.34 to 0.42) for 0.99.

**Cause.** Sites clip a value at 4 deviations. The allowance was the clipped share of the overall variance, although the exposed patients
lie wholly in the clipped range.

**Fix.** The clipped part of the value is regressed on the features, which gives its share s of the pair's covariance. The interval widens
by 4 s² of the estimate, up to 70%. From s = 2/3 there is no estimate in units, and the correlation's sentence says why. The answers do not hold
the size of those values, so only a new answer version could give the estimate.

**A rare exposure that holds the highest values,** found in a sweep of this limit: 1.43 was reported as 1.03 (0.97 to 1.10). Values beyond the outermost quantile did not count as clipped. The outer 0.3% now do.
Of 36 log-normal studies, 4 missed before. None misses on that seed and two others.

**Tests.** `test_difference_that_comes_from_clipped_values_is_left_out` and `test_difference_for_a_rare_exposure_that_holds_the_highest_values` in `tests/effects/test_validity.py`.
