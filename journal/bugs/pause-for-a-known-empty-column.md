# A search paused for a column that its only holder had shown to be empty

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** One site exported an empty column that no other site had. While it was down, every search paused with "no available site holds" that variable.

**Cause.** The quorum first compared offered names. The comparison of measured variables came second, so it could add a loss but never clear one.

**Fix.** A missing site enters both comparisons without the columns that its answers show to be unusable. No cost.

**Test.** `test_column_that_only_a_missing_site_has_counts_unless_its_answer_shows_it_constant`.
