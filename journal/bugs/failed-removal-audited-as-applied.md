# A removal that failed during its handover was audited as applied

**Found by** an independent test, by a model.

**Symptom.** The operator removed a paused follower, and the leader was killed 2 s later. The follower stayed a member, but `cluster audit` showed its removal as `applied`.

**Cause.** The leader committed the command with the audit entry before the handover of the follower's trail, which takes 5 s if the follower does not respond.

**Fix.** The handover comes first, and `change_membership` repeats its checks before each step.

**Cost.** None. A change that fails in the one commit between that command and its proposal still has the entry.

**Test.** `test_removal_that_is_refused_after_its_handover_is_not_audited_as_applied` in `tests/coordinator/test_audit_handover.py`, and `tests/cases/later_fixes/failed_removal_is_audited_as_applied.py`.
