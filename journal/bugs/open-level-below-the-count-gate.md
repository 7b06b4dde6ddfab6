# Open: a level that is rare at every site is in no test

Known from [the design of the family query](../family-queries.md).

**Symptom.** An outcome with 250 records at each of four sites has no effect, not even an unadjusted one. Further sites do not help.

**Cause.** Each site applies the count gate to its own records, and the noise floor puts that gate at about 400 records in a small study.

**Fix.** None.

**Test.** `test_outcome_with_250_records_at_each_site_has_an_unadjusted_effect` in `tests/effects/test_rare_cells.py` is an expected failure.
