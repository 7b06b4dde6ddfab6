# Tied follow-up times biased a hazard ratio, or wasted its fit: partly open

**Found by** a model, while it measured the coverage with events on day 0. An independent test, by a model, had listed the failed fits as a lead.

**Symptom.** With 3% of the patients having the event on day 0, all of 12 fits were charged and did not converge. With times in whole years and unequal follow-up, 9 of 12 failed, and the others missed Cox's estimate by 0.17 in the logarithm.

**Cause.** The baseline assumed continuous times.

**Fix.** The first round [probes for ties](../baseline-hazard.md#tied-times), and the baseline's equations then follow Breslow's rule.
A second independent test, by a model, found that the first fix missed weeks that do not divide the horizon, and gave a site with exact times a ratio of 0.81 for 1 if the others had whole years. Each cohort now has its own ties.

**Cost.** The first round has up to four more terms. An excess of events at the start takes one more round.

**Still open.** A few distinct times at a spacing that no probe has, such as visits every 50 days. Five such times gave an error of 0.14, and 7 of 12 fits failed.
Whole weeks have no probe at a horizon of 60 days, where they gave an error of 0.08. At 6 sites of 15,000 records, the noise often hides the probes.

**Test.** `test_hazard_ratio_with_tied_times_is_that_of_the_cox_model`, whose last case is an expected failure, `tests/effects/test_tied_times.py`, `tied_follow_up_times.py` and `tied_times_differ_by_site.py`.
