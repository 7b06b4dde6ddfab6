# A test of incremental backups raced with the explanations

**Found by** CI, at a load of over 150 on 32 cores.

**Symptom.** The second of two backups had one new segment, where `test_graph_is_readable_without_a_quorum_and_after_a_restore` expects none.

**Cause.** By the code, the leader stores a graph's explanations some seconds after its publication, and the test did not wait for that. The segment itself was not identified.

**Fix.** The test waits for the explanations before the first backup. Its assertions are unchanged.

In the same run, `test_new_leader_continues_from_its_standby` found that the new leader had replayed the search. Its graph and charges were right. That did not recur at a lower load, and was not traced.
