# Real surveys and nearly deterministic networks get few claims

Known, and open. No fix was attempted, because neither states a false claim.

**Symptoms.** BRFSS, NHANES, pathfinder and munin1 get no mark, and many unresolved pairs. munin1 took 922 s on 4 cores at 226c72b.

**Cause.** A collider needs a separation that is precise beside its connector. Small sites, and sets that nearly fix a variable, give none. Each replicate searches all unresolved pairs again.

**Tests.** Expected failures: `test_nearly_deterministic_chain_is_resolved` and `test_small_study_has_the_marks_of_a_hidden_confounder`.
So are `test_small_study_with_a_hidden_cause_has_no_error`, `test_score_with_a_tied_median_has_no_error` and `test_dense_graph_has_few_unresolved_pairs`.
