# Open in part: `verify` of a new graph is `INCOMPLETE` after an upgrade

**Found by** a review of the documents and the journal, by a model.

**Symptom.** It stayed so until the sites' next exports.

**Cause.** The sites have paid for the earlier release's plan, so it stays, and `verify` derived only the plans of its own test code version.

**Fix.** It derives every plan, and accepts an earlier one that comes out identical. On real clusters that held for 3 of 3 plans of 0.11.0, and for 1 of 3 of 0.10.0, with 8 variables. Any other plan stays unchecked, and so does a fit of the earlier release. A new plan for everyone would [cost each site an export](../answer-versions.md), and the earlier planner is a whole earlier release.

**Test.** `tests/evidence/test_plan_of_earlier_release.py`, in which `test_plan_that_only_the_previous_release_derives_is_verified` is an expected failure.
