# A large site's wrong export left false edges after the site withdrew

**Found by** an independent test, by a model (`withdrawal_leaves_false_edges.py`).

**Symptom.** A site with 80% of the records has two swapped columns, and withdraws after the first search. The other five sites' graph had 3 or 4 false `adjacent` edges with full support. A new run on their records has none.

**Cause.** The wrong records had chosen the family's terms, so it could not test the product that joins the pair. All five sites had answered that family. So `check_missing_families` skipped the pair, and the moment test confirmed it.

**Fix.** If sites with over a fifth of a plan's source records have left, its families count only with the products of the pair's three strongest common causes. Otherwise the pair is treated like one without a family.

**Cost.** In 7 histories with a wrong export, 0 to 4 of the 9 true edges are `unresolved` until the next plan. With a right export, none is (2 seeds).

**Test.** `test_departure_of_a_large_site_with_a_wrong_export_leaves_no_false_edge`.
