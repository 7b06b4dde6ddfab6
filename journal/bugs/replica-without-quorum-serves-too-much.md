# A replica without a quorum served revoked tokens, and superseded graphs without a label

A known bug. Found further by independent tests of the clients and of the operator's tools, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A deposed leader served decided tests to a revoked token | A decided test never changes, so the leader skipped the quorum. The token can change | Every read of tests confirms a quorum |
| A lone replica served every graph, explanation and effect to a revoked token | All graph endpoints fell back to the replica's own state | It serves only its last official graph |
| `explain_pair`, `find_adjustment`, `get_stability` and `compare_graphs` answered for a superseded graph, unlabelled | Those responses have no label, and the client took the first 200 | They need a quorum. Other responses without one carry `Fedcausal-Stale`, and the client tries the other replicas first |
| A removed replica served its frozen graph, and `cluster status` sometimes showed its view | It answered like a replica that is cut off, and kept its leader's id | It answers 503 to all but `/health` |

**Why the last graph stays.** It is required to be readable throughout. A lone replica is in the same state whether or not the others have revoked a
token, so it must serve both or neither. An expiry would end the graph's availability in a long outage. Entries are applied in order, so a replica that lacks the revocation
also lacks every later graph. So a revoked token gets only a graph that was published before its revocation. The replica's status and metrics stay readable too, because
an operator needs them most without a quorum.

**Cost.** A read of decided tests at the leader takes one round trip more. Without a quorum, explanations, effects, comparisons and earlier graphs are unavailable,
and a client takes 1.5 s for each running replica before it accepts the labelled graph.

**Tests.** `tests/coordinator/test_without_quorum.py` and `test_leader_reads_no_test_without_a_quorum`.
