# A refused archive of release 0.3.0 blocked the next one

Found by an independent test of the operator's tools, by a model.

**Symptom.** After `cluster archive` of 0.3.0 was refused, the current command failed with "holds another graph", and `verify` failed the directory's `copy` check. Nothing was lost.

**Cause.** 0.3.0 writes `graph.json` before its DELETE, without the fields that it does not know.

**Fix.** Beside a readable bundle, a `graph.json` with the same roster version and settings counts as a copy, and is rewritten. It has no cost.

**Test.** `test_outdated_copy_of_the_graph_beside_its_bundle_is_replaced` in `tests/coordinator/test_archive.py`.
