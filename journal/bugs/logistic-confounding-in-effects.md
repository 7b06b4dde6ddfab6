# Odds ratios had the wrong sign under plain logistic confounding

Found by independent tests of the statistics, by models.

**Symptom.** A treatment of one sex with an odds ratio of 1.15 was reported as 0.85 (0.78 to 0.93). An odds ratio of 14.8 for a
treatment that only women get was 9.8 (9.1 to 10.6).

**Cause.** Covariates add on the scale of log odds. The estimator removed them with a regression on the scale of risks, which
leaves their products. Its allowance was a share of the net adjustment, which is 0 where two confounders cancel.

**Fix.** `effects/population.py` builds 4,096 weighted points with a cohort's marginals and covariances, one variable at a time, and fits a
logistic outcome to them. The true odds ratio of that population is known, so running the estimator on it measures the bias, which is
subtracted. The population needs only to resemble the cohort: its errors enter at second order. Only the four most precise cohorts
are modelled; the others take their mean, with their spread as an allowance. An exposure's share of variance beyond 3.2 deviations is a
further allowance, since a logistic slope depends on the outcomes there.

All plain edges of the independent 120-variable registry, given the true parents, against the exact pooled fit. The figures include the
fixes for subgroups, restricted ranges and clipped values. Seeds 1 to 3 were used for tuning.

| Seeds 4011 and 4012, 632 questions | Before | After |
|---|---|---|
| Intervals that miss | 15 | 4 |
| Wrong signs | 1 | 0 |
| Intervals that include no effect | 83 | 18 |
| Refused | 11 | 20 |
| Median error of a log odds ratio | 3.2%, 4.2% | 1.9%, 1.9% |

**Cost.** About 25 ms an effect at 12 sites, against 4 ms.

**Rejected without a trial.** A logistic fit of the synthetic population as the estimate itself would inherit the error of the points.
Widening the interval alone would have left the wrong sign in the estimate.

**Test.** `tests/effects/test_validity.py`, the first four tests. The categorical one passed before too.

**A regression,** found by an independent test of this fix, by a model. With over 25 levels, the population lacked the other levels but had the whole
cohort's covariances, so its fit diverged: an odds ratio of 10¹³ for 2. It now has every level, and a correction over 2.5 in the logarithm gives no
estimate. Test: `test_exposure_with_more_levels_than_are_reported`.

The same test found 10⁻¹³ for a rare level on BRFSS, where noise had made a cell negative. The prior now bounds a feature's whole range, not only
its deviation, and a population with a log odds ratio beyond 7 gives no correction. In 334 random contrasts on BRFSS, no correction then exceeded 0.9;
before, they reached 96. Test: `test_rare_cell_that_noise_empties_gives_no_extreme_odds_ratio`.

A further test, by a model, found that the limit of 2.5 applied per unit, so an exposure such as a specific gravity lost its odds ratio. It now applies per
deviation. Test: `test_odds_ratio_does_not_depend_on_the_exposures_unit`.

**Replaced in 0.8.0.** Adjusted effects now come from [fitted models](../fitted-effects.md), and the synthetic population is deleted. The tests remain.
