# A refused `add-replica` or `replace-replica` was audited as applied


**Found by** an independent test, by a model.

**Symptom.** `cluster audit` shows an applied write for a refused request.

**Cause.** `SetReplicaUrl` is committed before the membership change is checked.

**Fix.** `change_membership` commits the URL only after all its checks, and repeats them before the proposal. A change that then fails, such as when a member stops in that moment, still has the entry.

**Test.** `test_refused_replacement_is_audited_as_refused`.
