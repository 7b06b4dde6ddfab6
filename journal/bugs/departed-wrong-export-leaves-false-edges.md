# Open: a large site's wrong export leaves false edges after the site withdraws

**Found by** an independent test, by a model (`withdrawal_leaves_false_edges.py`).

**Symptom.** A site with 80% of the records has two swapped columns, and withdraws after the first search. The other five sites' graph has 3 or 4 false `adjacent` edges with full support (2 of 2 seeds).
A new run on their records has none, and neither has the cluster if the export was right. With the coordinator's steps in one process, a site with 57% of the records left none.

**Cause.** A family has at most 6 products, and the wrong records chose them, so it lacks the one that joins the pair. All five sites have answered that family. The pair is therefore in `covered_pairs`,
`check_missing_families` skips it, and the moment test confirms it.

**Fix.** None yet. A family of a plan whose sources have mostly left should exclude only the products that it has. How many true edges that leaves `unresolved` is not measured.

**Test.** `test_departure_of_a_large_site_with_a_wrong_export_leaves_no_false_edge` in `tests/discovery/test_plan_histories.py` is an expected failure.
