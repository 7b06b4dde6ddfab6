# Open: the test across sites separates weak edges

**Found by** a review of the method, by a model.

**Symptom.** If no site holds a pair with its set, the test across sites can separate a weak edge. About 1 in 400 of its separations was false, against 1 in 800 others.

**Cause.** It joins correlations from different populations. Their differences add an error to the partial correlation, which can cancel a weak edge.

**Attempts.** [Four stricter rules](../method-review-of-0.10.0.md#the-test-across-sites) each listed 50 to 90 pairs as `unresolved` for one edge.
The [comparison with the excluded sites](rare-parent-separates-edge.md) cannot apply: it measures a path at the sites that hold the whole set, and there is none.

**Test.** `test_cross_site_test_separates_no_edge` in `tests/accuracy/test_unheld_sets.py` is an expected failure.
