# Many continuous covariates inflated an effect

Found by an independent test of the effects' fixes, by a model. Release 0.4.0 has it too.

**Symptom.** Given 30 irrelevant laboratory values, at 10 sites of 50,000 records, a slope of -8 was -8.6 (-9.1 to -8.1).

**Cause.** The privacy noise on a covariance enters the explained variance as a square, so every site's residual variance of the exposure was too small.

**Fix.** `estimate_explained_noise` adds that expectation back, as the search's tests do, also for the extrapolated higher degrees.
In a sweep with 30 covariates, the largest error of a slope of 0.8 at those sites fell from 0.09 to 0.04. No cost is known.

**Failed attempts.** Counting the noise among the covariates for all of their features overcorrected: given 200 levels, -0.5 became -0.3.
Leaving it out kept an error of 0.04 for a true 0.

**Test.** `test_noise_of_many_covariates_does_not_inflate_a_slope`.

**Replaced in 0.8.0.** Adjusted effects now come from [fitted models](../fitted-effects.md), and no longer from the moments. The tests remain.
