# The effects of one hidden factor were separated

**Found by** a review of the documents and the journal, by a model.

**Symptom.** With 40,000 records, 120 of the 1,225 pairs among 50 effects were `separated`. Another simulation separated 6,168 of the 11,175 pairs among 150.

**Cause.** The effects form a clique, whose partial correlations shrink with its size. `check_common_factors` needed two members of the separator that are linked to both ends, and in a large clique most links are within the noise.

**Fix.** A link to one end suffices if more than 24 variables correlate with both ends about as strongly as the ends do. With the [rule for tests without power](../tests-without-power.md), under 1% of the pairs among 50 effects are `separated`, and 2% among 150.

**Cost.** Nearly all pairs of such a clique are `unresolved`. Without the condition on its size, a dense graph had too many unresolved pairs.

**Open.** The remaining separators have two or three members, and the noise breaks their tetrads. `test_hidden_factor_behind_150_variables_separates_at_most_one_percent_of_their_pairs` in `tests/accuracy/test_open_bugs.py` is an expected failure.

**Test.** `test_hidden_factor_behind_50_variables_separates_at_most_one_percent_of_their_pairs` in `tests/accuracy/test_low_power.py`.
