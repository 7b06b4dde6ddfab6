# Simultaneous downloads failed on a healthy cluster

Found by an independent test, by a model (`simultaneous_downloads_fail.py`), and by a run at full size.

**Symptom.** On links of 5 Mbit/s, 5 of 8 downloads of a 4.7 MB bundle failed with "it does not respond to a probe", and the replicas sent 242 MB. At full size, one client kept adding requests until every replica's disk was full.

**Cause.** A download filled its replica's link and so delayed the client's own probe. The client left the replica although bytes were arriving, never closed the attempt, and started again at the first byte.
`Client._call_slow` also added a copy of the request at each change of route. Each retry thus delayed more probes.

**Fix.** [A request has one attempt in flight](../shared-downloads.md), which is kept while it receives bytes and closed when it is left. A bundle resumes, and streams to disk. A site closes its abandoned attempts too.

**Cost.** A replica that pauses in the middle of a response is left after 4 to 6 s instead of 1 to 2 s. A download briefly needs twice the bundle's size on the client's disk.

**Test.** `test_response_that_is_arriving_is_kept_although_its_replica_ignores_probes`, `test_abandoned_attempt_is_closed`, `test_interrupted_download_continues_on_another_replica`,
`test_slow_call_has_one_request_in_flight_while_its_route_changes` and `test_client_resumes_an_interrupted_download`.
