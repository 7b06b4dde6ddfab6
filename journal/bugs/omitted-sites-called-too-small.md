# An explanation says that sites without a level have too few records

**Found by** an independent test, by a model.

**Symptom.** Four sites of 60,000 records lacked the ward with the effect. `explain` said that "the records are too few" there.

**Cause.** The sentence on absent sites was older than the [rule that omits them](absent-level-counts-against-edge.md).

**Fix.** `describe_absent_sites` names both causes. A released answer does not tell a level without records from one under the count gate. It has no cost.

**Test.** `test_explanation_allows_that_omitted_sites_lack_a_level` in `tests/accuracy/test_site_ranges.py`.
