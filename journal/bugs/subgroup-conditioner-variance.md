# Two variables of one subgroup were adjacent through a variable of all records

Found by an independent test of the method's changes, by a model. It was a regression from `subgroup-edges.md`, and no release had it in this form.

**Symptoms.** With `dose` and `response` for treated patients only, and `dose -> pressure -> response`, the pair was `adjacent` with support 1 and an effect of 0.42.

**Cause.** A test within a subgroup uses the subgroup's covariances of its ends, but a conditioner's variance over all records, because the moments have no other.
Where the two variances differ, it adjusts too much or too little. Here the moment test failed, and the planner skips the regression of a failed moment test.

**Fix.** Such a pair is eligible for a regression whatever its moment test gives, which separates the case above. An edge within a subgroup is withdrawn unless a row-level
test confirms it given each possible cause outside the subgroup that both ends depend on.

**Cost.** Once a search has used its regressions, true edges within a subgroup that have such a cause are `unresolved`.

**Not taken.** A bound from the ends' correlations with the conditioner fails when its variance within the subgroup is much smaller, as for age in pregnancy.

**Tests.** In `tests/accuracy/test_clinical_shapes.py`: `test_variables_of_one_subgroup_are_adjusted_for_a_mediator_of_all_records`,
`test_common_cause_with_another_variance_in_a_subgroup_gives_no_edge`.
