# A test that left out a site separated true edges

**Found by** an independent test, by a model.

**Symptom.** A treatment that one site alone prescribes was `separated` from its effect (`level_at_one_site_separated.py`). So was an edge that a common effect cancels at two of three sites (`site_specific_test_separated.py`, checker seed 1142).

**Cause.** The outlier rule drops the one site with a dependence, and the search took the remaining independence as a separation.

**Fix.** A pair whose separating test is `site_specific` is `unresolved`. The test keeps its verdict, so the artefact of one site still changes no parent set. If the sites with a level lack the separating set, the test given the members that all sites hold shows them.

**Cost.** The artefacts of one site are listed too: about 12 more `unresolved` pairs in a study of `check_site_differences.py`.

**Test.** `test_level_that_few_sites_use_separates_no_edge`, `test_cancellation_at_two_of_three_sites_separates_no_edge`.
