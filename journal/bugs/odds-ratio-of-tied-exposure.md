# The odds ratio of a dose with four values missed its interval

Found by an independent test of the clients, by a model.

**Symptom.** For doses of 10, 20, 40 and 80, declared continuous, an odds ratio of 1.492 was 1.598 (1.586 to 1.609).

**Cause.** The logistic fit takes the exposure's distribution from 11 interpolated quantiles. They spread tied values over the gaps, and gave a deviation of 20.5 for 18.6.

**Fix.** The distribution is tilted to the means of the exposure's features, if that moves the records by over 0.05 deviations. The interval widens by 0.4 times that distance, as a share of the estimate.
The case now gives 1.49 (1.44 to 1.55). Of 270 effects of 9 continuous distributions on two unused seeds, 11 missed the statsmodels fit before, and none does. On two more, 2 do.

**Cost.** Wider intervals for such exposures. Under strong confounding of the opposite sign, the estimate itself was further from the truth in 4 of 4 trials, though covered.

**Failed attempts.** Without the wider interval, two odds ratios of a Poisson count missed. Tilting smooth distributions too moved a strongly confounded log odds ratio of 0.2 to 0.13.

**Test.** `test_odds_ratio_of_a_dose_with_four_values_is_covered` in `tests/effects/test_distributions.py`.
