# `out_of_bounds = "clip"` ended `snapshot` with a traceback

**Found by** an independent test of the steward's tools, by a model. It is a regression of the [check for shared zeros](undetected-misreads.md), and was never released.

**Symptom.** `ValueError`, for a clipped variable with zeros and missing values beside another variable with zeros.

**Cause.** Clipped variables are read again without their bounds, which drops the rows that lack them. The check compared those columns with the others row by row.

**Fix.** It compares the frozen columns. Cost: values that are clipped to 0 count as zeros.

**Test.** `test_zeros_are_compared_beside_a_clipped_variable_with_missing_values` in `tests/ingest/test_ambiguous_exports.py`.
