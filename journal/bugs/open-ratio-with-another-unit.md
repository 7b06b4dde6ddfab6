# A fitted ratio is charged without a result if a site's exposure has another unit: open

**Found by** an independent test, by a model (`tests/cases/effects/odds_ratio_with_other_unit.py`).

**Symptom.** One of four sites had glucose in mg/dL, and the others in mmol/L. The odds ratio's fit took its whole price and did not converge. So did factors of 88, 1,000 and 0.001. Release 0.11.0 failed at 18 too, and gave wrong ratios at the others.

**Cause.** Every round adds the pooled step to each cohort's coefficients, in recorded units. A linear model is exact from any start, and a ratio is not.

**Options.** Pooling in each cohort's own deviations would suit other units. It would instead misplace a site with the same unit and a narrow range, such as a children's hospital, so it was not built.

**Test.** `test_odds_ratio_converges_if_one_site_has_another_unit`, an expected failure.
