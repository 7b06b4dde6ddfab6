# Noise can give a marginal a false tail: open

Found while measuring the coverage of [effects](../fitted-effects.md).

**Symptom.** In `slope_shift` with seed 201 and 60,000 records a site, one site's 99.9% quantile of `lab_01` is 49. Without noise it is 21.

**Cause.** The noise of an empty bin can exceed the histogram's threshold of 4 standard deviations.

**Why it stays.** A fix changes released bytes. Free effects leave such a cohort out.

**Test.** `test_noise_gives_no_false_tail` is an expected failure.
