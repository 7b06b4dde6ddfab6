# An adjusted effect keeps the confounding by an interaction: open

Found by an independent test of the clients, by a model.

**Symptom.** Age raises a treatment and lowers bone density in women only. Given age and sex, a difference of +1.0 is -1.21 (-1.34 to -1.08).

**Cause.** The fit is additive, and so has the bias of a pooled regression without the product of age and sex.

**Why it stays.** The bias is the product of two covariances: those of the exposure and of the outcome with age times sex. Each is a product of three variables, and the moment answers have products of two.
An additive population with an effect of -1.21 has the same covariances. A fixed allowance that covered this case would be 17 times the interval's half-width, for every adjusted effect.
Row-level regressions could measure the product, but `effect` reads only stored answers and spends no budget. No code was changed.

**Test.** `test_confounding_by_an_interaction_of_two_covariates_is_covered` in `tests/effects/test_distributions.py`, an expected failure.
