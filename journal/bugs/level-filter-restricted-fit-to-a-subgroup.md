# A covariate's level filter restricted a fit to that covariate's subgroup

Found by an independent test, by a model (`subgroup_covariate_restricts_fit.py`).

**Symptom.** `stage` applied if `cancer = 1`, and had a declared level without records. The fit "adjusted for age and stage" read only the quarter of the records with cancer, without saying so. It gave -0.33 (-1.05 to 0.39), where the pooled rows give -7.42.

**Cause.** A filter requires a value of its variable. Since [suppressed levels](suppressed-levels-in-effects.md) get one, any rare or empty level had this result. Before, it took over 12 levels, or many suppressed records.

**Fix.** A covariate gets a filter only if the effect's own subgroups lie within its subgroup (`Scope.can_filter_levels`). Otherwise it keeps all of its levels, and the interval allows for the suppressed records as a free one does. A filter that keeps the records outside the subgroup needs a new answer version.

**Cost.** An empty level costs almost no width. With 250 suppressed records of a strong confounder at each site, and 5% exposed, an odds ratio's interval was unbounded.

**Test.** `test_levels_of_a_covariate_with_a_subgroup_do_not_restrict_a_fit_to_it`, and the next test.
