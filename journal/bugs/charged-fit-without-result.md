# A fit could be charged and give no result: partly open

**Found by** a review of the documents and the journal, by a model.

**Symptom.** A nearly separated outcome was charged for seven rounds, and then refused because it did not converge. So was a hazard ratio with 2% or more events on day 0. Variables that no record has together were charged for one round.

**Cause.** Newton's steps cannot reach a steep solution. An event at time 0 had no exposure, so the likelihood had no maximum. The planning knew only each variable's own count.

**Fix.** A steep fit gets [a bound from its scores](../fitted-effects.md#nearly-separated-outcomes), the baseline has [tied times](tied-times-biased-hazard-ratios.md), and the planning counts the records of each pair in the moments.

**Still open.** If each pair has records but all variables together have none, the first round is charged, which is 6% of the price. No stored answer counts three variables.
A hazard ratio's first round cannot show that, so it is charged 12%. A refresh of over a fifth of the sites during a fit deletes the records that it needs.

Noise can still keep a fit from converging. In most such fits the pooled step was small, and the variance between cohorts of a few very noisy terms made up the rest.
That total now has twice the limit of the pooled step, and the interval's allowance grows with its square. Of 3,010 small cases from seed 52001, this gave 5 further results, which all cover, with margins of 0.31 to 0.46. Three still have none.

**Test.** `test_fit_of_a_nearly_separated_outcome_has_an_interval_that_covers`, and `test_fit_without_complete_cases_is_refused_before_its_charge`, whose case of three variables is an expected failure.
