# A backup omitted a damaged audit block

**Found by** an independent test, by a model.

**Symptom.** With one damaged block at one replica, the backup exited with 0 without it, and the replica never repaired it.

**Cause.** Both kinds of copy skipped a damaged block and moved their cursor past it.

**Fix.** A replica reads its trail at its start and daily. When any read meets damage, it copies its peers' trails again. A backup checks its own copy too, takes damaged blocks from the other replicas, and otherwise fails without moving its cursor. A later test, by a model, found that a damaged digest was never repaired, and then failed the restore; such a row is now replaced.

**Cost.** A repair transfers each peer's whole trail once.

**Test.** `tests/coordinator/test_audit_repair.py`.
