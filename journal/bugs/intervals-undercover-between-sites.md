# Intervals undercovered if sites differ

**Found by** a review of the documents and the journal, by a model.

**Symptom.** With six sites whose correlations have a standard deviation of 0.1, 8 of 20 intervals of a moment test covered the mean.
With 12 of 60 sites in units that are 8 times smaller, a fit gave 0.89 (0.69 to 1.09) for a mean slope of 1.2.

**Cause.** A moment test's interval omitted the variance between sites. A fit clipped all sites at a typical site's limits, which cut the values of a wider site, and hid those of a narrower one in noise.

**Fix.** The summary of a `dependent` moment test adds the variance between sites, from the stored `heterogeneity`. The search does not read that interval, so no verdict changes.
In a fit, a cohort with a very different range has [its own limits](../fitted-effects.md#sites-with-other-units).

**Cost.** Only the intervals of sites that differ are wider.

**Test.** `test_moment_interval_covers_the_mean_of_differing_site_effects`, `test_fitted_interval_covers_the_mean_of_sites_whose_units_differ`.
