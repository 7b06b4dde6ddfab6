# A hazard ratio is biased if the baseline hazard changes with time

Found while writing the tests of fitted effects, by a model.

**Symptom.** With a Weibull hazard of shape 0.6, the fitted hazard ratio misses the true 0.75.

**Cause.** The fit is a Poisson model with the follow-up time as its exposure, so it takes the baseline hazard to be constant. Groups with different lengths of follow-up then average different parts of a falling hazard.

**Fix.** A fit estimates [a piecewise baseline](../baseline-hazard.md). The search's regression has a constant one, so its result is now called a rate ratio.

**Tests.** `test_hazard_ratio_allows_for_a_baseline_hazard_that_falls` in `tests/effects/test_measures.py`, and `tests/effects/test_baseline_hazard.py`.
