# A forwarded read had two audit records

**Found by** an independent test, by a model.

**Symptom.** One `GET /v1/webhook` to a follower had a record of that follower, and another of the leader, which named the follower's address as the client's.

**Cause.** `start_audit` ignored the origin header of every GET, but this one is forwarded.

**Fix.** The header counts for every method. It costs nothing.

**Test.** `test_forwarded_read_has_one_record` in `tests/coordinator/test_audit_handover.py`.
