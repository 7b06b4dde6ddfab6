# A pair without an edge became `unresolved`

Found by an independent review of changed tests, by a model.

**Symptom.** Commit 33aed77 had changed the seed of `test_imprecise_separator_is_replaced_by_a_tighter_one`. With the earlier seed, 7012, a pair without an edge is now `unresolved` instead of `separated`. No claim is false.

**Cause.** That commit widened the bias bound of shared causes. The pair's separator then had an upper bound of 0.054, mostly bias, which is too much for two binary variables.
One more neighbour lowers it to 0.034, but the search for a replacement tried only smaller sets and the parents.

**Fix.** It also adds each neighbour that precedes the later end, if the estimate is under 3 standard errors and the bias bound over 4.5.
Ten registries lose 6 of 1,395 false unresolved pairs, and gain no false claim.

**Failed attempt.** Adding neighbours to every imprecise separator resolved 41 pairs there, but also separated two clear edges.

**Test.** That test, with seed 7012.
