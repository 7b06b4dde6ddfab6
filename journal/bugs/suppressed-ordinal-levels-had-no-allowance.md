# Suppressed levels of an ordinal confounder or group had no allowance

Found by an independent test, by a model (`rare_ordinal_level_biases_free_effects.py`).

**Symptom.** About 280 patients at each site had the highest severity. `describe --by severity` showed 21.7% ± 2.6% treated on the next level, where the rows have 6.9%. A free difference given severity was 0.27 (0.10 to 0.45) for a harmless drug.

**Cause.** `bound_suppressed_counts` left ordinal variables to `tails.py`, which covers only a difference in an ordinal outcome.

**Fix.** A regression of the search allows for an ordinal covariate's suppressed records. A description does so on the released levels beside a suppressed one.

**Cost.** Those intervals are as wide as with a categorical variable.

**Test.** `test_regression_of_the_search_allows_for_the_suppressed_level_of_an_ordinal_confounder`, `test_noise_allows_for_the_suppressed_level_of_an_ordinal_variable`.
