# An outcome with a nonzero detection limit had "too few records"

Found by an independent test of the analyst's tools, by a model.

**Cause.** The noise hid the outcome's variance, and the cohort was dropped, although a slope needs that variance only for its sampling error.

**Fix.** A slope uses an upper bound instead. For a true 0.60, noise draws gave 0.54 to 0.66 with margins of 0.29 to 0.51, or else a refusal for clipped values. The messages name the privacy noise.

**Second fix,** after a review of that test, by a model. With 97% of the values at the limit, 0.23 was reported as 0.10 (0.09 to 0.11). One site's noisy quantiles missed the tail, so it seemed precise and unclipped,
while the others' coefficients of up to 85 made them imprecise. The polynomials now have a ridge, and the clipped share is the mean over all records. Limits of 1.5 and 3 always gave an estimate
in the tests; limits of 5 and 8 give a covering interval, or only the correlation with the reason.

**Tests.** `test_outcome_whose_values_are_mostly_at_a_nonzero_detection_limit` and the next.

**An exposure at a limit** also had "too few records", found by an independent test of the clients, by a model. With the ridge, it gets a slope, or the correlation and a note on clipping.
Of five such exposures, three get no slope for a numeric outcome: ties give a small scale, so a site clips their extreme values. Only other features at the sites could keep those. Subtracting the limit in the export avoids it.
An exposure that the covariates fix is now refused with that cause (`test_exposure_that_is_mostly_at_a_limit_is_refused_for_its_clipping` and the next test).

**Third fix.** In release 0.8.0, a limit of 8 gave 0.11 (0.05 to 0.18) for a true 0.23. The clipped share is now [bounded from the moments](../effect-tails.md), and a fit gives the difference.
The tests are `test_outcome_whose_values_above_the_detection_limit_are_mostly_clipped` and `test_fit_estimates_a_difference_above_a_detection_limit`.
