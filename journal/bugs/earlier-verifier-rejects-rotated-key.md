# Release 0.6.0 called an intact bundle altered after a replica's replacement

**Found by** an independent test of the operator's tools, by a model (`replaced_replica_fails_earlier_verifier.py`).

**Symptom.** `verify` names release 0.6.0 as the one that recomputes its graphs. After a replacement or a restore, that release failed their downloads: "no replica endorsed the key".

**Cause.** Since 0.7.0 a replica signs a rotated bundle key together with the revoked replicas. Earlier releases check that signature without them.

**Fix.** A rotated key also has an endorsement without revocations, which the leader adds to a key that an earlier release rotated. A graph of test code version 4 to 6 carries it in the field that its release reads,
and the full one in `origin.full_endorsement`. `verify` checks both. The plain one claims less than the full one, so it gives a former holder of the key nothing new.

| Rejected | Why |
|---|---|
| Sign those graphs with the key from before the rotation | A removed replica has it, so they would be `INCOMPLETE` under current lines |
| Sign only the key, and let the manifest's signature cover the revocations | A holder of a former key could then claim any revocation |
| A second signature inside the one endorsement | Releases 0.7.0 to 0.11.0 would call the bundle altered |

**Cost.** One more certificate and signature in the state, and in those manifests. Other bundles keep their bytes.

**Test.** `tests/evidence/test_plain_endorsement.py` and `test_key_that_an_earlier_release_rotated_gets_a_plain_endorsement`. The script now exits with 0, with the real release 0.6.0.
