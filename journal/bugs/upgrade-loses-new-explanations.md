# Open: a graph that is published just before an upgrade gets no explanations

**Found by** an independent test, by a model.

**Symptom.** The leader was stopped within seconds of a publication, and no later release can compute them.

**Cause.** They are computed 10 s after the publication, and `cluster status` does not wait for that.

**Fix.** None yet. The status should be degraded until every graph is explained.

**Test.** An expected failure in `tests/coordinator/test_explanations_before_upgrade.py`.
