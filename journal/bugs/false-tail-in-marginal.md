# Noise can give a marginal a false tail

Found while measuring the coverage of [effects](../fitted-effects.md).

**Symptom.** In `slope_shift` with seed 201 and 60,000 records a site, one site's 99.9% quantile of `lab_01` is 49. Without noise it is 21.

**Cause.** The noise of an empty bin can exceed the histogram's threshold of 4 standard deviations.

**Fix.** The released bytes stay. Effects [read the quantiles](../effect-tails.md) without such a tail, so the cohort keeps its estimate.

**Tests.** `test_noise_gives_no_false_tail`, and the first two in `tests/effects/test_tails.py`.
