# An explanation blamed the replicates for every doubt, and omitted refused effects silently

Found by independent tests of the method's fixes and of the clients, by models.

**Symptom.** `explain` said that too many replicates find no dependence, above the statement that all of them have the edge. Where the adjusted effect was refused, it showed only the unadjusted one.

**Cause.** The sentence followed any doubtful test that is `dependent`. Since it was written, the noise and several rules can also doubt such a test. The refusal was suppressed.

**Fix.** The sentence repeats the edge's own `status_reason`. A refusal becomes a notice with its cause. Neither has a cost.

**Tests.** `test_unresolved_edge_starts_with_its_doubtful_test`, which had required the wrong sentence of an edge without a reason, and `test_explanation_names_the_cause_of_a_refused_effect`,
in `tests/evidence/test_explanation.py`.
