# The effects of one hidden factor were separated

**Found by** a review of the documents and the journal, by a model.

**Symptom.** With 40,000 records, 120 of the 1,225 pairs among 50 effects were `separated`. Another simulation separated 6,168 of the 11,175 pairs among 150.

**Cause.** The effects form a clique, whose partial correlations shrink with its size. `check_common_factors` needed two members of the separator that are linked to both ends, and in a large clique most links are within the noise.

**Fix.** A link to one end suffices if more than 24 variables correlate with both ends about as strongly as the ends do. With the [rule for tests without power](../tests-without-power.md), under 1% of the pairs among 50 effects are `separated`, and 2% among 150.

**Cost.** Nearly all pairs of such a clique are `unresolved`. Without the condition on its size, a dense graph had too many unresolved pairs.

**Fixed later.** The 2% among 150 effects had a small set that was selected to cancel the pair, and an error of 0.065. The rule for tests without power left them, because 11,000 inconclusive pairs raised its limit to about 20 edges.
It now counts only the dependent pairs. In four studies with 20,000 to 120,000 records, 0.02% to 0.97% of the pairs are `separated`.

**Test.** `test_hidden_factor_separates_at_most_one_percent_of_the_pairs_of_its_effects` in `tests/accuracy/test_low_power.py`.
