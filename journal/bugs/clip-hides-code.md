# `clip` turned -999 into a measurement

Found by an independent test of the file readers, by a model.

**Symptom.** Two independent variables got an `adjacent` edge.

**Cause.** Codes were sought after clipping, and the bounds were exempt.

**Fix.** A clipped variable is read again without bounds for that check. Cost: a second pass over those columns.

**Test.** `test_clipping_hides_no_code` in `tests/ingest/test_misreads.py`.
