# A bundle without its plan reversed a test, and omitted edges from the stability

**Found by** an independent test, by a model.

**Symptom.** After a source of the plan left with `--no-evidence`, `test` on the bundle gave `dependent` for a pair that the graph separates, and `graph stability` printed "0 of 0 edges".

**Cause.** The test fell back to the moments, and only edges with the flag `concealed` counted as omitted.

**Fix.** The test is refused unless it asks for the moments. Every adjacent pair without an entry is counted in the warning.

**Test.** `tests/evidence/test_withheld_plan_source.py`.
