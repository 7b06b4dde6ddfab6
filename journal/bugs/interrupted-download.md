# An interrupted download mixed the files of two searches

**Found by** an independent test, by a model, as a suspicion.

**Symptom.** A directory held the new `evidence.zip` beside the earlier `graph.json` and `report.html`.

**Cause.** Each file was replaced as it arrived.

**Fix.** Everything is downloaded first. The earlier graph and report are removed before the bundle is replaced. `reference` writes its graph before its report.

**Cost.** The bundle and the report are in memory together. After an interruption, files may be missing.

**Test.** `tests/client/test_graph_sources.py`.
