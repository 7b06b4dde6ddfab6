# Open: A client takes 4 s to leave a replica that pauses during a response

Found by an independent test, by a model (`paused_replica_delays_client.py`), before a release.

**Symptom.** A replica was paused while it sent a bundle. The client left it after 4.1 to 4.2 s in three trials, and that of 0.10.0 after 0.8 to 1.1 s. Before a response's first byte, both take about 1 s. The download succeeds.

**Cause.** [A response counts as arriving](../shared-downloads.md) for 3 s after its last byte, because retransmissions on a full link cause such gaps. No probe is sent meanwhile.

**Fix.** None yet. An untried option is to allow the long gap only once a request has left a replica, so that a full link costs each request at most one repetition. It needs a measurement on a link that drops packets, which the test's proxy does not.

**Test.** `tests/transport/test_balanced_connection.py::test_replica_that_pauses_during_its_response_is_left_after_a_second`, an expected failure.
