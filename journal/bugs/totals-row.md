# A row of totals was read as a patient

Found by an independent test of the file readers, by a model.

**Symptom.** An age of 163,327 was accepted after a blank line or behind a row index.

**Cause.** Only four English labels in the first column of the last parsed row counted.

**Fix.** `check_totals` finds a value that is the sum of all earlier or all other values, and 20 times the largest of them, in any format,
position and language. The label check uses the last row that is not blank. A row of means with another label still passes, as one average
patient. Cost: one more pass over the continuous columns.

**Test.** `test_totals_are_found_by_their_values` in `tests/ingest/test_misreads.py`; `test_heavy_tails_are_no_totals` is the control.

**A regression,** found by an independent test of this fix, by a model. A last patient with the level `ALL` was refused. In a variable's column,
only the four earlier labels count.

**A later find** of an independent test, by a model: `Mean` followed by `SD` passed, since only the last row's label was checked. The check now continues upwards
through rows labelled with a statistic (`test_footer_of_several_statistics_is_refused`). `SD` alone may be a state, and passes.
