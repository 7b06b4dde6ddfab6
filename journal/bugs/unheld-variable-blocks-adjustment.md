# A variable without data made every effect `not_identified`

Found by an independent test of the web app, by a model.

**Cause.** Its never-observed pairs counted as possible edges to every variable, although the graph already allows for hidden variables.

**Fix.** A variable that was never observed with any other is hidden. Its own effects are `not_identified`. No cost.

**Test.** `test_variable_without_data_counts_as_hidden` in `tests/effects/test_adjustment.py`.
