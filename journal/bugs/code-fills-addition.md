# -999 in every row of an addition was accepted

Found by an independent test of earlier leads, by a model.

**Symptom.** The pooled nights published a false `adjacent` edge.

**Cause.** An addition was checked alone, and a column of one value has no spike.

**Fix.** An addition's values are compared with the snapshot's, where one row of a conventional code is enough in a small addition. A column
that is all -999 is refused anywhere.

**Test.** `test_code_in_an_addition_is_compared_with_the_earlier_records` in `tests/ingest/test_misreads.py`.
