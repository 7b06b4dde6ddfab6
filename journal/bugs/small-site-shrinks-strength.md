# One small site nearly halved an edge's strength

Found by an independent test, by a model (`small_site_shrinks_strength.py`).

**Symptom.** A site with 4% of the records moved a strength of 0.71 to 0.40 (0.33 to 0.48).

**Cause.** A family's pooled dispersion was the unweighted sum of the sites' squared residuals. A site whose quantiles collapse scales its response wrongly, and its sum then has hundreds of times the noise of the others.
The overdispersion of a count had the same sum.

**Fix.** In both, a site whose sum has over 50 times the variance of the best site, for each record, is weighted by its precision. In 12 studies with 8 small sites, 5 of 120 intervals missed the truth before and none after, and the root mean square error fell from 0.092 to 0.033.

**Cost.** None.

**Test.** `test_small_sites_do_not_shrink_the_strength_of_an_edge`.

Weighing all sites by their precision gave 0.030. It changed every plan's coefficients, and so every noise draw, and the dispersion was no longer the mean over the records.
