# A client took 4 s to leave a replica that paused during a response

Found by an independent test, by a model (`paused_replica_delays_client.py`), before a release.

**Symptom.** A replica was paused while it sent a bundle. The client left it after 4.1 to 4.2 s in three trials, and that of 0.10.0 after 0.8 to 1.1 s. Before a response's first byte, both take about 1 s. The download succeeds.

**Cause.** [A response counted as arriving](../shared-downloads.md) for 3 s after its last byte, because retransmissions on a full link cause such gaps. No probe was sent meanwhile.

**Fix.** Probes start 0.4 s after the last byte. The gap of 3 s applies only once the request has left a replica.

**Cost.** A full link can cost a request one repetition, if no byte arrives for about a second while another replica responds. A bundle then resumes. A second pause within one request still takes 4 s.

**Test.** `tests/transport/test_balanced_connection.py::test_replica_that_pauses_during_its_response_is_left_after_a_second`.
