# A declared reporting limit hid a code

**Found by** an independent test of the steward's tools, by a model. It is a regression of [an earlier fix](declared-values-hide-code.md), and was never released.

**Symptom.** With `codes = { ">8000" = 8000 }`, an undeclared 9999 in two laboratory values was accepted and gave a false edge.

**Cause.** A declared value between the others kept its count, and a heap must have 10 times the rows of each neighbour.

**Fix.** In the search for codes, a declared value has at most the count of its undeclared neighbours. It still fills its gap, and is no heap. No cost.

**Test.** `test_declared_reporting_limit_hides_no_code` in `tests/ingest/test_ambiguous_exports.py`.
