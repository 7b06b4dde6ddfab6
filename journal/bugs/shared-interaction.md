# An interaction that many effects share gave false edges

Known from the independent generators of `tests/accuracy/`.

**Cause.** Additive regressions leave the product of two causes in every effect. The 16 row-level regressions conditioned on other effects, which correlate more with the pair than the causes do.

**Fix.** `search/interactions.py` first spends up to 3 regressions on two weakly correlated common neighbours. If one refutes its moment test, edges within 4 times that bias are withdrawn, and their triples orient nothing.
In 18 studies of 9 effects, false edges fell from 62 a seed (5000, 5001) to 2 (5100), and wrong marks from 31 to 1.

**Cost.** Up to 3 fewer regressions for other edges.

**Failed attempts**, against 124 false edges in two seeds: using only the regressions that were planned anyway left 48, and doubted many true edges. A factor of 2 left 32.

**Second fix.** In 54 further studies, 2 had a false edge and 3 a false separation. One edge was never tested given both causes, and now is. For the other, the refuted moment test was significant but within its bias bound, which now suffices.
The separations had other effects in their sets, and `check_proxy_separators` withdraws them.

**Open.** Wrong marks in 2 of those studies, where all variables are binary and the interaction is as strong as the main effects, and sites that are too small for a regression to have power
(`test_strong_interaction_at_small_sites_gives_no_false_claim`, an expected failure). A sweep of 48 more studies had false claims in 3, two of them at sites of 15,000 records.

**Test.** `test_interaction_that_many_effects_share_gives_no_false_edge` in `tests/accuracy/test_known_errors.py`, and `tests/accuracy/test_omissions.py`.
