# Profiles within the noise left edges unresolved

**Found by** a benchmark run during this release's development, by a model.

**Symptom.** In the development generator's study of 300 variables and seed 201, the clear `adjacent` edges fell from 84.9% to 77.5%.

**Cause.** Five sparse variables had profiles with the information of 1 to 19 records. Their noise was larger than its model, and that excess counted as a residual with 14 to 72 times the variance of its variable.

**Fix.** A profile needs the information of two records for each degree of freedom to show a residual. That study then has 83.0%.

**Cost.** None measured: such a profile could only have shown a residual of a quarter of its variable's variance.

**Test.** `test_profile_within_the_noise_has_no_residual`.
