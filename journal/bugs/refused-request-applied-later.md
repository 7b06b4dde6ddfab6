# A delayed attempt of a refused request was applied later

Suspected in a review of the [write order](late-copy-of-a-write.md), and then reproduced, both by a model.

**Symptom.** An attempt was delayed, and its retry was refused. Once the request had become valid, the first attempt arrived and took effect:
it revoked a new identity, gave one a token whose credential file `rotate` had already deleted, cancelled a new search, or removed a replica.

**Cause.** Only applied writes were numbered, and the write that made the request valid had another path.

**Fix.** The leader commits `RecordRefusal` before it returns a 400, 403 or 404 for a write. An equal request that may have been sent before that entry gets a 503
with `Retry-After: 0`. A live client sends it again; a delayed copy has nobody to do so.

**Cost.** A log entry for each refused write. Without a quorum such a request gets a 503 instead of its refusal. Nothing is recorded during a rolling upgrade.

**Tests.** `test_delayed_attempt_of_a_refused_request_has_no_effect` and `test_delayed_attempt_of_a_refused_removal_removes_no_replica`.
