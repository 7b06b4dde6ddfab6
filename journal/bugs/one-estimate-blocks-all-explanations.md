# One pair's failed estimate blocked the report and the bundle

**Found by** an independent test, by a model.

**Symptom.** A `LinAlgError` in one edge's effect left the whole graph without explanations, and `run` repeated the download without end.

**Cause.** No pair's failure was isolated, and `run` took every 503 for an outage.

**Fix.** An estimate's numerical failure becomes that estimate's refusal, which `verify` repeats. `run` gives up 5 minutes after a request's first failure.

**Test.** `test_failed_estimate_costs_only_its_own_figure` in `tests/evidence/test_published_explanations.py`.
