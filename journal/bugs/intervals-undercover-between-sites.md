# Open: intervals undercover if sites differ

**Found by** a review of the documents and the journal, by a model.

**Symptom.** With six sites whose correlations have a standard deviation of 0.1, 8 of 20 intervals of a moment test cover the mean.
With 12 of 60 sites in units that are 8 times smaller, a fit gives 0.89 (0.69 to 1.09) for a mean slope of 1.2.

**Cause.** A moment test's interval omits the variance between sites. The combined estimate of a fit is a weighted mean, and a site with larger values has a larger variance.

**Fix.** None yet.

**Test.** `test_moment_interval_covers_the_mean_of_differing_site_effects` in `tests/accuracy/test_open_bugs.py` is an expected failure.
`test_fitted_interval_covers_the_mean_of_sites_whose_units_differ` in `tests/effects/test_open_bugs.py` is an expected failure.
