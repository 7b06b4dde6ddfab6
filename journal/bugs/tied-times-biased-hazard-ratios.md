# Tied follow-up times biased a hazard ratio, or wasted its fit

**Found by** a model, while it measured the coverage with events on day 0. An independent test, by a model, had listed the failed fits as a lead.

**Symptom.** With 3% of the patients having the event on day 0, all of 12 fits were charged and did not converge. With times in whole years and unequal follow-up, 9 of 12 failed, and the others missed Cox's estimate by 0.17 in the logarithm.

**Cause.** The baseline assumed continuous times.

**Fix.** The baseline's equations follow Breslow's rule at [tied times](../baseline-hazard.md#tied-times), and each cohort has its own.
Two earlier fixes probed for a few fixed units. They missed visits every 50 days, weeks at a horizon of 60 days, and most ties at small sites. A first round now [finds the times at any spacing](../baseline-hazard.md#times-at-any-spacing).

**Cost.** One more round, of 6% of the price.

**Test.** `test_hazard_ratio_with_tied_times_is_that_of_the_cox_model`, `tests/effects/test_tied_times.py`, `tied_follow_up_times.py` and `tied_times_differ_by_site.py`.
