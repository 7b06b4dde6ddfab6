# A rolling upgrade never ended behind the documented firewall

Found by an independent test of the operator's tools, by a model.

**Symptom.** With only the peer port open between replicas, the cluster stayed at "the replicas are being upgraded" after all were, and refused searches.

**Cause.** The leader read each replica's version from `/health` on the API port, and took no response for an earlier release.

**Fix.** Replicas state their version in the `Presence` message on the peer port. Earlier releases skip the new field, and send none, which marks them.

**Test.** `test_upgrade_completes_when_the_replicas_reach_only_each_others_peer_port`.
