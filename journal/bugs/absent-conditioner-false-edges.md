# A test "given Z" confirmed edges at the sites that lack Z

**Found by** an independent test, by a model.

**Symptom.** The two sites that hold a common cause showed no dependence, but its effects were `adjacent` given it "at 6 sites" (`absent_conditioner_false_edges.py`).

**Cause.** The plan predicted the path from the holders, where the cause varies little, and made the conditioner optional.

**Fix.** If the cohorts that hold a conditioner contradict the others, the test uses them alone, and is inconclusive. Where they do not contradict it, the other cohorts stay in the test: no site need hold a whole deciding set. The moment tests of the replication check use holders only.

**Cost.** Such a pair is `unresolved`, although the holders show its independence.

**Test.** `test_sites_that_lack_a_conditioner_confirm_no_edge_given_it`.
