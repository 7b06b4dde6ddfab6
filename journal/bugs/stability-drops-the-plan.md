# `graph stability` gave wrong verdicts in both directions

**Found by** an independent test, by a model.

**Symptom.** 3 of 82 edges that were called stable were `unresolved` without one site. The app named sites that 16 of 23 edges did not need.

**Cause.** The repeated search used `remove_sites`, which deletes the plan of a contributor, as concealment must. Its result could also only add sites to those of a cautious check of the edge's own tests.

**Fix.** The repeat keeps the plan, as a withdrawal does, and alone decides which sites an edge needs. Without a repeat, as in the report, the text says that the edge may need the site.

**Test.** `test_verdict_is_that_of_a_search_with_the_same_plan` in `tests/evidence/test_stability.py`.

**Check on unused studies.** `tests/cases/clients/stability_equals_withdrawals.py` withdrew each of 5 real sites from five studies of 40 variables (seeds 7301 to 7305 of `registry`, `discrete_network`, `combined`, `weak_effects` and `consortium`).
All 1,620 verdicts on an edge and a site agreed, 155 of them for a lost edge.
