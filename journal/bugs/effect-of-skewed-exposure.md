# Intervals missed the slope of a log-normal exposure

Found by an independent test of the clients, by a model.

**Symptom.** With a logarithmic effect, 0.239 was reported as 0.315 (0.305 to 0.324). A sweep of 30 studies missed in 7.

**Cause.** A slope is divided by the exposure's variance. At a sigma of 1.3, 31% of that lies beyond the outermost released quantile, and the allowance was measured within those quantiles.

**Fix.** `effects/tails.py` continues each tail as log-normal. The interval widens by 1.5 times the share of the variance that this adds. None of 60 studies misses.

**Cost.** The estimate keeps its bias, since no answer shows the outcome at those values. In an independent registry, the median margin grew by under 1%, and 2 of 146 margins by over a half.

**Failed attempt.** The share alone, without the factor, missed in 4 of 30.

**Test.** `test_slope_of_a_log_normal_exposure_is_covered`.

**Odds ratios** per unit of a skewed value, or of nested exposures, were suspected too. In 360 sweep questions none missed, with or without the new allowance,
so odds ratios do not get it: at a sigma of 1.3 it made the interval from a million records include no effect. Their margin is still about as large as the estimate there (`test_odds_ratio_per_unit_of_a_log_normal_exposure_is_covered`).
