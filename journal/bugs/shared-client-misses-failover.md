# A client that threads share missed its failover

Found by an independent test of [the report's timeout](report-exceeds-client-timeout.md), by a model.

**Symptom.** With one replica frozen, a download waited for its whole timeout, although two replicas were healthy.

**Cause.** The client compared the replica's URL before and after each probe. It missed a change that another thread made between two probes.

**Fix.** It compares with the URL at which the last request began. **Cost:** a slow request that fails over by itself is sent twice.

**Test.** `test_slow_request_fails_over_when_its_replica_freezes[True]`.
