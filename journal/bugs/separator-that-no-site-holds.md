# A separator that no site holds can leave a false edge

**Found by** the comparison of the default search with exact IOD, on exact linear tests.

**Symptom.** In 200 graphs of 4 or 5 variables with overlapping sites, 3 pairs are `adjacent` without an edge. Release 0.7.0 had none, and left more true edges unresolved.

**Cause.** `check_unobserved_variables` bounded the path through the missing variable only given the pair's parents. Where a common neighbour precedes one end, the separator needs that neighbour
and its unobserved cause, and the cause correlates with the other end only given the neighbour.

**Fix.** The bound is also taken given the common neighbours. The 200 graphs have no false edge, and 250 graphs of up to 20 variables keep 2,480 of their 2,493 `adjacent` edges.
Of 11,986 `adjacent` edges in 2,800 graphs, 1 is false: its separator has three variables, two of which no site holds together.

**Test.** `test_separator_that_no_site_holds_leaves_no_false_adjacency` in `tests/discovery/test_oracle_search.py`.
