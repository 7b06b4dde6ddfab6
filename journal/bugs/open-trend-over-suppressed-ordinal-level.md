# Open: a free trend has no allowance for an ordinal exposure's suppressed levels

Found by an independent test, by a model (`rare_level_of_ordinal_exposure_shrinks_trend.py`).

**Symptom.** About 280 patients at each site were on the highest of four levels, with a high outcome. The moments gave a trend of 0.034 (0.025 to 0.043) without a note, where the pooled rows give 0.054. A fit leaves these records out, and says so.

**Cause.** The records count as the nearest released level, and `bound_nominal_counts` is 0 for an ordinal exposure.

**Why it is open.** `bound_suppressed_distance`, times the largest residual, bounds the bias. On a long scale it puts the records on the farthest levels, so its cost in width must be measured first.

**Test.** `test_free_trend_allows_for_the_suppressed_level_of_an_ordinal_exposure`, an expected failure.
