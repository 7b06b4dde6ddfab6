# Open in part: `verify` of a new graph is `INCOMPLETE` after an upgrade

**Found by** a review of the documents and the journal, by a model.

**Symptom.** It stayed so until the sites' next exports.

**Cause.** The sites have paid for the earlier release's plan, so it stays, and `verify` derived only the plans of its own test code version.

**Fix.** It derives every plan, and accepts an earlier one that comes out identical. On real clusters that held for 3 of 3 plans of 0.11.0, and for 1 of 3 of 0.10.0, with 8 variables. Any other plan stays unchecked. A new plan for everyone would [cost each site an export](../answer-versions.md), and the earlier planner is a whole earlier release.

It also repeats an earlier release's fits. One that comes out equal is verified, and may lack a later field only if this release leaves it empty, or if it is a hazard model's tied time. Any other is unchecked, and never wrong.
Of real fits, 8 of 8 of 0.11.0 and 6 of 8 of 0.10.0 were repeated, against none before. The other two are a hazard ratio, and an odds ratio whose limits moved by 0.1%.

| Rejected for the rest | Why |
|---|---|
| Accept the cluster's signature for an earlier plan | A plan pins the causal order, so a cluster could steer a graph by labelling its own plan as an earlier one |
| Run the earlier release's saved wheel | `verify` runs no code from a cluster, and that wheel needs its own dependencies |
| Leave earlier fits out of new graphs | The sites have paid for them, and a new fit is charged again |

**Test.** `test_fit_of_an_earlier_release_is_verified_only_if_this_release_repeats_it`, and `tests/evidence/test_plan_of_earlier_release.py`, in which `test_plan_that_only_the_previous_release_derives_is_verified` is an expected failure.
