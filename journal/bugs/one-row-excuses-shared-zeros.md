# One earlier row with two zeros excused any shared zeros of an addition

**Found by** an independent test of the steward's tools, by a model.

**Symptom.** The snapshot had one patient with 0 in two laboratory values. An addition with both at 0 in a quarter of its rows was accepted, and gave a false edge.

**Cause.** The [exemption for known zeros](undetected-misreads.md) had no minimum.

**Fix.** The snapshot needs 10 such rows, and a tenth of the addition's share. Cost: real shared zeros that become more frequent than that need `valid = [0]`.

**Test.** `test_few_earlier_zeros_excuse_no_shared_zeros_of_an_addition` in `tests/ingest/test_ambiguous_exports.py`.
