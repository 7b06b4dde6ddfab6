# A hazard ratio is biased if the baseline hazard changes with time: open

Found while writing the tests of fitted effects, by a model.

**Symptom.** With a Weibull hazard of shape 0.6, the fitted hazard ratio misses the true 0.75.

**Cause.** The fit is a Poisson model with the follow-up time as its exposure, so it takes the baseline hazard to be constant. Groups with different lengths of follow-up then average different parts of a falling hazard.

**Why it stays.** A piecewise constant baseline needs each interval's event indicator, which is a product of the response and a function of time. The family query has no such response, and it needs its own argument for the noise floor.

**Test.** `test_hazard_ratio_allows_for_a_baseline_hazard_that_falls` in `tests/effects/test_measures.py`, an expected failure.
