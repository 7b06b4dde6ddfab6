# An explanation said that sites without a level had too few records

**Found by** an independent test, by a model.

**Symptom.** Four sites of 60,000 records lacked the ward with the effect. `explain` said that "the records are too few" there.

**Cause.** The sentence on absent sites was older than the [rule that omits them](absent-level-counts-against-edge.md).

**Fix.** It also names a lacking level or period.

**Cost.** It does not say which cause applies, because a test's record does not.

**Test.** `test_explanation_allows_that_omitted_sites_lack_a_level` in `tests/accuracy/test_site_ranges.py`.
