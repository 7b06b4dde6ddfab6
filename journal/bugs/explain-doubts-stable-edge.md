# `explain` said that a stable edge may need a site

**Found by** an independent test, by a model.

**Symptom.** In 48 simulated studies of 20 variables and 2 to 6 sites, the edge's own tests named a site for 208 of the 481 edges that a search finds without any one site.

**Cause.** The sentence drew a conclusion about the edge from its tests. Without a site, a regression often loses its power or its only holder, and the search keeps the edge through a moment test.
No rule on the edge's own tests is reliable:

| A site is named if | Named, of 481 edges that need none | Named, of 603 that need one |
|---|---|---|
| A test is under or near its threshold (in use) | 208 | 540 |
| A test is not dependent after a shrinkage of one standard error | 185 | 536 |
| A test is not dependent | 150 | 520 |
| The weakest test is not dependent | 96 | 487 |

**Fix.** `explain`, dossiers and the report state which sites a test rests on, and say that this does not decide the edge. Only the repeated search says that an edge needs a site.
That removes the false claim, but gives `explain` no verdict of its own. A repeated search in `explain` was rejected: at 40 sites it takes about 10 minutes.

**Cost.** The verdict still needs `graph stability`, or the app's button.

**Test.** `test_explanation_of_a_stable_edge_does_not_say_that_it_needs_a_site` in `tests/evidence/test_stability.py`.
