# One small site nearly halved an edge's strength

Found by an independent test, by a model (`small_site_shrinks_strength.py`).

**Symptom.** A site with 4% of the records moved a strength of 0.71 to 0.40 (0.33 to 0.48).

**Cause.** A family's pooled dispersion was the unweighted sum of the sites' squared residuals. A site whose quantiles collapse scales its response wrongly, and its sum then has hundreds of times the noise of the others.
The overdispersion of a count had the same sum.

**Fix.** Both weigh each site by the inverse variance of its sum. In 12 studies with 8 small sites, 5 of 120 intervals missed the truth before and none after, and the root mean square error fell from 0.092 to 0.030.

**Cost.** None.

**Test.** `test_small_sites_do_not_shrink_the_strength_of_an_edge`.
