# A free trend had no allowance for an ordinal exposure's suppressed levels

**Found by** an independent test, by a model (`rare_level_of_ordinal_exposure_shrinks_trend.py`).

**Symptom.** About 280 patients at each site were on the highest of four levels, with a high outcome. The moments gave a trend of 0.034 (0.025 to 0.043), where the pooled rows give 0.054.

**Cause.** The records count as the nearest released level, and `bound_nominal_counts` is 0 for an ordinal exposure. A correlation, an odds ratio and a regression of the search had the same gap.

**Fix.** `list_displacements` puts the uncounted records on each suppressed level in turn, with each extreme of the other variable. Each bound allows for the largest change in its direction. The case now gives 0.034 (0.005 to 0.062).

**Cost.** Such a trend is 2 to 5 times as wide, and on a long scale it can lose its sign. [Hidden records](../hidden-records.md#an-ordinal-exposure) has the figures.

**Test.** `test_free_trend_allows_for_the_suppressed_level_of_an_ordinal_exposure`, the two tests after it, and `test_slope_of_an_exposure_allows_for_far_suppressed_levels`.
