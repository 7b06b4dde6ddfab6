# Clipping hid a 0 that two variables share

**Found by** an independent test of recent fixes, by a model. It is a regression of [the fix of a crash](clip-crashes-snapshot.md), and was never released.

**Symptom.** With `out_of_bounds = "clip"` and a lower bound of 0.1, two independent laboratory values with 0 for "not tested" were accepted and gave a false `adjacent` edge.

**Cause.** The check for shared zeros read only the frozen columns, in which each 0 had become the bound.

**Fix.** If clipping hides 50 or more sampled zeros, all variables with zeros are sampled together, so that their rows align, and compared with 0 unclipped.
A snapshot's known zeros are looked up at the bound. Cost: such an export is read once more, and real zeros that unrelated variables share need `valid = [0]` there too.

**Tests.** `test_clipping_hides_no_shared_zeros` and the next in `tests/ingest/test_ambiguous_exports.py`.
