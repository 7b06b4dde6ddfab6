# Open: a pair whose separating set no site holds is `adjacent`

Known from [the review of the remaining wrong claims](../wrong-claims-that-remain.md), by a model.

**Symptom.** Six sites with different populations each hold half to three quarters of 24 variables. In 60 such studies, 2 of 627 `adjacent` edges were false.

**Cause.** No site can test the pair given a set that separates it, and neither the test across sites nor [the bound on the missing variables' paths](separator-that-no-site-holds.md) withdraws the edge. Why they do not was not traced.

**Test.** `test_pair_whose_separating_set_no_site_holds_is_not_adjacent` in `tests/accuracy/test_open_false_edges.py` is an expected failure. Its first model has the same false edge in 4 of 5 draws.
