# A season within the noise of the profiles was separated

**Symptom.** With 24,000 records, a season of amplitude 0.5 in a variable that a fifth of them have was `separated` from its date. Its bound, about 0.9, covered the season, unless the date has a profile at too few sites.

**Cause.** The profiles get 4% of the price, and no test has a shape that they do not show. [The periodogram](../false-separations.md#seasons) lowered the z-score that this needs from about 8 to 5.6.

**Fix.** No test shows independence with a bound over 0.3, so a pair is `never_observed` if the profiles could miss a season of that size.

**Cost.** In such a study, a flat variable is separated from no other.

**Open.** With 60,000 records, the weaker of two seasons was still `separated` in one of three draws, with a bound of 0.25 that covers it. Every declared `date` could get the annual harmonics that a long one has, at the cost of four terms in each family.

**Test.** `test_season_in_sparse_variables_of_a_small_study_is_not_separated` in `tests/accuracy/test_known_errors.py`.

**Expected failure.** `test_weak_season_in_a_sparse_variable_is_not_separated_from_its_date` in `tests/accuracy/test_low_power.py`. With 60,000 records, 5 of 12 draws separate the pair, with an `effect_upper` of 0.41 to 0.50.
