# A fitted ratio was charged without a result if a site's exposure had another unit

**Found by** an independent test, by a model (`tests/cases/effects/odds_ratio_with_other_unit.py`).

**Symptom.** One of four sites had glucose in mg/dL, and the others in mmol/L. The odds ratio's fit took its whole price and did not converge. So did factors of 88, 1,000 and 0.001. Release 0.11.0 failed at 18 too, and gave wrong ratios at the others.

**Cause.** Every round added the pooled step to each cohort's coefficients, in recorded units. A linear model is exact from any start, and a ratio is not.

**Fix.** If the exposure's deviation at a cohort differs from the median cohort's by over a factor of 1.8, its line is scaled to that deviation, and its contrasts undo the factor.
That alone would misplace a site with the same unit and a narrow range, such as a children's hospital. So in each round such a cohort also takes the significant part of its own step.

At four sites of 100,000 records, with slopes of 0.3 and 1.2 for each deviation, all of 80 fits had a result: factors of 0.001 to 1,000 at one site, 18 at two, and ranges of 0.2 to 3 times the others' in the same unit.

**Cost.** Up to one more round in such a study. Other studies have the same queries.

**Test.** `test_odds_ratio_converges_if_one_site_has_another_unit_or_range`.
