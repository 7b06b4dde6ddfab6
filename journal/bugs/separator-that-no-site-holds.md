# A separator that no site holds can leave a false edge

**Found by** the comparison of the default search with exact IOD, on exact linear tests.

**Symptom.** In 200 graphs of 4 or 5 variables with overlapping sites, 3 pairs are `adjacent` without an edge. Release 0.7.0 had none, and left more true edges unresolved.

**Cause.** `check_unobserved_variables` leaves a pair unresolved only if the observed correlations of the missing variable could explain the pair's effect. That is a heuristic bound. Which of its terms fails in these graphs was not examined.

**Not fixed.** `test_separator_that_no_site_holds_leaves_no_false_adjacency` in `tests/discovery/test_oracle_search.py` is an expected failure.
