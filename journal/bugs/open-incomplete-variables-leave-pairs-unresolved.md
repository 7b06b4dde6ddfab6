# Open: selectively recorded and sparse variables leave pairs `unresolved`

Known from the work on [missing values](../missing-values.md) and [sparse variables](../sparse-variables.md).

**Symptom.** The test of age and a variable that is recorded only above an age is not `dependent`. A sparse conditioner costs a test over a fifth of its effect's lower bound.

**Cause.** The bias bound of an extreme selection exceeds the effect. The noise of a sparse conditioner's covariances widens the interval.

**Fix.** None. [No better correction for selection was kept](../sparse-variables.md#a-better-correction-for-selection-none-kept).

**Tests.** `test_variable_recorded_above_an_age_keeps_its_dependence_on_age` in `tests/independence/test_selection.py` and `test_sparse_conditioner_costs_a_conditioner_with_many_levels_no_power` in `tests/independence/test_bias.py` are expected failures.
