# A revoked admin token took over the cluster through a forced removal

Found by an independent test of recorded requests, by a model. Late duplicates of `--force` were an untried lead.

**Symptom.** A follower was cut off while the majority revoked an admin and published a graph. The revoked token asked that follower to remove the
other two by force. It led a cluster of one, the other two called themselves `removed`, and the graph was gone at the only member.

**Causes.**

- A replica without a quorum cannot confirm a token, yet a token was all that the override needed.
- A replica took any peer's word that it was removed, and adopted the override in any `Prepare`, also while it had a leader.
- A leader under an override still sent entries to the abandoned members. The first version of the new test showed that they followed its ballot.

**Fix.**

- The request needs a signature by the authority's key, which stays with the operator. It covers the receiving replica, its applied slot and the
  named ids, so a late copy is refused once the log has advanced.
- The command first asks every member from the operator's machine, and refuses if a named one answers.
- A replica that has a leader, or hears an abandoned member, ignores the override, and one with a leader never calls itself removed on a peer's word.
  Nothing is sent to an abandoned member. An override that no leader has acted on is withdrawn when a named replica returns.
- A replica that was removed by force and still runs makes the cluster degraded.

**Cost.** `remove-replica --force` needs `authority.json`. A plain HTTP request without a signature gets 403.

**Tests.** `tests/coordinator/test_forced_removal.py`; in `tests/replication/`, `test_majority_ignores_the_override_of_a_minority`,
`test_replicas_with_a_leader_do_not_adopt_the_override_of_a_minority` and `test_pending_override_is_withdrawn_when_the_named_replica_returns`.
