# Open: a refused `add-replica` or `replace-replica` is audited as applied

**Found by** an independent test, by a model.

**Symptom.** `cluster audit` shows an applied write for a refused request.

**Cause.** `SetReplicaUrl` is committed before the membership change is checked.

**Fix.** None yet.

**Test.** An expected failure in `tests/coordinator/test_operator_commands.py`.
