# A stored fit omitted a new site, and displaced a narrower estimate

Found by independent tests, by models (`stored_fit_omits_new_site.py`, and a test of the web app).

**Symptom.** A site that joined after a fit was in neither `sites` nor `absent_sites`. A fit at a share of 0.03 replaced 7.8 (6.6 to 9.0) by 7.15 (2.1 to 12.2) for every reader.

**Cause.** A stored effect was returned as it was, and before any other source.

**Fix.** `absent_sites` follows the roster of the graph that is read. The search's answers take precedence if each of their intervals is narrower by a factor of 1.25, for the same title and at least the same sites. `--fit` and `explain` still show the fit.

**Cost.** A read of a fitted question also computes the free estimate.

**Test.** `test_stored_fit_lists_exactly_the_other_sites_of_the_graph`, `test_noisier_fit_does_not_displace_a_narrower_free_estimate`.
