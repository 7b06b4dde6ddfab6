# An explanation says that sites without a level have too few records

**Found by** an independent test, by a model. Open.

**Symptom.** Four sites of 60,000 records lacked the ward with the effect. `explain` said that "the records are too few" there.

**Cause.** The sentence on absent sites was older than the [rule that omits them](absent-level-counts-against-edge.md).

A fix in `describe_absent_sites` changes the published explanations, so it needs a new stored cluster in `tests/formats/`.

**Test.** `test_explanation_allows_that_omitted_sites_lack_a_level` in `tests/accuracy/test_site_ranges.py` is expected to fail.
