# Open: the effects of one hidden factor are separated

**Found by** a review of the documents and the journal, by a model.

**Symptom.** With 40,000 records, 120 of the 1,225 pairs among 50 effects are `separated`. Another simulation separated 6,168 of the 11,175 pairs among 150.

**Cause.** The effects form a clique, whose partial correlations shrink with its size.

**Fix.** None yet.

**Test.** `test_hidden_factor_behind_50_variables_separates_at_most_one_percent_of_their_pairs` in `tests/accuracy/test_open_bugs.py` is an expected failure.
