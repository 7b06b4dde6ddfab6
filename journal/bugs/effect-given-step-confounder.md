# An interval missed under confounding by a threshold of age

Found by an independent test of the analyst's tools, by a model.

**Symptom.** 0.188 (0.171 to 0.204) for 0.10. **Cause.** A quartic leaves part of a step.

**Fix.** `effects/shapes.py` extrapolates from the higher polynomials, and the interval widens: 0.043 to 0.332. Six step or periodic shapes, which all missed, are covered; two linear ones keep their intervals.

**Second fix.** The estimate kept its bias, even in sign, and sites of 20,000 records missed in 4 of 8 studies of steps. The expected remainder is now subtracted: for a step at 65, an error of 0.085 fell to 0.021.
At sites with under 4 polynomials the quadratic counts for the interval, and those studies are covered.

**Cost.** A second read of the moments. At such small sites, a smooth curve gets a step's interval: 0.4 instead of 0.04 for a strong hinge.

**Open.** No polynomial shows steps at every decade. They left an error of about 0.01, which the interval missed on 2 of 5 seeds.
Nor does one show a season in 20 years (`test_confounding_by_a_season_is_covered`, an expected failure). Add the month as a categorical covariate.

**Test.** `test_confounding_by_a_threshold_of_age_is_covered`.

**Replaced in 0.8.0.** Adjusted effects now come from [fitted models](../fitted-effects.md), and the code and tests named above are deleted. A threshold of age and a season are tested in `tests/effects/test_validity.py`; a season needs a declared `date`.
