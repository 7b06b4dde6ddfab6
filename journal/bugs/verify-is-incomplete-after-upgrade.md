# Open: `verify` of a new graph is `INCOMPLETE` after an upgrade

**Found by** a review of the documents and the journal, by a model.

**Symptom.** It stays so until the sites' next exports.

**Cause.** The sites have paid for the earlier release's plan, so it stays, and `verify` derives only the plans of its own test code version.

**Fix.** None yet.

**Test.** `test_new_graph_with_the_plan_of_the_previous_release_is_verified` in `tests/evidence/test_plan_of_earlier_release.py` is an expected failure.
